package io.streamlift.node.replica;

import io.streamlift.node.loop.Turn;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.stream.StreamName;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * What has lately gone wrong with one shard's moves, so that the same attempt is not made again at once: which streams
 * should rest, and which nodes the registry should be asked to pass over. Only advice, and never stored.
 */
public final class MoveBackoff {
    private static final long MEMORY_MILLIS = 60_000;
    private static final long FIRST_REST_MILLIS = 500;
    private static final long MAX_REST_MILLIS = 8_000;

    /** Ending a stall takes about as long again, so the stream is then served for at least half of the time. */
    private static final int REST_PER_STALL = 3;

    /** With more streams in trouble than this, a pass over them is itself a rest. */
    private static final int MAX_STREAMS = 8192;

    /** Long enough for the move of a short stream, and short enough for a client to retry unnoticed. */
    private static final long MIN_SHELTER_MILLIS = 1_000;

    private static final String RETENTION_CHANGED = "its retention was changed";

    private record Setback(int count, int epoch, long atMillis, String reason, long shelterMillis, long stallMillis) {}

    private final Turn turn;
    private final LinkedHashMap<StreamName, Setback> streams = new LinkedHashMap<>();
    private final Map<Integer, Long> avoidedSinceMillis = new LinkedHashMap<>();

    MoveBackoff(Turn turn) {
        this.turn = turn;
    }

    /** Notes that the move of this epoch was given up. The first reason given for it stands. */
    public void note(StreamName stream, int planEpoch, String reason) {
        note(stream, planEpoch, reason, 0);
    }

    /** The same, for a move that has kept the stream's clients waiting for so long. */
    public void note(StreamName stream, int planEpoch, String reason, long stallMillis) {
        note(stream, planEpoch, reason, shelterMillis(stream), stallMillis);
    }

    /** Notes that a change of retention ends the move of this epoch. The next is sheltered for twice as long as this one ran. */
    public void noteRetentionChange(StreamName stream, int planEpoch, long ranMillis) {
        note(stream, planEpoch, RETENTION_CHANGED, Math.max(MIN_SHELTER_MILLIS, 2 * ranMillis), 0);
    }

    /** For how long the stream's next move is to go before changes of retention. */
    public long shelterMillis(StreamName stream) {
        Setback last = streams.get(stream);
        return last == null ? 0 : last.shelterMillis();
    }

    private void note(StreamName stream, int planEpoch, String reason, long shelterMillis, long stallMillis) {
        Setback last = streams.get(stream);
        if (last == null || last.epoch() < planEpoch) {
            streams.putLast(
                    stream,
                    new Setback(count(stream) + 1, planEpoch, turn.nowMillis(), reason, shelterMillis, stallMillis));
            if (streams.size() > MAX_STREAMS) {
                streams.pollFirstEntry();
            }
        }
    }

    public void forget(StreamName stream) {
        streams.remove(stream);
    }

    /** How many of the stream's moves in a row were given up. */
    public int count(StreamName stream) {
        Setback last = streams.get(stream);
        return last == null ? 0 : last.count();
    }

    /**
     * One setback may be chance, and costs no rest unless it held clients up. After that, each doubles it. A change of retention is no
     * fault that a rest would outlast.
     */
    public boolean isResting(StreamName stream) {
        Setback last = streams.get(stream);
        if (last == null || last.reason().equals(RETENTION_CHANGED)) {
            return false;
        }
        long doubledMillis =
                last.count() == 1 ? 0 : Math.min(MAX_REST_MILLIS, FIRST_REST_MILLIS << Math.min(last.count() - 2, 16));
        return turn.nowMillis() - last.atMillis() < Math.max(doubledMillis, REST_PER_STALL * last.stallMillis());
    }

    /** For an operator. Empty if there is nothing to tell. */
    public String describe(StreamName stream) {
        Setback last = streams.get(stream);
        if (last == null) {
            return "";
        }
        return (last.count() == 1
                        ? "its last move was given up: "
                        : "its last " + last.count() + " moves were given up: ")
                + last.reason();
    }

    public void avoid(NodeList nodes) {
        nodes.stream().forEach(node -> avoidedSinceMillis.put(node, turn.nowMillis()));
    }

    public boolean isAvoided(int node) {
        return avoidedSinceMillis.containsKey(node);
    }

    public NodeList avoided() {
        return NodeList.of(
                avoidedSinceMillis.keySet().stream().mapToInt(Integer::intValue).toArray());
    }

    public void tick() {
        long oldestMillis = turn.nowMillis() - MEMORY_MILLIS;
        avoidedSinceMillis.values().removeIf(sinceMillis -> sinceMillis < oldestMillis);
        while (!streams.isEmpty() && streams.firstEntry().getValue().atMillis() < oldestMillis) {
            streams.pollFirstEntry();
        }
    }
}
