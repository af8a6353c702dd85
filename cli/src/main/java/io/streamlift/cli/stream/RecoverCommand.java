package io.streamlift.cli.stream;

import io.streamlift.cli.session.Output;
import io.streamlift.cli.session.Session;
import io.streamlift.cli.session.Target;
import io.streamlift.client.BlockingClient;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.StreamCondition;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.server.inspect.ReplicaReport;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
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
        name = "recover",
        header = "Bring lost streams back from their best surviving copies, accepting loss.",
        description = "Acknowledged events that the copy lacks are gone, and their positions will be used again."
                + " A stream comes back at factor 1; grow it with a wave. Without --accept-data-loss this only"
                + " shows the copies. Exits 1 if any of the streams is still lost.",
        footer = {
            "%nAfter a node has set its disk aside, on that machine:",
            "  streamlift stream recover --all --from-dir /var/lib/streamlift/set-aside-1 --accept-data-loss"
        })
final class RecoverCommand implements Callable<Integer> {
    /** Recovered at once, so that they share flushes. */
    private static final int PAGE_STREAMS = 64;

    @Parameters(paramLabel = "STREAM", arity = "0..1")
    @Nullable
    String name;

    @Option(names = "--all", description = "Every lost stream.")
    boolean all;

    @Option(names = "--accept-data-loss", description = "Do it.")
    boolean accepted;

    @Option(
            names = "--from-dir",
            paramLabel = "DIR",
            description =
                    "Also look for copies in this set-aside-N, or node/ of a retired node. It is only read, and events keep their positions, ids and times. May be repeated.")
    List<Path> paths = new ArrayList<>();

    @Option(
            names = "--empty-on",
            paramLabel = "NODE",
            description = "If no copy survives: start the stream again, empty, on this node.")
    @Nullable
    String emptyOn;

    @Mixin
    Target target;

    @Mixin
    Output output;

    /** {@code node} is null if the stream cannot be recovered, and then the note says why. */
    record Recovery(
            String stream,
            boolean recovered,
            @Nullable String node,
            long end,
            String note,
            List<ReplicaReport> replicas) {}

    private final List<OldDirectory> directories = new ArrayList<>();

    @Override
    public Integer call() {
        if (all == (name != null)) {
            throw new IllegalArgumentException("name one stream, or give --all");
        }
        try (Session session = target.connect()) {
            ClusterStatus status = session.status();
            for (Path path : paths) {
                directories.add(new OldDirectory(path, status.cluster(), output::warn));
            }
            return (name == null ? recoverAll(session, status) : recoverOne(session, status, name)) ? 0 : 1;
        } finally {
            directories.forEach(OldDirectory::close);
        }
    }

    private boolean recoverOne(Session session, ClusterStatus status, String stream) {
        StreamRecord record = session.client().blocking().describe(stream).record();
        if (record.quorum().majority(id -> ReplicaReport.infoOf(status, id).state() != NodeInfo.State.RETIRED)) {
            throw new IllegalStateException(stream + " is not lost: a majority of its quorum is not retired");
        }
        Recovery recovery = recover(session, status, new StreamEntry(StreamName.of(stream), record));
        output.print(
                recovery,
                Output.table(ReplicaReport.HEADINGS, recovery.replicas(), ReplicaReport::cells) + "\n\n"
                        + line(recovery));
        return recovery.recovered();
    }

