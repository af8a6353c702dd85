package io.streamlift.client.core;

import io.streamlift.protocol.stream.StreamName;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The routes of streams that are not where the slot table says, at 12 bytes a place: a 64-bit hash of the name, and
 * a reference to a route that is shared, since streams move slot by slot. Losing an entry costs one redirect, and so
 * would mistaking one name for another.
 *
 * <p>A name may sit in any of the eight places of one bucket. A full bucket doubles its segment or, once that is at
 * its bound, loses a random entry. Segments grow one at a time, so a wave never stops the client to rehash millions.
 */
final class RouteCache {
    private static final int SEGMENT_BITS = 6;
    private static final int WAYS = 8;
    private static final int MAX_SHARED_ROUTES = 1 << 16;

    private final Segment[] segments = new Segment[1 << SEGMENT_BITS];
    private final Map<Route, Route> shared = new HashMap<>();
    private final SplittableRandom random;
    private final int maxSegmentPlaces;
    private final long salt;
    private int size;

    RouteCache(int maxRoutes, SplittableRandom random) {
        this.random = random;
        this.salt = random.nextLong();
        this.maxSegmentPlaces = Math.max(WAYS, Integer.highestOneBit(maxRoutes / segments.length));
        Arrays.setAll(segments, i -> new Segment(WAYS));
    }

    @Nullable
    Route get(StreamName stream) {
        if (size == 0) {
            return null;
        }
        long key = keyOf(stream);
        Segment segment = segments[segmentOf(key)];
        int place = segment.find(key, key);
        return place < 0 ? null : segment.routes[place];
    }

    void put(StreamName stream, Route route) {
        long key = keyOf(stream);
        int index = segmentOf(key);
        int place = segments[index].find(key, key);
        if (place < 0) {
            place = makeRoom(index, key);
        }
        if (shared.size() == MAX_SHARED_ROUTES) {
            shared.clear();
        }
        segments[index].set(place, key, shared.computeIfAbsent(route, Function.identity()));
    }

    void remove(StreamName stream) {
        long key = keyOf(stream);
        Segment segment = segments[segmentOf(key)];
        int place = segment.find(key, key);
        if (place >= 0) {
            segment.set(place, Segment.FREE, null);
            size--;
        }
    }

    int size() {
        return size;
    }

    private int makeRoom(int index, long key) {
        while (true) {
            Segment segment = segments[index];
            int place = segment.find(key, Segment.FREE);
            if (place >= 0) {
                size++;
                return place;
            }
            if (segment.keys.length >= maxSegmentPlaces) {
                return segment.bucketOf(key) + random.nextInt(WAYS);
            }
            segments[index] = segment.doubled();
        }
    }

    /** The name's own hash has 32 bits, which millions of names would share by the thousand. */
    private long keyOf(StreamName stream) {
        long hash = salt;
        for (byte b : stream.utf8()) {
            hash = (hash ^ b) * 0x9E3779B97F4A7C15L;
            hash ^= hash >>> 32;
        }
        return hash == Segment.FREE ? 1 : hash;
    }

    private static int segmentOf(long key) {
        return (int) (key >>> (Long.SIZE - SEGMENT_BITS));
    }

    private static final class Segment {
        static final long FREE = 0;

        final long[] keys;
        final @Nullable Route[] routes;

        Segment(int places) {
            keys = new long[places];
            routes = new Route[places];
        }

        int bucketOf(long key) {
            return (int) key & (keys.length - WAYS);
        }

        /** The place in the key's bucket that holds {@code content}, or -1. */
        int find(long key, long content) {
            int bucket = bucketOf(key);
            for (int place = bucket; place < bucket + WAYS; place++) {
                if (keys[place] == content) {
                    return place;
                }
            }
            return -1;
        }

        void set(int place, long key, @Nullable Route route) {
            keys[place] = key;
            routes[place] = route;
        }

        Segment doubled() {
            Segment larger = new Segment(2 * keys.length);
            for (int place = 0; place < keys.length; place++) {
                if (keys[place] != FREE) {
                    larger.set(larger.find(keys[place], FREE), keys[place], routes[place]);
                }
            }
            return larger;
        }
    }
}
