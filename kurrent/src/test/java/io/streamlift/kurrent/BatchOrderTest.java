package io.streamlift.kurrent;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.kurrent.schema.BatchPart;
import io.streamlift.kurrent.schema.NewEvent;
import io.streamlift.kurrent.schema.Target;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.EventBlock;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

/** The appends of one BatchAppend to one stream keep their order, and each fails alone. An event is known by the low half of its id. */
class BatchOrderTest {
    private final List<Long> stored = new CopyOnWriteArrayList<>();

    @Test
    void anAppendInSeveralPartsIsNotOvertaken() throws IOException {
        assertThat(answersTo(first(1, 10), whole(2, 20), first(3, 30), last(3, 31), last(1, 11)))
                .hasSize(3);

        assertThat(stored).containsExactly(10L, 11L, 20L, 30L, 31L);
    }

    @Test
    void oneThatIsNeverFinishedHoldsUpNoOther() throws IOException {
        assertThat(answersTo(first(1, 10), whole(2, 20))).hasSize(1);

        assertThat(stored).containsExactly(20L);
    }

    @Test
    void oneThatExpectsAFreedRevisionFailsAlone() throws IOException {
        BatchPart stale =
                whole(2, 20).toBuilder().setTarget(target().setLastPosition(5)).build();

        assertThat(answersTo(whole(1, 10), stale, whole(3, 30), whole(4, 40))).hasSize(4);

        assertThat(stored).containsExactly(10L, 30L, 40L);
    }

    private static Target.Builder target() {
        return Target.newBuilder().setStream(GrpcFuzzTest.name("a")).setAnything(Wire.NOTHING);
    }

    private static BatchPart first(long append, long event) {
        return BatchPart.newBuilder()
                .setAppend(Wire.id(new UUID(1, append), true))
                .setTarget(target())
                .addEvents(NewEvent.newBuilder().setId(Wire.id(new UUID(1, event), true)))
                .build();
    }

    private static BatchPart whole(long append, long event) {
        return first(append, event).toBuilder().setLast(true).build();
    }

    private static BatchPart last(long append, long event) {
        return whole(append, event).toBuilder().clearTarget().build();
    }

    private List<String> answersTo(BatchPart... parts) throws IOException {
        try (ScriptedNode node = new ScriptedNode(this::lead);
                RawCaller caller = new RawCaller(node)) {
            caller.send(GrpcFuzzTest.call("BatchAppend", GrpcFuzzTest.body(parts)));
            return caller.awaitMessages();
        }
    }

    private Response lead(Request request) {
        Request.Append append = (Request.Append) request;
        if (append.expected() != Request.ANY_POSITION) {
            return new Response.Failure(append.id(), ErrorCode.UNKNOWN, Response.Failure.PLACE_IS_GONE);
        }
        EventBlock events = append.events();
        for (int at = 0; at < events.sizeBytes(); at = events.after(at)) {
            stored.add(events.idLow(at));
        }
        return new Response.Appended(append.id(), stored.size() - events.count(), stored.size());
    }
}
