package io.streamlift.node.replica;

import static java.util.Objects.requireNonNull;

import io.streamlift.protocol.stream.StreamName;
import org.jspecify.annotations.Nullable;

/**
 * Replicas by name, with open addressing. Unlike a {@link java.util.HashMap} it adds no object for each replica, and it
 * grows without visiting any, so that growing does not hold up the loop.
 */
final class ReplicaTable {
    private static final int MIN_SLOTS = 256;

    private int[] hashes = new int[MIN_SLOTS];
    private @Nullable Replica[] replicas = new Replica[MIN_SLOTS];
    private int size;

    int size() {
        return size;
    }

    @Nullable
    Replica get(StreamName stream) {
        int hash = hashOf(stream);
        for (int slot = home(hash); hashes[slot] != 0; slot = next(slot)) {
            if (hashes[slot] == hash && requireNonNull(replicas[slot]).stream().equals(stream)) {
                return replicas[slot];
            }
        }
        return null;
    }

    /** For the {@link Prefetcher}: reads where a search for the stream would begin. */
    int touch(StreamName stream) {
        int slot = home(hashOf(stream));
        return hashes[slot] + (replicas[slot] == null ? 0 : 1);
    }

    /** For the {@link Prefetcher}: nearly always the same as {@link #get}, and found without reading any replica. */
    @Nullable
    Replica guess(StreamName stream) {
        int hash = hashOf(stream);
        int slot = home(hash);
        while (hashes[slot] != 0 && hashes[slot] != hash) {
            slot = next(slot);
        }
        return replicas[slot];
    }

    /** The stream must not be in the table. */
    void add(Replica replica) {
        if (++size > hashes.length / 2) {
            resize(2 * hashes.length);
        }
        put(hashOf(replica.stream()), replica);
    }

    /** The replica must be in the table. */
    void remove(Replica replica) {
        int hole = home(hashOf(replica.stream()));
        while (!replica.equals(replicas[hole])) {
            hole = next(hole);
        }
        // Whatever was pushed past the hole moves back, or a search would stop short of it.
        for (int slot = next(hole); hashes[slot] != 0; slot = next(slot)) {
            if (distance(home(hashes[slot]), slot) >= distance(hole, slot)) {
                hashes[hole] = hashes[slot];
                replicas[hole] = replicas[slot];
                hole = slot;
            }
        }
        hashes[hole] = 0;
        replicas[hole] = null;
        if (--size < hashes.length / 16 && hashes.length > MIN_SLOTS) {
            resize(hashes.length / 2);
        }
    }

    private void resize(int slots) {
        int[] oldHashes = hashes;
        @Nullable Replica[] oldReplicas = replicas;
        hashes = new int[slots];
        replicas = new Replica[slots];
        for (int slot = 0; slot < oldHashes.length; slot++) {
            if (oldHashes[slot] != 0) {
                put(oldHashes[slot], oldReplicas[slot]);
            }
        }
    }

    private void put(int hash, @Nullable Replica replica) {
        int slot = home(hash);
        while (hashes[slot] != 0) {
            slot = next(slot);
        }
        hashes[slot] = hash;
        replicas[slot] = replica;
    }

    private int home(int hash) {
        return (hash >>> 1) & (hashes.length - 1);
    }

    private int next(int slot) {
        return (slot + 1) & (hashes.length - 1);
    }

    private int distance(int from, int to) {
        return (to - from) & (hashes.length - 1);
    }

    /** Never 0, which marks an empty slot. */
    private static int hashOf(StreamName stream) {
        return stream.keyedHash() | 1;
    }
}
