package io.streamlift.protocol.fuzz;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Coverage-guided fuzzing. An ordinary build replays the seeds and any saved findings. To search:
 * {@code bin/fuzz}.
 */
class DecoderFuzzTest {
    /** One message of every kind, after a byte that picks its codec. */
    static List<byte[]> seeds() {
        Samples samples = new Samples(1);
        List<byte[]> seeds = new ArrayList<>();
        for (int index = 0; index < Codec.ALL.size(); index++) {
            Codec<?> codec = Codec.ALL.get(index);
            for (Class<?> kind : Samples.casesOf(codec.type())) {
                byte[] message = codec.encode(samples.of(kind));
                seeds.add(ByteBuffer.allocate(1 + message.length)
                        .put((byte) index)
                        .put(message)
                        .array());
            }
        }
        return seeds;
    }

    @MethodSource("seeds")
    @FuzzTest
    void anyBytesAreMalformedOrHarmless(byte[] input) {
        if (input != null && input.length > 0) {
            Codec.ALL
                    .get(Math.floorMod(input[0], Codec.ALL.size()))
                    .survives(Arrays.copyOfRange(input, 1, input.length));
        }
    }
}
