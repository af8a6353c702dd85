package io.streamlift.client;

import static java.util.Objects.requireNonNull;

import io.streamlift.client.core.ClientCore;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Reads the events just before the starts of subscriptions, on one lane's thread. A crowd that opens at one place shares a read, since
 * that event may be large.
 */
final class StartLookups {
    private record Key(StreamName stream, long position, int recoveryEpoch, long user) {}

    private final Map<Key, List<Consumer<Response>>> waiting = new TreeMap<>(Comparator.comparing(Key::stream)
            .thenComparingLong(Key::position)
            .thenComparingInt(Key::recoveryEpoch)
            .thenComparingLong(Key::user));

    /** Answers {@code Failure}, or a {@code Page} that is empty if the event has been deleted. */
    void readBefore(
            ClientCore core,
            StreamName stream,
            long start,
            int recoveryEpoch,
            long user,
            long timeoutMillis,
            Consumer<Response> to) {
        Key key = new Key(stream, start - 1, recoveryEpoch, user);
        List<Consumer<Response>> askers = waiting.computeIfAbsent(key, absent -> new ArrayList<>(1));
        askers.add(to);
        if (askers.size() == 1) {
            core.setUser(user);
            core.read(
                    stream,
                    key.position,
                    1,
                    true,
                    1,
                    timeoutMillis,
                    answer -> requireNonNull(waiting.remove(key)).forEach(asker -> asker.accept(answer)));
            core.setUser(0);
        }
    }
}
