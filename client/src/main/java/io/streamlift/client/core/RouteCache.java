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
 * <p>A name may sit in either of two buckets of eight places, and takes the emptier. When both are full the segment
 * doubles or, once it is at its bound, loses a random entry. Segments grow one at a time, so a wave never stops the
 * client to rehash millions. journal/route-cache.md has the sizes that led here.
 */
final class RouteCache {
    private static final int SEGMENT_BITS = 8;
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
        int place = segment.find(key);
        return place < 0 ? null : segment.routes[place];
    }

    void put(StreamName stream, Route route) {
        long key = keyOf(stream);
        int index = segmentOf(key);
        int place = segments[index].find(key);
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
        int place = segment.find(key);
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
            int place = segment.freePlace(key);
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

        int otherBucketOf(long key) {
            return bucketOf(key >>> 28);
        }

        /** The place that holds the key, or -1. */
        int find(long key) {
            int place = placeOf(key, bucketOf(key));
            return place >= 0 ? place : placeOf(key, otherBucketOf(key));
        }

        /** A free place in the emptier of the key's buckets, or -1. */
        int freePlace(long key) {
            int first = bucketOf(key);
            int second = otherBucketOf(key);
            return placeOf(FREE, freeIn(first) >= freeIn(second) ? first : second);
        }

        private int placeOf(long content, int bucket) {
            for (int place = bucket; place < bucket + WAYS; place++) {
                if (keys[place] == content) {
                    return place;
                }
            }
            return -1;
        }

        private int freeIn(int bucket) {
            int free = 0;
            for (int place = bucket; place < bucket + WAYS; place++) {
                free += keys[place] == FREE ? 1 : 0;
            }
            return free;
        }

        void set(int place, long key, @Nullable Route route) {
            keys[place] = key;
            routes[place] = route;
        }

        /** Each bucket splits in two and every entry keeps its choice, so there is always room. */
        Segment doubled() {
            Segment larger = new Segment(2 * keys.length);
            for (int place = 0; place < keys.length; place++) {
                long key = keys[place];
                if (key != FREE) {
                    boolean inFirst = bucketOf(key) == place - place % WAYS;
                    int bucket = inFirst ? larger.bucketOf(key) : larger.otherBucketOf(key);
                    larger.set(bucket + place % WAYS, key, routes[place]);
                }
            }
            return larger;
        }
    }
}
