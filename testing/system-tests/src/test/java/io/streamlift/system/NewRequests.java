package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.ClientHooks;
import io.streamlift.client.StreamliftClient;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.mirror.SourceOutages;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.NewStream;
import io.streamlift.protocol.registry.RebuildStep;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/** The requests of a client that the last release cannot read. */
final class NewRequests {
    private static final StreamName STREAM = StreamName.of("chat/0");
    private static final StreamRecord RECORD = new StreamRecord(1, NodeList.of(1), NodeList.EMPTY);
    private static final Retention EXPIRED = Retention.EVERYTHING.hidingBelow(1);

    private static final List<AdminRequest> FOR_THE_REGISTRY = List.of(
            new AdminRequest.CountVouches(),
            new AdminRequest.CreateStreams(List.of(new NewStream(StreamName.of("new"), 1, EXPIRED))),
            new AdminRequest.GetChosenSettings(),
            new AdminRequest.GetLastExclusion(STREAM),
            new AdminRequest.ListNearlyFull(),
            new AdminRequest.MergeLateRecord(STREAM, RECORD),
            new AdminRequest.NoteRestore("a/", "b/"),
            new AdminRequest.NoteUnfinished(List.of(STREAM), true),
            new AdminRequest.Rebuild(
                    UUID.randomUUID(),
                    new RebuildStep.CatchingUp(
                            new RebuildStep.Stream(STREAM, RECORD, 0, NodeList.EMPTY, NodeList.EMPTY, null))));

    private static final List<LongFunction<Request>> FOR_A_NODE = List.of(
            id -> new Request.AskFeedLag(id, FeedSetting.NEVER, false),
            id -> new Request.Retain(id, STREAM, 0, false, 1, Request.ANY_POSITION, EXPIRED),
            id -> new Request.AllowExpiry(id, 0, 0, SourceOutages.NONE),
            id -> Request.Retain.question(id, STREAM, 0, false, Request.Retain.Intent.ASKS_FOR_GONE_IDS));

    private NewRequests() {}

    /** Sends each to every node, and requires an answer that says what to do. */
    static void requireRefusals(StreamliftClient client) {
        List<LongFunction<Request>> all = new ArrayList<>(FOR_A_NODE);
        FOR_THE_REGISTRY.forEach(request -> all.add(id -> new Request.Administer(id, request)));
        List<CompletableFuture<String>> answers = new ArrayList<>();
        for (NodeInfo node : client.view().join().nodes()) {
            all.forEach(request -> answers.add(ClientHooks.askNode(client, node.id(), request, Response.class)
                    .handle((answer, failure) -> request.apply(0) + " to " + node.name() + ": " + answer + failure)));
        }
        assertThat(answers)
                .allSatisfy(answer -> assertThat(answer.join())
                        .contains("only after 'cluster finalize'")
                        .doesNotContain("time ran out"));
    }
}
