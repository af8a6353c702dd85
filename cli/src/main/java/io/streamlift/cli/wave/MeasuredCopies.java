package io.streamlift.cli.wave;

import static io.streamlift.client.BlockingClient.await;

import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.registry.WaveEstimate;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.stream.GoneIds;
import io.streamlift.protocol.stream.StreamName;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Corrects a dry run of a few streams by asking their leaders. The registry knows only the size of each node's whole directory. */
final class MeasuredCopies {
    private static final int MAX_STREAMS = AdminRequest.ListByPrefix.MAX_LIMIT;
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private MeasuredCopies() {}

    /** Returns the estimate as it is, unless every selected stream can be measured. */
    static WaveEstimate correct(WaveEstimate estimate, WaveSpec spec, StreamliftClient client) {
        if (estimate.toMove() == 0 || estimate.selected() > MAX_STREAMS) {
            return estimate;
        }
        try {
            ClusterView view = await(client.view());
            String node = spec.selection().node();
            List<Response.Surveyed> selected = survey(spec.selection(), client.withDeadline(PATIENCE)).stream()
                    .filter(stream -> stream.record().exists() && stream.bytes() != Long.MAX_VALUE)
                    .filter(stream -> node == null || members(stream, view).anyMatch(node::equals))
                    .toList();
            long bytes = selected.stream()
                    .mapToLong(stream -> stream.bytes() * newCopies(stream, spec, view))
                    .sum();
            return selected.size() < estimate.selected()
                    ? estimate
                    : new WaveEstimate(estimate.selected(), estimate.toMove(), bytes, estimate.copiesByNode());
        } catch (StreamliftException _) {
            return estimate;
        }
    }

    private static List<Response.Surveyed> survey(Selection selection, StreamliftClient client) {
        var afterFirst = new AdminRequest.ListByPrefix(selection.prefix(), selection.from(), MAX_STREAMS, true);
        List<StreamEntry> listed = await(client.admin().send(afterFirst, RegistryReply.Streams.class))
                .streams();
        StreamName end = selection.toExclusive();
        var answers = Stream.concat(
                        Stream.ofNullable(selection.from())
                                .filter(first -> first.toString().startsWith(selection.prefix()))
                                .map(first -> client.transfer(first).survey()),
                        listed.stream()
                                .filter(entry -> end == null || entry.stream().compareTo(end) < 0)
                                .map(entry -> survey(entry, client)))
                .toList();
        return answers.stream().map(answer -> await(answer)).toList();
    }

    private static CompletableFuture<Response.Surveyed> survey(StreamEntry entry, StreamliftClient client) {
        return entry.record().retention().deleted()
                ? CompletableFuture.completedFuture(
                        new Response.Surveyed(0, entry.record(), 0, 0, 0, List.of(), GoneIds.NONE))
                : client.transfer(entry.stream()).survey();
    }

    private static long newCopies(Response.Surveyed stream, WaveSpec spec, ClusterView view) {
        long staying = members(stream, view)
                .filter(name -> spec.onto().isEmpty() || spec.onto().contains(name))
                .count();
        return Math.max(0, spec.factor() - staying);
    }

    private static Stream<String> members(Response.Surveyed stream, ClusterView view) {
        return view.nodes().stream()
                .filter(node -> stream.record().quorum().contains(node.id()))
                .map(NodeInfo::name);
    }
}
