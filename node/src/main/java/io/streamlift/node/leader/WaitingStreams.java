package io.streamlift.node.leader;

import static java.util.Objects.requireNonNull;

import io.streamlift.node.call.Call;
import io.streamlift.node.call.Caller;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Predicate;

/**
 * Streams that wait for their elections, each with its calls in order. The connections that first asked for them take turns.
 * Each client sends its oldest calls first, so one that notices a failure late does not wait for the others' newest.
 */
final class WaitingStreams {
    private final SequencedMap<Caller, SequencedMap<StreamName, List<Call>>> byCaller = new LinkedHashMap<>();
    private final Map<StreamName, Caller> askedBy = new HashMap<>();

    boolean isEmpty() {
        return askedBy.isEmpty();
    }

    boolean contains(StreamName stream) {
        return askedBy.containsKey(stream);
    }

    void add(Call call) {
        StreamName stream = call.request().stream();
        Caller first = askedBy.computeIfAbsent(stream, _ -> call.caller());
        byCaller.computeIfAbsent(first, _ -> new LinkedHashMap<>())
                .computeIfAbsent(stream, _ -> new ArrayList<>(1))
                .add(call);
    }

    /** Takes out the calls of the stream whose turn it is. */
    List<Call> removeNext() {
        var turn = byCaller.firstEntry();
        byCaller.putLast(turn.getKey(), turn.getValue());
        return remove(turn.getValue().firstEntry().getKey());
    }

    List<Call> remove(StreamName stream) {
        Caller first = askedBy.remove(stream);
        SequencedMap<StreamName, List<Call>> streams = first == null ? null : byCaller.get(first);
        if (streams == null) {
            return List.of();
        }
        if (streams.size() == 1) {
            byCaller.remove(first);
        }
        return requireNonNull(streams.remove(stream));
    }

    void removeIf(Predicate<Call> test) {
        for (SequencedMap<StreamName, List<Call>> streams : byCaller.values()) {
            streams.entrySet()
                    .removeIf(each -> each.getValue().removeIf(test)
                            && each.getValue().isEmpty()
                            && askedBy.remove(each.getKey()) != null);
        }
        byCaller.values().removeIf(Map::isEmpty);
    }

    void clear() {
        byCaller.clear();
        askedBy.clear();
    }
}
