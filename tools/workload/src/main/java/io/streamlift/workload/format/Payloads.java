package io.streamlift.workload.format;

import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.wire.Bytes;
import java.util.Arrays;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Event contents that follow from the seed, the stream and a serial, so that checking them needs no copy. */
public final class Payloads {
    public static final int ID_BYTES = 16;

    private static final byte[] NO_METADATA = new byte[0];

    private final long seed;
    private final Distribution sizes;
    private final boolean chat;

    /** A hot stream's event is checked for each of its tails. Any thread may replace an entry, and none is ever changed or handed out. */
    private final @Nullable Expected[] lately = new Expected[4_096];

    private record Expected(int stream, long serial, byte[] bytes) {}

    public Payloads(Workload workload) {
        this(workload, false);
    }

    /** With {@code chat}, payloads are {@link ChatEvents}, which have their own sizes. */
    public Payloads(Workload workload, boolean chat) {
        this.chat = chat;
        this.seed = workload.seed();
        this.sizes = workload.eventBytes();
    }

    /** The event, whose id in the store is its stream and its serial. */
    public Event event(int stream, long serial) {
        return new Event(new UUID(stream, serial), "", NO_METADATA, bytes(stream, serial), chat);
    }

    public int sizeOf(int stream, long serial) {
        return chat ? bytes(stream, serial).length : size(start(stream, serial));
    }

    public byte[] bytes(int stream, long serial) {
        long state = start(stream, serial);
        if (chat) {
            return ChatEvents.json(stream, serial, state);
        }
        byte[] data = new byte[size(state)];
        Bytes.putLong(data, 0, stream);
        Bytes.putLong(data, Long.BYTES, serial);
        int at = ID_BYTES;
        for (; at + Long.BYTES <= data.length; at += Long.BYTES) {
            state += SplitMix.STEP;
            Bytes.putLong(data, at, SplitMix.next(state));
        }
        for (long last = SplitMix.next(state + SplitMix.STEP); at < data.length; at++, last <<= Byte.SIZE) {
            data[at] = (byte) (last >>> (Long.SIZE - Byte.SIZE));
        }
        return data;
    }

    /** Whether the event is, in every byte, one that {@link #event} makes for this stream. */
    public boolean isIntact(int stream, Event event) {
        return event.id().getMostSignificantBits() == stream
                && event.type().isEmpty()
                && event.metadata().length == 0
                && event.json() == chat
                && Arrays.equals(event.data(), expected(stream, event.id().getLeastSignificantBits()));
    }

    private byte[] expected(int stream, long serial) {
        // Preloaded events are each read too seldom to be worth keeping.
        if (serial >= 0) {
            return bytes(stream, serial);
        }
        int slot = Math.floorMod(serial, lately.length);
        Expected known = lately[slot];
        if (known == null || known.stream != stream || known.serial != serial) {
            known = new Expected(stream, serial, bytes(stream, serial));
            lately[slot] = known;
        }
        return known.bytes;
    }

    private long start(int stream, long serial) {
        return SplitMix.next(SplitMix.next(seed + stream) + serial);
    }

    private int size(long start) {
        return sizes.at(SplitMix.unit(SplitMix.next(start)));
    }
}
