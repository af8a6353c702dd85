package io.streamlift.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.protocol.Limits;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class FramesTest {
    @Test
    void framesComeOutWholeHoweverTheBytesArrive() {
        SplittableRandom random = new SplittableRandom(1);
        List<byte[]> payloads = new ArrayList<>();
        WireWriter out = new WireWriter();
        for (int size : new int[] {1, 0, 7, 900_000, 300, 0}) {
            byte[] payload = new byte[size];
            random.nextBytes(payload);
            payloads.add(payload);
            int start = Frames.begin(out);
            out.raw(payload, 0, size);
            Frames.end(out, start);
        }

        for (int piece : new int[] {1, 5, 4_096, out.size()}) {
            FrameReader reader = new FrameReader();
            List<byte[]> read = new ArrayList<>();
            for (int offset = 0; offset < out.size(); offset += piece) {
                ByteBuffer input = ByteBuffer.wrap(out.array(), offset, Math.min(piece, out.size() - offset));
                while (input.hasRemaining()) {
                    Optional.ofNullable(reader.next(input, Limits.MAX_FRAME_BYTES))
                            .ifPresent(read::add);
                }
            }
            assertThat(read).containsExactlyElementsOf(payloads);
        }
    }

    @Test
    void noFlippedBitGetsThrough() {
        byte[] frame = Frames.wrap("some payload".getBytes(StandardCharsets.UTF_8));
        for (int bit = 0; bit < 8 * frame.length; bit++) {
            // The padding stands for what follows on the connection, which a longer length would swallow.
            byte[] damaged = Arrays.copyOf(frame, 2 * Hello.MAX_BYTES);
            damaged[bit / 8] ^= (byte) (1 << bit % 8);

            assertThatThrownBy(() -> new FrameReader().next(ByteBuffer.wrap(damaged), Hello.MAX_BYTES))
                    .isInstanceOf(MalformedException.class);
        }
    }

    @Test
    void anAnswerFromTheHttpPortIsNamed() {
        int length = ByteBuffer.wrap("HTTP/1.1 400".getBytes(StandardCharsets.US_ASCII))
                .getInt();

        assertThatThrownBy(() -> Frames.checkLength(length, 1024)).hasMessageContaining("that port speaks HTTP");
    }

    @Test
    void aGreetingIsAcceptedOnlyByTheNodeItMeans() {
        UUID ours = new UUID(1, 1);

        assertThat(Hello.client(Hello.ANY_CLUSTER, 0).answer(ours, 3).accepted())
                .isTrue();
        assertThat(Hello.peer(ours, 1, 3).answer(ours, 3).accepted()).isTrue();
        assertThat(Hello.peer(ours, 1, 2).answer(ours, 3).refusal()).isEqualTo("this is node 3, not 2");
        assertThat(Hello.peer(Hello.ANY_CLUSTER, 1, 3).answer(ours, 3).accepted())
                .isFalse();
        assertThat(Hello.client(new UUID(2, 2), 3).answer(ours, 3).refusal()).contains("cluster");
        assertThat(new Hello(Hello.CLIENT_VERSION + 1, Hello.Role.CLIENT, ours, 0, 3, "")
                        .answer(ours, 3)
                        .refusal())
                .contains("version");
    }

    @Test
    void versionEightIsAcceptedFromClientsAndRefusedFromServers() {
        UUID ours = new UUID(1, 1);

        for (Hello.Role role : Hello.Role.values()) {
            assertThat(new Hello(8, role, ours, 1, 3, "").answer(ours, 3).refusal())
                    .isEqualTo(role == Hello.Role.CLIENT ? "" : "this side speaks version 9 of the protocol, not 8");
        }
    }

    /** Its messages changed while it kept its number, so a program that names it may mean either. */
    @Test
    void versionSixIsRefused() {
        UUID ours = new UUID(1, 1);

        assertThat(new Hello(6, Hello.Role.CLIENT, ours, 0, 3, "")
                        .answer(ours, 3)
                        .refusal())
                .contains("version");
    }
}
