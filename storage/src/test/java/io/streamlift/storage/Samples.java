package io.streamlift.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;

/** Events that follow from their stream and position, so that any read can be checked. */
public final class Samples {
    public static final long NOW_MILLIS = 1_800_000_000_000L;

    private static final int REPEATED_BYTES = 20;

    private Samples() {}

    public static UUID id(StreamName stream, long position) {
        return new UUID(stream.hashCode(), position);
    }

    public static Chunk chunk(StreamName stream, long from, long to, int dataBytes, long timeMillis) {
        List<Event> events = new ArrayList<>();
        for (long position = from; position < to; position++) {
            byte[] data = new byte[dataBytes];
            new SplittableRandom(id(stream, position).hashCode()).nextBytes(data);
            events.add(new Event(id(stream, position), "t", new byte[0], data, false));
        }
        EventBlock block = EventBlock.of(events);
        block.stamp(timeMillis, 0);
        return new Chunk(from, new byte[] {(byte) from, (byte) to}, block);
    }

    public static Chunk chunk(StreamName stream, long from, long to, int dataBytes) {
        return chunk(stream, from, to, dataBytes, NOW_MILLIS);
    }

    /** The same with data that repeats, and so compresses. */
    public static Chunk compressible(Chunk chunk) {
        EventBlock events = EventBlock.decode(chunk.events().bytes().clone());
        for (int offset = 0; offset < events.sizeBytes(); offset = events.after(offset)) {
            for (int at = offset + EventBlock.HEADER_BYTES + REPEATED_BYTES; at < events.after(offset); at++) {
                events.bytes()[at] = events.bytes()[at - REPEATED_BYTES];
            }
        }
        return new Chunk(chunk.firstPosition(), chunk.label(), events);
    }

    public static void assertIntact(StreamName stream, Chunk chunk, int dataBytes) {
        Chunk expected = chunk(stream, chunk.firstPosition(), chunk.endPosition(), dataBytes);
        assertThat(chunk.label()).isEqualTo(expected.label());
        assertThat(chunk.events().bytes()).isEqualTo(expected.events().bytes());
    }

    public static Seal adding(StreamName stream, List<Chunk> chunks) {
        return new Seal(stream, stream.utf8(), Seal.KEEP_ALL, 0, chunks, false);
    }

    public static Seal dropping(StreamName stream) {
        return new Seal(stream, new byte[] {0}, Seal.DROP_ALL, 0, List.of(), false);
    }

    public static Seal truncating(StreamName stream, long below) {
        return new Seal(stream, stream.utf8(), Seal.KEEP_ALL, below, List.of(), false);
    }

    public static Identity identity(int boot) {
        return new Identity(new UUID(1, 2), boot == 0 ? null : new UUID(3, 4), boot, 10L * boot, boot % 2 == 1);
    }

    public static Identity identity(int boot, int clusterVersion) {
        Identity plain = identity(boot);
        return new Identity(
                plain.token(),
                plain.cluster(),
                boot,
                plain.registryPosition(),
                plain.nothingToTrim(),
                plain.clockMillis(),
                plain.node(),
                plain.vacated(),
                clusterVersion,
                null);
    }

    /** A copy with a few bits flipped, bytes replaced, or its length changed. */
    public static byte[] mutated(byte[] original, RandomGenerator random) {
        byte[] bytes = random.nextInt(4) == 0
                ? Arrays.copyOf(original, random.nextInt(original.length + 8))
                : original.clone();
        for (int i = random.nextInt(4); i > 0 && bytes.length > 0; i--) {
            bytes[random.nextInt(bytes.length)] ^=
                    (byte) (random.nextBoolean() ? 1 << random.nextInt(8) : random.nextInt());
        }
        return bytes;
    }
}
