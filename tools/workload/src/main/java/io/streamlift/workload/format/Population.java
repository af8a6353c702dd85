package io.streamlift.workload.format;

import io.streamlift.protocol.stream.StreamName;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;

/** The streams of a scaled workload: their names, their popularity and the length of their preloaded history. */
public final class Population {
    static final String INDEX = "{i}";
    private static final int DIGITS = 10;

    private final int size;
    private final long stride;
    private final long strideInverse;
    private final Distribution history;
    private final double depth;
    private final Map<Integer, Integer> giants = new HashMap<>();
    private final byte[] nameTemplate;
    private final int digitsEnd;

    public Population(Workload workload, double depth) {
        this.size = workload.streams();
        this.history = workload.history();
        this.depth = depth;
        BigInteger modulus = BigInteger.valueOf(size);
        long candidate = size * 618_034L / 1_000_000;
        while (!BigInteger.valueOf(candidate).gcd(modulus).equals(BigInteger.ONE)) {
            candidate++;
        }
        this.stride = candidate;
        this.strideInverse = BigInteger.valueOf(stride).modInverse(modulus).longValue();
        workload.giants().forEach(giant -> giants.put(at(giant.place()), giant.events()));
        String pattern = workload.streamName();
        this.nameTemplate =
                StreamName.of(pattern.replace(INDEX, "0".repeat(DIGITS))).utf8();
        this.digitsEnd = pattern.substring(0, pattern.indexOf(INDEX)).getBytes(StandardCharsets.UTF_8).length + DIGITS;
    }

    /** The number of preloaded streams, which is also the index of the first one created during the run. */
    public int size() {
        return size;
    }

    public StreamName name(int stream) {
        byte[] name = nameTemplate.clone();
        for (int rest = stream, at = digitsEnd - 1; rest > 0; rest /= 10, at--) {
            name[at] = (byte) ('0' + rest % 10);
        }
        return StreamName.decode(name);
    }

    /** The index of the stream with this name, or -1 if it is not one of this workload's. */
    public int indexOf(StreamName name) {
        if (name.utf8().length != nameTemplate.length) {
            return -1;
        }
        long index = 0;
        for (int at = digitsEnd - DIGITS; at < digitsEnd; at++) {
            index = index * 10 + name.utf8()[at] - '0';
        }
        return index >= 0 && index <= Integer.MAX_VALUE && name((int) index).equals(name) ? (int) index : -1;
    }

    /** The stream at a place in {@code [0, 1)}. */
    public int at(double place) {
        return Math.min(size - 1, portion(place));
    }

    /** {@code round(share * N)}. */
    public int portion(double share) {
        return Decimals.times(size, share);
    }

    /** The stream of this rank. Ranks wrap around, as {@code rank_shift} needs. */
    public int ofRank(long rank) {
        return (int) ((rank % size + 1) * stride % size);
    }

    public int rankOf(int stream) {
        return Math.floorMod(stream * strideInverse - 1, size);
    }

    public boolean isGiant(int stream) {
        return giants.containsKey(stream);
    }

    /** How many events the stream is preloaded with: none, if it is created during the run. */
    public int historyOf(int stream) {
        if (stream >= size) {
            return 0;
        }
        Integer giant = giants.get(stream);
        int events = giant != null ? giant : history.at(1 - (rankOf(stream) + 0.5) / size);
        return depth == 1 ? events : Math.max(1, Decimals.times(events, depth));
    }

    /** The hot entry with the highest append rate, the first on a tie, or else the busiest active stream. */
    public int hottestIn(Phase phase) {
        return phase.hot().stream()
                .reduce((best, next) -> next.appendRate() > best.appendRate() ? next : best)
                .map(hot -> at(hot.place()))
                .orElseGet(() -> ofRank(portion(phase.rankShift())));
    }
}
