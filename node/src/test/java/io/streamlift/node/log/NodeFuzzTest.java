package io.streamlift.node.log;

import static io.streamlift.node.log.Logs.STREAM;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.streamlift.node.peer.Connectivity;
import io.streamlift.node.peer.PeerFrame;
import io.streamlift.node.peer.Sender;
import io.streamlift.protocol.registry.Fitness;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.storage.Heard;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.params.provider.MethodSource;

/** The guided search behind {@link DecodersTest}. Whatever decodes must also be passed on, or stored again, unchanged. */
class NodeFuzzTest {
    static List<byte[]> frames() {
        return DecodersTest.messages().stream()
                .map(message -> DecodersTest.encode(new PeerFrame(
                        List.of(message),
                        new Sender(
                                1,
                                2,
                                3,
                                4,
                                7,
                                Fitness.BUSY,
                                true,
                                5,
                                true,
                                true,
                                Connectivity.LOSSY,
                                6,
                                11,
                                new Heard(7, 8, 9, 10, 12)))))
                .toList();
    }

    static List<byte[]> changes() {
        return DecodersTest.changes().stream().map(NodeFuzzTest::encode).toList();
    }

    static List<byte[]> states() {
        return List.of(seal(DecodersTest.state()));
    }

    @MethodSource("frames")
    @FuzzTest
    void anyPeerFrame(byte[] bytes) {
        requireMalformedOrStable(bytes, PeerFrame::decode, DecodersTest::encode);
    }

    @MethodSource("changes")
    @FuzzTest
    void anyChange(byte[] bytes) {
        requireMalformedOrStable(bytes, each -> Change.read(new WireReader(each)), NodeFuzzTest::encode);
    }

    @MethodSource("states")
    @FuzzTest
    void anySealedState(byte[] bytes) {
        requireMalformedOrStable(bytes, each -> ReplicaState.of(STREAM, each), NodeFuzzTest::seal);
    }

    private static <T> void requireMalformedOrStable(
            byte[] bytes, Function<byte[], T> decoder, Function<T, byte[]> encoder) {
        T decoded;
        try {
            decoded = decoder.apply(bytes);
        } catch (MalformedException expected) {
            return;
        }
        byte[] encoded = encoder.apply(decoded);
        assertThat(encoder.apply(decoder.apply(encoded))).isEqualTo(encoded);
    }

    private static byte[] encode(Change change) {
        WireWriter out = new WireWriter();
        change.write(out);
        return out.toByteArray();
    }

    private static byte[] seal(ReplicaState state) {
        return state.seal(new WireWriter(), List.of()).state();
    }
}
