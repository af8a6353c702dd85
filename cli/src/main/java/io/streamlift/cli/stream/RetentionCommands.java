package io.streamlift.cli.stream;

import io.streamlift.cli.session.Exit;
import io.streamlift.cli.session.Output;
import io.streamlift.cli.session.Session;
import io.streamlift.cli.session.Target;
import io.streamlift.client.BlockingClient;
import io.streamlift.client.Keeper;
import io.streamlift.client.Kept;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.cluster.Retention;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands under {@code stream} that delete events, or limit which are kept. */
final class RetentionCommands {
    private RetentionCommands() {}

    record View(
            String stream,
            long firstPosition,
            long nextPosition,
            @Nullable Long maxAgeSeconds,
            @Nullable Long maxCount,
            boolean deleted) {}

    /** Does one thing to a stream, and prints what it keeps afterwards. */
    @Command(
            exitCodeListHeading = "%nExit codes:%n",
            exitCodeList = {
                "0:done",
                "1:not done",
                "3:wrong position",
                "4:unknown; it may have been done, or may yet be"
            })
    abstract static class Base implements Callable<Integer> {
        @Parameters(paramLabel = "STREAM")
        String stream;

        @Option(
                names = "--expect",
                converter = PositionConverter.class,
                paramLabel = "POSITION",
                description = "Only if this is its next position.")
        long expected = StreamliftClient.ANY_POSITION;

        @Mixin
        Target target;

        @Mixin
        Output output;

        abstract CompletableFuture<Kept> ask(Keeper keeper);

        @Override
        public Integer call() {
            try (Session session = target.connect()) {
                Kept kept = BlockingClient.await(
                        ask(session.client().retention(stream).expecting(expected)));
                Retention retention = kept.retention();
                View view = new View(
                        stream,
                        kept.firstPosition(),
                        kept.nextPosition(),
                        LimitOptions.orNull(Math.ceilDiv(retention.maxAgeMillis(), 1_000)),
                        LimitOptions.orNull(retention.maxCount()),
                        retention.deleted());
                output.print(view, stream + (retention.deleted() ? " is deleted for good." : sentence(view)));
                return 0;
            } catch (StreamliftException.WrongPosition e) {
                return fail(Exit.WRONG_POSITION, "wrong_position", "Not done: " + e.getMessage(), e.nextPosition());
            } catch (StreamliftException e) {
                return e.code() == ErrorCode.UNKNOWN
                        ? fail(
                                Exit.UNKNOWN,
                                "unknown",
                                "The change may have been made, or may yet be: " + e.getMessage(),
                                null)
                        : fail(1, Output.word(e.code()), "Not done: " + e.getMessage(), null);
            }
        }

        private int fail(int exitCode, String error, String message, @Nullable Long nextPosition) {
            output.print(new AppendCommand.Failure(error, message, nextPosition), message);
            return exitCode;
        }

        private static String sentence(View view) {
            String held = view.firstPosition == view.nextPosition
                    ? " has no events, and goes on at " + view.nextPosition
                    : " has events " + view.firstPosition + " to " + (view.nextPosition - 1);
            return held + ". It keeps " + LimitOptions.inWords(view.maxAgeSeconds, view.maxCount);
        }
    }

    @Command(name = "truncate", header = "Delete a stream's events below a position. It cannot be undone.")
    static final class Truncate extends Base {
        @Option(names = "--before", required = true, paramLabel = "POSITION", description = "The first to keep.")
        long before;

        @Override
        CompletableFuture<Kept> ask(Keeper keeper) {
            return keeper.truncateBefore(before);
        }
    }

    @Command(
            name = "delete",
            header = "Delete all of a stream's events. It cannot be undone.",
            description = "Later appends go on at the next position.")
    static final class Delete extends Base {
        // Shuts out late writers, and frees the space without the wait of 240 s. Off, because the name can never be
        // used again. Turn it on when the stream's subject is gone for ever. The gain was not measured. See
        // journal/deleting.md.
        @Option(names = "--for-good", description = "And refuse every later request for that name.")
        boolean forGood;

        @Override
        CompletableFuture<Kept> ask(Keeper keeper) {
            return forGood ? keeper.deleteForGood() : keeper.delete();
        }
    }

    @Command(
            name = "keep",
            header = "Show what a stream keeps, or limit it by age and count.",
            description = "The limits given replace both of the old ones. Lifting one brings nothing back.",
            footer = {"%nExample:", "  streamlift stream keep chat/1 --max-age 90d --max-count 100000 --dir /tmp/c"})
    static final class Keep extends Base {
        @Mixin
        LimitOptions limits;

        @Override
        CompletableFuture<Kept> ask(Keeper keeper) {
            return limits.areGiven() ? keeper.limit(limits.maxAgeMillis(), limits.maxCount()) : keeper.get();
        }
    }
}
