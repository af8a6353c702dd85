package io.streamlift.sim.check;

import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.sim.world.Violation;
import io.streamlift.sim.world.World;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/** P11 for one stream: which events must be shown as erased, which may be, and whose bytes must leave the disks. */
public final class Erasing {
    /** A payload that begins with this, and then with its event's {@link #markOf mark}, can be found in any file. */
    private static final int MARKED = 0x4d6b7e91;

    public static final int MARK_BYTES = Integer.BYTES + Long.BYTES;

    /** Where an erasure is stored, and when a client first learnt of that. */
    private record Known(long position, long sinceNanos) {}

    private final World world;
    private final StreamHistory history;
    private final Map<Long, List<Append>> asked = new HashMap<>();
    private final Map<Long, Known> erased = new TreeMap<>();
    private boolean hasLostEvents;

    Erasing(World world, StreamHistory history) {
        this.world = world;
        this.history = history;
    }

    /** The data with the mark of the event with that id at its start. */
    public static byte[] marked(UUID id, byte[] data) {
        return ByteBuffer.wrap(Arrays.copyOf(data, Math.max(data.length, MARK_BYTES)))
                .putInt(MARKED)
                .putLong(markOf(id))
                .array();
    }

    /** Adds the marks that lie anywhere in the bytes. */
    public static void findMarks(byte[] bytes, LongConsumer found) {
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        for (int at = 0; at + MARK_BYTES <= bytes.length; at++) {
            if (bytes[at] == (byte) (MARKED >>> 24) && buffer.getInt(at) == MARKED) {
                found.accept(buffer.getLong(at + Integer.BYTES));
            }
        }
    }

    private static long markOf(UUID id) {
        return ~id.getLeastSignificantBits();
    }

    /** The marks of the events that are known by now to be erased or deleted, each with a description. */
    public Map<Long, String> goneMarks() {
        Map<Long, String> marks = new HashMap<>();
        LongStream.concat(
                        erased.keySet().stream().mapToLong(Long::longValue),
                        LongStream.range(0, history.keeping().recordedBelow()))
                .forEach(position -> {
                    UUID id = history.idAt(position);
                    if (id != null) {
                        marks.put(
                                markOf(id),
                                "%s: event %d, which is %s,"
                                        .formatted(
                                                history.name(),
                                                position,
                                                erased.containsKey(position) ? "erased" : "deleted"));
                    }
                });
        return marks;
    }

    /** Whether the bytes of those events can have no other place. A loss or a late retry may have stored them again. */
    public boolean hasOnePlaceForEachEvent() {
        return !hasLostEvents && !history.hasLateCalls();
    }

    void asked(Append erasure) {
        LongStream.of(erasure.erases)
                .forEach(position ->
                        asked.computeIfAbsent(position, _ -> new ArrayList<>()).add(erasure));
    }

    void stored(Append erasure, long position) {
        for (long target : erasure.erases) {
            require(target < position, "an erasure of " + target + " is stored at " + position);
            erased.putIfAbsent(target, new Known(position, world.nowNanos()));
        }
    }

    /** A permitted loss takes the erasures from there on. */
    void lostFrom(long position) {
        hasLostEvents = true;
        erased.values().removeIf(known -> known.position() >= position);
    }

    /** A read or a tail that began then was given these events. */
    void shown(long sinceNanos, List<StoredEvent> events) {
        for (StoredEvent event : events) {
            Known known = erased.get(event.position());
            require(
                    event.kind() != StoredEvent.Kind.ORDINARY || known == null || known.sinceNanos() >= sinceNanos,
                    "event " + event.position() + " was shown after it had been erased");
            require(
                    !event.erased()
                            || asked.getOrDefault(event.position(), List.of()).stream()
                                    .anyMatch(erasure -> erasure.callsThatMayStore > 0),
                    "event " + event.position() + " is erased, though no erasure of it may have been stored");
        }
    }

    /** An erasure, which began when the stream was known to end there, was told that it names no event. */
    public void refused(Append erasure, long endBefore) {
        long last = erasure.erases[erasure.erases.length - 1];
        require(
                last >= Math.min(endBefore, history.knownEnd())
                        || history.keeping().truncationRecorded() >= endBefore
                        || history.isForgiven(),
                "an erasure of " + last + " was refused, though the stream had reached " + endBefore);
    }

    private void require(boolean holds, String evidence) {
        if (!holds) {
            throw new Violation("P11", history.name() + ": " + evidence);
        }
    }
}
