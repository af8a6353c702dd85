package io.streamlift.kurrent;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.kurrent.grpc.CutOff;
import io.streamlift.kurrent.schema.ReadRequest;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.Reach;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A node that is cut off sends gRPC clients elsewhere. */
class CutOffTest {
    private static final byte[] GOSSIP =
            GrpcFuzzTest.callPath("/event_store.client.gossip.Gossip/Read", GrpcFuzzTest.body(Wire.NOTHING));

    private final CutOff cutOff = new CutOff();
    private final ScriptedNode node =
            new ScriptedNode(request -> new Response.Failure(request.id(), ErrorCode.REFUSED, "it has no quorum"));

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
    void aClientSettlesOnItOnlyForWantOfAnotherAndIfItMayServeSomething() throws IOException {
        settleOn(Reach.NOBODY);
        assertThat(List.of(isChosen(), isChosen(), isChosen())).containsOnly(false);

        settleOn(Reach.MINORITY);
        assertThat(List.of(isChosen(), isChosen(), isChosen())).containsExactly(false, false, true);

        cutOff.observe(Reach.ENOUGH);
        cutOff.observe(Reach.NOBODY);
        assertThat(isChosen()).as("just after a pause").isTrue();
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
