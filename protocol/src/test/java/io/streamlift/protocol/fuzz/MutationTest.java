package io.streamlift.protocol.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every kind of message survives its codec, and no damage to one gets anything but MalformedException out of it. */
class MutationTest {
    private static final int SAMPLES = 20;
    private static final int MUTANTS_PER_SAMPLE = 150;

    /** The largest values that a varint can hold, for an int and for a long, and one that is too long. */
    private static final List<byte[]> EXTREMES = List.of(
            HexFormat.of().parseHex("ffffffff07"),
            HexFormat.of().parseHex("ffffffffffffffff7f"),
            HexFormat.of().parseHex("ffffffffffffffffff01"));

    static List<Codec<?>> codecs() {
        return Codec.ALL;
    }

    @ParameterizedTest
    @MethodSource("codecs")
    void everyMessageComesBackAsItWent(Codec<?> codec) {
        Samples samples = new Samples(1);
        for (Class<?> kind : Samples.casesOf(codec.type())) {
            for (int i = 0; i < SAMPLES; i++) {
                Object message = samples.of(kind);
                Object decoded = codec.decoder().apply(codec.encode(message)).get(0);
                if (!message.equals(decoded)) {
                    assertThat(decoded).usingRecursiveComparison().isEqualTo(message);
                }
            }
        }
    }

    @ParameterizedTest
    @MethodSource("codecs")
    void damageIsMalformedOrHarmless(Codec<?> codec) {
        Samples samples = new Samples(2);
        SplittableRandom random = new SplittableRandom(3);
        Set<Boolean> outcomes = new HashSet<>();
        for (Class<?> kind : Samples.casesOf(codec.type())) {
            for (int i = 0; i < SAMPLES; i++) {
                byte[] valid = codec.encode(samples.of(kind));
                for (int j = 0; j < MUTANTS_PER_SAMPLE; j++) {
                    byte[] once = mutate(valid, random);
                    outcomes.add(attempt(codec, random.nextBoolean() ? once : mutate(once, random)));
                }
            }
        }
        assertThat(outcomes).as("some mutants decode and some do not").containsExactlyInAnyOrder(true, false);
    }

    private static boolean attempt(Codec<?> codec, byte[] mutant) {
        try {
            return codec.survives(mutant);
        } catch (RuntimeException e) {
            throw new AssertionError(codec + " fails on " + HexFormat.of().formatHex(mutant), e);
        }
    }

    private static byte[] mutate(byte[] bytes, SplittableRandom random) {
        if (bytes.length == 0) {
            return bytes;
        }
        // A view is mostly its slot table, so half the damage is aimed at the front.
        int at = random.nextInt(random.nextBoolean() ? bytes.length : Math.min(bytes.length, 100));
        return switch (random.nextInt(6)) {
            case 0 -> Arrays.copyOf(bytes, at);
            case 1 -> replace(bytes, at);
            case 2 -> replace(bytes, at, (byte) (bytes[at] ^ 1 << random.nextInt(8)));
            case 3 -> replace(bytes, at, (byte) random.nextInt(256));
            case 4 -> replace(bytes, at, (byte) random.nextInt(256), bytes[at]);
            default -> replace(bytes, at, EXTREMES.get(random.nextInt(EXTREMES.size())));
        };
    }

    private static byte[] replace(byte[] bytes, int at, byte... with) {
        return ByteBuffer.allocate(bytes.length - 1 + with.length)
                .put(bytes, 0, at)
                .put(with)
                .put(bytes, at + 1, bytes.length - at - 1)
                .array();
    }
}