    private boolean recoverAll(Session session, ClusterStatus status) {
        boolean complete = true;
        StreamName after = null;
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            do {
                var page = session.ask(
                        new AdminRequest.ListStreams(StreamCondition.LOST, after, PAGE_STREAMS),
                        RegistryReply.Streams.class);
                List<CompletableFuture<Recovery>> begun = page.streams().stream()
                        .map(stream -> CompletableFuture.supplyAsync(() -> recover(session, status, stream), threads)
                                .exceptionally(
                                        failure -> failed(stream, String.valueOf(failure.getCause()), List.of())))
                        .toList();
                for (CompletableFuture<Recovery> each : begun) {
                    Recovery recovery = each.join();
                    output.print(recovery, line(recovery));
                    complete &= recovery.recovered();
                }
                after = page.resumeAfter();
            } while (after != null);
        }
        return complete;
    }

    private Recovery recover(Session session, ClusterStatus status, StreamEntry stream) {
        List<ReplicaReport> replicas =
                ReplicaReport.inspectAll(session.client(), status, stream).join();
        for (ReplicaReport replica : replicas) {
            if (replica.rank() == null && !replica.state().equals("retired")) {
                return failed(
                        stream,
                        replica.node() + " is " + replica.state()
                                + ", and may hold the best copy; start it or retire it first",
                        replicas);
            }
        }
        Optional<ReplicaReport> best = replicas.stream()
                .filter(replica -> replica.rank() != null)
                .max((a, b) -> Arrays.compareUnsigned(a.rank(), b.rank()));
        long end = best.map(ReplicaReport::end).orElse(0L);
        Optional<OldDirectory.Copy> better = directories.stream()
                .map(directory -> directory.copyOf(stream.stream()))
                .filter(copy -> copy.intactEnd() > end
                        && best.stream()
                                .allMatch(live ->
                                        Arrays.compareUnsigned(copy.log().last().rank(), live.rank()) > 0))
                .max(Comparator.comparingLong(OldDirectory.Copy::intactEnd));
        if (better.isPresent()) {
            return salvage(session, status, stream, better.get(), replicas);
        }
        String node = best.map(ReplicaReport::node).orElse(emptyOn);
        return node == null
                ? failed(stream, "no copy survives; see --from-dir and --empty-on", replicas)
                : finish(session, stream, node, end, "", replicas);
    }

    private Recovery salvage(
            Session session,
            ClusterStatus status,
            StreamEntry stream,
            OldDirectory.Copy copy,
            List<ReplicaReport> replicas) {
        NodeInfo heir = heirOf(status, stream);
        if (heir == null) {
            return failed(
                    stream,
                    "no node is up that could take the copy in "
                            + copy.directory().path(),
                    replicas);
        }
        long end = copy.intactEnd();
        if (accepted) {
            end = copy.directory()
                    .read(
                            stream.stream(),
                            (first, events) -> BlockingClient.await(session.client()
                                    .restore(
                                            heir.id(),
                                            stream.stream(),
                                            stream.record().epoch(),
                                            first,
                                            events)));
        }
        long cut = copy.log().last().position() - end;
        String note =
                "from " + copy.directory().path() + (cut > 0 ? ", without the " + cut + " from its damage on" : "");
        return finish(session, stream, heir.name(), end, note, replicas);
    }

    /** The machine that had the stream if possible, under its new id, since clients look there. */
    private static @Nullable NodeInfo heirOf(ClusterStatus status, StreamEntry stream) {
        List<NodeInfo> able = status.nodes().stream()
                .filter(node -> !node.draining())
                .map(ClusterStatus.NodeStatus::info)
                .filter(node ->
                        node.state() == NodeInfo.State.UP && !stream.record().lists(node.id()))
                .toList();
        List<String> former = ReplicaReport.names(status, stream.record().quorum());
        return able.isEmpty()
                ? null
                : able.stream()
                        .filter(node -> former.contains(node.name()))
                        .findFirst()
                        .orElse(able.get(stream.stream().slot() % able.size()));
    }

    private Recovery finish(
            Session session, StreamEntry stream, String node, long end, String note, List<ReplicaReport> replicas) {
        if (accepted) {
            session.ask(
                    new AdminRequest.Recover(stream.stream(), stream.record().epoch(), node),
                    RegistryReply.Records.class);
        }
        return new Recovery(stream.stream().toString(), accepted, node, end, note, replicas);
    }

    private static Recovery failed(StreamEntry stream, String reason, List<ReplicaReport> replicas) {
        return new Recovery(stream.stream().toString(), false, null, 0, reason, replicas);
    }

    private static String line(Recovery recovery) {
        if (recovery.node() == null) {
            return recovery.stream() + " stays lost: " + recovery.note();
        }
        return recovery.stream()
                + (recovery.recovered() ? " is recovered" : " would, with --accept-data-loss, be recovered") + " on "
                + recovery.node() + " with " + recovery.end() + " events"
                + (recovery.note().isEmpty() ? "" : " " + recovery.note());
    }
}
