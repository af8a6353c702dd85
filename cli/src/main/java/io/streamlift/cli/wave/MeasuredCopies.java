package io.streamlift.cli.wave;

import static io.streamlift.client.BlockingClient.await;

import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.registry.WaveEstimate;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.stream.GoneIds;
import io.streamlift.protocol.stream.StreamName;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Measures a dry run's bytes by asking the streams' leaders. The registry knows only the size of each node's whole directory. */
final class MeasuredCopies {
    /** Each may cost its leader a read from its disk. A sample would not do, since a few streams have most of the bytes. */
    private static final int MAX_STREAMS = 100_000;

    private static final int PAGE = AdminRequest.ListByPrefix.MAX_LIMIT;

    /** A selection by node is found among all the names of its range. */
    private static final int MAX_PAGES = 3 * MAX_STREAMS / PAGE;

    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private MeasuredCopies() {}

    /** The bytes that the wave would copy. It is empty unless every selected stream can be measured. */
    static OptionalLong bytes(WaveEstimate estimate, WaveSpec spec, StreamliftClient client) {
        if (estimate.toMove() == 0) {
            return OptionalLong.of(0);
        }
        try {
            return estimate.selected() > MAX_STREAMS
                    ? OptionalLong.empty()
                    : measure(estimate.selected(), spec, client.withDeadline(PATIENCE));
        } catch (StreamliftException _) {
            return OptionalLong.empty();
        }
    }

    private static OptionalLong measure(long selected, WaveSpec spec, StreamliftClient client) {
        ClusterView view = await(client.view());
        Selection selection = spec.selection();
        Predicate<StreamRecord> isOnItsNode =
                record -> selection.node() == null || members(record, view).anyMatch(selection.node()::equals);
        StreamName after = selection.from();
        StreamName end = selection.toExclusive();
        // A listing begins after a name.
        List<CompletableFuture<Response.Surveyed>> answers = new ArrayList<>();
        if (after != null && after.toString().startsWith(selection.prefix())) {
            answers.add(client.transfer(after).survey());
        }
        long measured = 0;
        long bytes = 0;
        for (int pages = 0; pages < MAX_PAGES; pages++) {
            RegistryReply.Streams page = await(client.admin()
                    .send(
                            new AdminRequest.ListByPrefix(selection.prefix(), after, PAGE, true),
                            RegistryReply.Streams.class));
            page.streams().stream()
                    .filter(entry ->
                            (end == null || entry.stream().compareTo(end) < 0) && isOnItsNode.test(entry.record()))
                    .forEach(entry -> answers.add(survey(entry, client)));
            for (CompletableFuture<Response.Surveyed> answer : answers) {
                Response.Surveyed stream = await(answer);
                if (stream.record().exists() && stream.bytes() != Long.MAX_VALUE && isOnItsNode.test(stream.record())) {
                    measured++;
                    bytes += stream.bytes() * newCopies(stream, spec, view);
                }
            }
            answers.clear();
            after = page.resumeAfter();
            if (after == null || (end != null && after.compareTo(end) >= 0)) {
                break;
            }
        }
        return measured < selected ? OptionalLong.empty() : OptionalLong.of(bytes);
    }

    private static CompletableFuture<Response.Surveyed> survey(StreamEntry entry, StreamliftClient client) {
        return entry.record().retention().deleted()
                ? CompletableFuture.completedFuture(
                        new Response.Surveyed(0, entry.record(), 0, 0, 0, List.of(), GoneIds.NONE))
                : client.transfer(entry.stream()).survey();
    }

    private static long newCopies(Response.Surveyed stream, WaveSpec spec, ClusterView view) {
        long staying = members(stream.record(), view)
                .filter(name -> spec.onto().isEmpty() || spec.onto().contains(name))
                .count();
        return Math.max(0, spec.factor() - staying);
    }

    private static Stream<String> members(StreamRecord record, ClusterView view) {
        return view.nodes().stream()
                .filter(node -> record.quorum().contains(node.id()))
                .map(NodeInfo::name);
    }
}
