package io.streamlift.protocol.client;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.Bytes;
import io.streamlift.protocol.wire.FrameReader;
import io.streamlift.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClientCodecTest {
    private static final StreamName STREAM = StreamName.of("s");

    @Test
    void aBadNameFailsItsRequestAlone() {
        byte[] payload = ClientCodec.encodeRequests(List.of(append(1, events(1, 3)), new Request.Ping(2)));
        payload[3] = '\n';

        assertFailsAlone(payload, ErrorCode.INVALID);
    }

    @Test
    void anOversizedEventFailsItsRequestAlone() {
        byte[] oversized = new byte[EventBlock.HEADER_BYTES + Limits.MAX_EVENT_BYTES + 1];
        Bytes.putInt(oversized, EventBlock.HEADER_BYTES - Integer.BYTES, Limits.MAX_EVENT_BYTES + 1);
        EventBlock afterASmallOne = EventBlock.concat(List.of(events(1, 3), EventBlock.decode(oversized)));

        assertFailsAlone(append(1, afterASmallOne), ErrorCode.TOO_LARGE);
        assertFailsAlone(append(1, events(4, Limits.MAX_EVENT_BYTES)), ErrorCode.TOO_LARGE);
    }

    @Test
    void requestsForNothingFailAlone() {
        assertFailsAlone(append(1, EventBlock.EMPTY), ErrorCode.INVALID);
        assertFailsAlone(new Request.Read(1, STREAM, 0, false, 0, 0, false), ErrorCode.INVALID);
        assertFailsAlone(new Request.Read(1, STREAM, 0, false, Request.END, 1, false), ErrorCode.INVALID);
    }

    @Test
    void aBatchAboveTheFrameLimitIsSplitAndKeepsItsOrder() {
        EventBlock largest = events(3, Limits.MAX_EVENT_BYTES);
        WireWriter out = new WireWriter();
        ClientCodec.writeRequestFrames(
                IntStream.range(0, 7).mapToObj(id -> append(id, largest)).toList(), out);

        FrameReader reader = new FrameReader();
        ByteBuffer input = ByteBuffer.wrap(out.array(), 0, out.size());
        List<Request> requests = new ArrayList<>();
        while (input.hasRemaining()) {
            byte[] payload = requireNonNull(reader.next(input, Limits.MAX_FRAME_BYTES));
            requests.addAll(ClientCodec.decodeRequests(payload, rejected -> {}));
        }

        assertThat(requests).extracting(Request::id).containsExactly(0L, 1L, 2L, 3L, 4L, 5L, 6L);
    }

    @Test
    void anOversizedAdminRequestFailsAlone() {
        assertFailsAlone(new Request.Administer(1, new AdminRequest.Retire("n".repeat(256), false)), ErrorCode.INVALID);
    }

    @Test
    void theEncodingOfVersionOneDoesNotDrift() {
        assertThat(ClientCodec.encodeRequests(List.of(new Request.Read(300, STREAM, 2, true, 5, 50, true))))
                .asHexString()
                .isEqualTo("02AC02017302070532");
        assertThat(ClientCodec.encodeResponses(List.of(new Response.Appended(300, 5, 7))))
                .asHexString()
                .isEqualTo("01AC020507");
    }

    @Test
    void aTypeThatIsNotUtf8FailsAlone() {
        EventBlock events = EventBlock.of(List.of(new Event(new UUID(1, 1), "é", new byte[0], new byte[0], false)));
        assertThat(events.hasOnlyUtf8Types()).isTrue();
        events.bytes()[EventBlock.HEADER_BYTES] = (byte) 0xff;

        assertFailsAlone(append(1, events), ErrorCode.INVALID);
    }

    private static void assertFailsAlone(Request bad, ErrorCode code) {
        assertFailsAlone(ClientCodec.encodeRequests(List.of(bad, new Request.Ping(2))), code);
    }

    private static void assertFailsAlone(byte[] payload, ErrorCode code) {
        List<Response.Failure> rejected = new ArrayList<>();

        assertThat(ClientCodec.decodeRequests(payload, rejected::add)).containsExactly(new Request.Ping(2));
        assertThat(rejected).extracting(Response.Failure::id).containsExactly(1L);
        assertThat(rejected.get(0).code()).isEqualTo(code);
    }

    private static Request append(long id, EventBlock events) {
        return new Request.Append(id, STREAM, 0, false, Request.ANY_POSITION, events);
    }

    private static EventBlock events(int count, int dataBytes) {
        return EventBlock.of(
                Collections.nCopies(count, new Event(new UUID(1, 1), "", new byte[0], new byte[dataBytes], false)));
    }
}
