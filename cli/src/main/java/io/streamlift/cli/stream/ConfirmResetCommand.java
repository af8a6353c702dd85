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
                        + " A stream whose restore has not finished gives up its other events, and takes appends again."
                        + " Exits 1 if any stream could not be confirmed.")
final class ConfirmResetCommand implements Callable<Integer> {
    private static final int PAGE_STREAMS = 64;

    @Parameters(paramLabel = "STREAM", arity = "0..1")
    @Nullable
    String name;

    // Saves naming each stream. Off, because it speaks for every subscriber of the cluster. See
    // journal/recovering-streams.md.
    @Option(
            names = "--all",
            description = "Every stream that has been recovered or restored since it was last confirmed.")
    boolean all;

    @Mixin
    Target target;

    @Mixin
    Output output;

    /** The note says why it is not confirmed, or is empty. */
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
                output.print(
                        result,
                        result.stream()
                                + (result.confirmed()
                                        ? " takes tails from any position again"
                                        : " is not confirmed: " + result.note()));
                complete &= result.confirmed();
            }
        }
        return complete;
    }

    private static Confirmation confirm(Session session, StreamEntry stream) {
        try {
            giveUpUnfinishedRestore(session, stream);
            StreamRecord confirmed = session.ask(
                            new AdminRequest.ConfirmReset(
                                    stream.stream(), stream.record().recovery().epoch()),
                            RegistryReply.Records.class)
                    .records()
                    .getFirst();
            return tellNodes(session, stream.stream(), confirmed);
        } catch (StreamliftException e) {
            return new Confirmation(stream.stream().toString(), false, String.valueOf(e.getMessage()));
        }
    }

    /** The reset opens the stream to appends. A cut beyond its end would then let a tail pass over them. */
    private static void giveUpUnfinishedRestore(Session session, StreamEntry stream) {
        StreamRecord record = stream.record();
        while (record.recovery().isRestore()
                && record.recovery().cut() > 0
                && record.recovery().cut() != ForcedRecovery.NO_CUT
                && !record.retention().deleted()) {
            Response.Surveyed state = BlockingClient.await(
                    session.client().transfer(stream.stream()).survey(record.epoch()));
            ForcedRecovery last = state.record().recovery();
            if (!last.isRestore() || last.cut() <= state.nextPosition()) {
                return;
            }
            var request = new AdminRequest.RecordRestore(
                    stream.stream(), state.record().epoch(), last.givenUpAt(state.nextPosition()));
            record = session.ask(request, RegistryReply.Records.class).records().getFirst();
        }
    }

    /** They would otherwise need the registry for the next tail, and a salvage of their directories would lack the confirmation. */
    private static Confirmation tellNodes(Session session, StreamName stream, StreamRecord confirmed) {
        try {
            if (!confirmed.retention().deleted()) {
                BlockingClient.await(session.client().transfer(stream).survey(confirmed.epoch()));
            }
            return new Confirmation(stream.toString(), true, "");
        } catch (StreamliftException e) {
            return new Confirmation(
                    stream.toString(),
                    false,
                    "only the registry has heard, so run this again with the stream's name: " + e.getMessage());
        }
    }
}
