package io.streamlift.cli.stream;

import io.streamlift.cli.session.Output;
import io.streamlift.cli.session.Session;
import io.streamlift.cli.session.Target;
import io.streamlift.client.BlockingClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "confirm-reset",
        header = "Say that no subscriber keeps a position from before a stream's recovery or restore.",
        description =
                "A recovery may give positions to other events. Until this is run, a tail that starts at a bare position or"
                        + " revision beyond what the recovery kept is told \"lost\", since it might otherwise miss them."
                        + " A stream whose restore has not finished is named and left as it is."
                        + " Exits 1 if any stream could not be confirmed.")
final class ConfirmResetCommand implements Callable<Integer> {
    private static final int PAGE_STREAMS = 64;

    /** A restore or a promotion may leave millions. JSON has them all. */
    private static final int MAX_NAMED = 100;

    @Parameters(paramLabel = "STREAM", arity = "0..1")
    @Nullable
    String name;

    // Saves naming each stream. Off, because it speaks for every subscriber of the cluster. See
    // journal/recovering-streams.md.
    @Option(
            names = "--all",
            description = "Every stream that has been recovered or restored since it was last confirmed.")
    boolean all;

    // Opens a stream whose backup is gone. Off, because the first append then keeps its other events out for good.
    // See journal/bugs/unfinished-restore-takes-appends.md.
    @Option(
            names = "--give-up-restore",
            description = "Let a stream whose restore has not finished take appends from where it ends.")
    boolean givesUp;

    @Mixin
    Target target;

    @Mixin
    Output output;

    private long unnamed;
    private long named;

    /** The note says why it is not confirmed, or what was given up, or is empty. */
    record Confirmation(String stream, boolean confirmed, String note) {}

    @Override
    public Integer call() {
        if (all == (name != null)) {
            throw new IllegalArgumentException("name one stream, or give --all");
        }
        try (Session session = target.connect()) {
            return (name == null ? confirmAll(session) : confirmOne(session, name)) ? 0 : 1;
        }
    }

    private boolean confirmOne(Session session, String stream) {
        StreamRecord record = session.client().blocking().describe(stream).record();
        return confirmPage(session, List.of(new StreamEntry(StreamName.of(stream), record)));
    }

    private boolean confirmAll(Session session) {
        session.ask(new AdminRequest.UnmarkRestored(), RegistryReply.Done.class);
        boolean complete = true;
        StreamName after = null;
        do {
            var page =
                    session.ask(new AdminRequest.ListAwaitingReset(after, PAGE_STREAMS), RegistryReply.Streams.class);
            complete &= confirmPage(session, page.streams());
            after = page.resumeAfter();
        } while (after != null);
        if (unnamed > 0) {
            output.print(unnamed, unnamed + " more streams take tails from any position again");
        }
        return complete;
    }

    private boolean confirmPage(Session session, List<StreamEntry> streams) {
        boolean complete = true;
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<CompletableFuture<Confirmation>> begun = streams.stream()
                    .map(stream -> CompletableFuture.supplyAsync(() -> confirm(session, stream), threads))
                    .toList();
            for (CompletableFuture<Confirmation> each : begun) {
                Confirmation result = each.join();
                if (result.confirmed() && result.note().isEmpty() && !output.isJson() && ++named > MAX_NAMED) {
                    unnamed++;
                    continue;
                }
                output.print(
                        result,
                        result.stream()
                                + (result.confirmed()
                                        ? " takes tails from any position again"
                                                + (result.note().isEmpty() ? "" : "; " + result.note())
                                        : " is not confirmed: " + result.note()));
                complete &= result.confirmed();
            }
        }
        return complete;
    }

    private Confirmation confirm(Session session, StreamEntry stream) {
        if (stream.record().recovery().isStandby()
                && !stream.record().retention().deleted()) {
            return new Confirmation(
                    stream.stream().toString(), false, "it is a mirror's copy. Run `streamlift mirror promote` first");
        }
        try {
            Response.Surveyed unfinished = surveyIfUnfinished(session, stream.stream(), stream.record());
            String note =
                    unfinished == null ? "" : "its restore has only reached position " + unfinished.nextPosition();
            if (unfinished != null && !givesUp) {
                return new Confirmation(
                        stream.stream().toString(),
                        false,
                        note
                                + ". Run `streamlift backup restore` again, or give up its other events with --give-up-restore");
            }
            while (unfinished != null) {
                unfinished =
                        surveyIfUnfinished(session, stream.stream(), lowerCuts(session, stream.stream(), unfinished));
            }
            StreamRecord confirmed = session.ask(
                            new AdminRequest.ConfirmReset(
                                    stream.stream(), stream.record().recovery().epoch()),
                            RegistryReply.Records.class)
                    .records()
                    .getFirst();
            return tellNodes(session, stream.stream(), confirmed, note.isEmpty() ? "" : note + ", and is given up");
        } catch (StreamliftException e) {
            return new Confirmation(stream.stream().toString(), false, String.valueOf(e.getMessage()));
        }
    }

    /** Null if no restore owes the stream any events. Only the cuts of a restored stream can lie beyond its end. */
    private static Response.@Nullable Surveyed surveyIfUnfinished(
            Session session, StreamName stream, StreamRecord record) {
        ForcedRecovery last = record.recovery();
        if (record.retention().deleted() || !last.isUnfinishedAt(last.isOfRestoredStream() ? 0 : last.cut())) {
            return null;
        }
        Response.Surveyed state =
                BlockingClient.await(session.client().transfer(stream).survey(record.epoch()));
        return state.record().recovery().isUnfinishedAt(state.nextPosition()) ? state : null;
    }

    /** The reset opens the stream to appends, and a cut beyond its end would let a tail pass over them. */
    private static StreamRecord lowerCuts(Session session, StreamName stream, Response.Surveyed state) {
        StreamRecord record = state.record();
        var request = new AdminRequest.RecordRestore(
                stream, record.epoch(), record.recovery().givenUpAt(state.nextPosition()));
        return session.ask(request, RegistryReply.Records.class).records().getFirst();
    }

    /** They would otherwise need the registry for the next tail, and a salvage of their directories would lack the confirmation. */
    private static Confirmation tellNodes(Session session, StreamName stream, StreamRecord confirmed, String note) {
        try {
            if (!confirmed.retention().deleted()) {
                BlockingClient.await(session.client().transfer(stream).survey(confirmed.epoch()));
            }
            return new Confirmation(stream.toString(), true, note);
        } catch (StreamliftException e) {
            return new Confirmation(
                    stream.toString(),
                    false,
                    "only the registry has heard, so run this again with the stream's name: " + e.getMessage());
        }
    }
}
