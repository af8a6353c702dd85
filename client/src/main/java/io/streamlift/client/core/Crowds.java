package io.streamlift.client.core;

import io.streamlift.protocol.stream.StreamName;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * Keeps one hot stream, or one caller of a node's gateway, from holding up the other new calls for a node. When the queue backs up and
 * much of it is theirs, their calls move to a second queue, with room of its own. They then wait, and are refused, only behind each other.
 * A queue that does not back up costs nothing here. See journal/refusing-in-time.md.
 */
final class Crowds {
    /** How many of the oldest calls are looked at. */
    private static final int SAMPLE = 256;

    private static final int LEAST_CROWD = 16;

    /** A crowd is at least one in this many of the waiting calls. */
    private static final int STREAM_SHARE = 8;

    private static final int USER_SHARE = 2;
    private static final int MOST_STREAMS = 64;

    final Shedding usual;
    final Shedding apart;
    private final Set<StreamName> streams = new HashSet<>();

    /** A node has no more than it has tokens. */
    private final Set<Long> users = new HashSet<>();

    Crowds(SendQueue usual, SendQueue apart) {
        this.usual = new Shedding(usual);
        this.apart = new Shedding(apart);
    }

    Shedding sheddingOf(Call call) {
        return (streams.isEmpty() && users.isEmpty()) || !isApart(call) ? usual : apart;
    }

    void observe(long nowMillis) {
        usual.observe(nowMillis);
        apart.observe(nowMillis);
    }

    /** Must be called regularly. All of a stream's waiting calls move together, and none comes back while any is apart, so they keep their order. */
    void sort(long nowMillis) {
        if (apart.calls.waiting.isEmpty() && !apart.isOverloaded(nowMillis)) {
            streams.clear();
            users.clear();
        }
        if (!usual.isBackedUp(nowMillis)) {
            return;
        }
        List<StreamCall> oldest = usual.calls.waiting.stream()
                .limit(SAMPLE)
                .filter(StreamCall.class::isInstance)
                .map(StreamCall.class::cast)
                .toList();
        boolean found =
                streams.size() < MOST_STREAMS && streams.addAll(crowdsIn(oldest, call -> call.stream, STREAM_SHARE));
        if (!found) {
            found = users.addAll(crowdsIn(oldest, call -> call.user, USER_SHARE).stream()
                    .filter(user -> user != Call.NO_USER)
                    .toList());
        }
        if (found) {
            apart.calls.waiting.addAll(Dispatcher.removeAll(usual.calls.waiting, this::isApart));
            usual.observe(nowMillis);
        }
    }

    private boolean isApart(Call call) {
        return call instanceof StreamCall about && (streams.contains(about.stream) || users.contains(call.user));
    }

    private static <K> List<K> crowdsIn(List<StreamCall> calls, Function<StreamCall, K> key, int share) {
        Map<K, Integer> counts = new LinkedHashMap<>();
        calls.forEach(call -> counts.merge(key.apply(call), 1, Integer::sum));
        counts.values().removeIf(count -> count < LEAST_CROWD || count * share < calls.size());
        return List.copyOf(counts.keySet());
    }
}
