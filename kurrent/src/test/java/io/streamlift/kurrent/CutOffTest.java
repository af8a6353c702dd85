package io.streamlift.kurrent;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.gateway.CutOff;
import io.streamlift.kurrent.schema.BatchPart;
import io.streamlift.kurrent.schema.NewEvent;
import io.streamlift.kurrent.schema.ReadRequest;
import io.streamlift.kurrent.schema.Target;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.Reach;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.StreamName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A node that is cut off sends gRPC clients elsewhere. */
class CutOffTest {
    private static final StreamName SOUND = StreamName.of("sound");
    private static final StreamRecord RECORD = new StreamRecord(1, NodeList.of(1), NodeList.EMPTY);
    private static final byte[] GOSSIP =
            GrpcFuzzTest.callPath("/event_store.client.gossip.Gossip/Read", GrpcFuzzTest.body(Wire.NOTHING));

    private volatile boolean cutHasWidened;
    private final CutOff cutOff = new CutOff();
    private final ScriptedNode node = new ScriptedNode(request -> switch (request) {
        case Request.Append append when append.stream().equals(SOUND) -> new Response.Appended(request.id(), 0, 1);
        case Request.Retain question
        when question.stream().equals(SOUND) && !this.cutHasWidened ->
            ScriptedNode.retained(request, RECORD.retention(), 0);
        case Request.Subscribe _ -> new Response.Subscribed(request.id(), 0, RECORD);
        default -> new Response.Failure(request.id(), ErrorCode.REFUSED, "it has no quorum");
    });

    CutOffTest() throws IOException {}

    @AfterEach
    void stop() throws IOException {
        node.close();
    }

    @Test
    void itClosesTheConnectionsThatItHad() throws IOException {
        try (RawCaller caller = new RawCaller(node, cutOff)) {
            caller.send(GOSSIP);
            assertThat(caller.awaitMessages()).hasSize(1);

            settleOn(Reach.NOBODY);

            assertThat(caller.isClosedWithin(30_000)).isTrue();
        }
    }

    @Test
    void itClosesAConnectionWhoseSubscriptionItCanNoLongerServe() throws IOException {
        try (RawCaller caller = new RawCaller(node, cutOff)) {
            caller.send(subscriptionTo("sound"));
            caller.awaitFirstMessages(1);
            assertThat(caller.isClosedWithin(2_500)).isFalse();
            settleOn(Reach.ISOLATED);
            assertThat(caller.isClosedWithin(3_000)).isFalse();
            cutHasWidened = true;

            assertThat(caller.isClosedWithin(20_000)).isTrue();
        }
    }

    @ParameterizedTest
    @CsvSource({"sound,7000,false", "s,20000,true"})
    void itKeepsAnEarlierConnectionOnlyIfItServesItsSubscriptions(String stream, int millis, boolean closed)
            throws IOException {
        try (RawCaller caller = new RawCaller(node, cutOff)) {
            caller.send(subscriptionTo(stream));
            caller.awaitFirstMessages(1);
            assertThat(caller.isClosedWithin(2_500)).isFalse();
            settleOn(Reach.MINORITY);

            assertThat(caller.isClosedWithin(millis)).isEqualTo(closed);
        }
    }

    @Test
    void itClosesALaterConnectionOnlyOnceACallGoesUnserved() throws IOException {
        settleOn(Reach.MINORITY);
        var query = ReadRequest.Query.newBuilder()
                .setCount(1)
                .setStream(ReadRequest.Start.newBuilder()
                        .setStream(GrpcFuzzTest.name("s"))
                        .setBeginning(Wire.NOTHING));
        try (RawCaller caller = new RawCaller(node, cutOff)) {
            assertThat(caller.isClosedWithin(2_500)).isFalse();

            caller.send(GrpcFuzzTest.call(
                    "Read",
                    GrpcFuzzTest.body(ReadRequest.newBuilder().setQuery(query).build())));

            assertThat(caller.isClosedWithin(30_000)).isTrue();
        }
    }

    @Test
    void itEndsOnlyTheCallsThatItCannotServe() throws IOException {
        try (RawCaller caller = new RawCaller(node, cutOff)) {
            caller.send(subscriptionTo("s"));
            caller.sendAsSecondCall(subscriptionTo("sound"));
            caller.awaitFirstMessages(2);
            assertThat(caller.isClosedWithin(2_500)).isFalse();

            settleOn(Reach.ISOLATED);

            caller.awaitEndWithin(20_000);
            assertThat(caller.wasToldToGo()).isTrue();
            assertThat(caller.isClosedWithin(7_000)).isFalse();
            cutHasWidened = true;
            assertThat(caller.isClosedWithin(20_000)).isTrue();
        }
    }

    @ParameterizedTest
    @CsvSource({"MINORITY,7000,false", "ISOLATED,30000,true"})
    void itSparesALaterConnectionThatItServesInPartOnlyIfTheRestMayBeDead(Reach reach, int millis, boolean closed)
            throws IOException {
        settleOn(reach);
        try (RawCaller caller = new RawCaller(node, cutOff)) {
            caller.send(GrpcFuzzTest.call("BatchAppend", GrpcFuzzTest.body(appendTo("s"), appendTo("sound"))));

            assertThat(caller.isClosedWithin(millis)).isEqualTo(closed);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"MINORITY", "NOBODY"})
    void ofClientsThatAskInTurnNoneIsTurnedAwayThreeTimesInARow(Reach reach) throws IOException {
        settleOn(reach);
        List<Boolean> first = new ArrayList<>();
        for (int round = 0; round < 3; round++) {
            first.add(isChosen());
            var _ = List.of(isChosen(), isChosen());
        }

        assertThat(first).startsWith(false).contains(true);
    }

    @ParameterizedTest
    @EnumSource(names = {"MINORITY", "NOBODY"})
    void aClientSettlesOnItOnlyForWantOfAnother(Reach reach) throws IOException {
        settleOn(reach);

        assertThat(List.of(isChosen(), isChosen(), isChosen())).containsExactly(false, false, true);
    }

    @Test
    void itTurnsNobodyAwayJustAfterAPause() throws IOException {
        cutOff.observe(Reach.ENOUGH);
        cutOff.observe(Reach.NOBODY);

        assertThat(isChosen()).isTrue();
    }

    private static byte[] subscriptionTo(String stream) {
        var query = ReadRequest.Query.newBuilder()
                .setSubscribe(Wire.NOTHING)
                .setStream(ReadRequest.Start.newBuilder()
                        .setStream(GrpcFuzzTest.name(stream))
                        .setEnd(Wire.NOTHING));
        return GrpcFuzzTest.call(
                "Read",
                GrpcFuzzTest.body(ReadRequest.newBuilder().setQuery(query).build()));
    }

    private static BatchPart appendTo(String stream) {
        var id = Wire.id(UUID.randomUUID(), true);
        return BatchPart.newBuilder()
                .setAppend(id)
                .setTarget(
                        Target.newBuilder().setStream(GrpcFuzzTest.name(stream)).setAnything(Wire.NOTHING))
                .addEvents(NewEvent.newBuilder().setId(id))
                .setLast(true)
                .build();
    }

    private boolean isChosen() throws IOException {
        try (RawCaller caller = new RawCaller(node, cutOff)) {
            caller.send(GOSSIP);
            return !caller.awaitMessages().isEmpty();
        }
    }

    private void settleOn(Reach reach) {
        for (int check = 0; check < 10; check++) {
            cutOff.observe(reach);
        }
    }
}
