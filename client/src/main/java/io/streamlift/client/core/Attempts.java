package io.streamlift.client.core;

import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.StreamName;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The attempts that one connection has carried and that have had no answer, by their ids. */
final class Attempts {
    /** An attempt's patience allows this for the way to the node. */
    private static final long TRAVEL_MILLIS = 1_000;

    private final Map<Long, Call> sent = new LinkedHashMap<>();

    /** The appends that look elsewhere while this connection still holds an attempt, by the ids of those attempts. */
    private final Map<Long, Call> abandoned = new LinkedHashMap<>();

    /** The same, the other way round. A call may have left an attempt on each of several links. */
    private final Map<Call, Long> abandonedIds = new HashMap<>();

    private long lastId;

    /** The highest id that has had an answer. Requests leave in the order of their ids, so the node has read up to it. */
    private long answeredId;

    /** Whether the node has shown, since the last tick, that it has read further. */
    private boolean reading;

    long nextId() {
        return ++lastId;
    }

    boolean isEmpty() {
        return sent.isEmpty();
    }

    /** Returns the id of the new attempt. */
    long begin(Call call) {
        sent.put(nextId(), call);
        return lastId;
    }

    /** Takes up the call's abandoned attempt, if there is one. That will be answered, and a second would double a slow node's work. */
    boolean resume(Call call) {
        Long earlier = abandoned.isEmpty() ? null : abandonedIds.remove(call);
        if (earlier != null) {
            abandoned.remove(earlier);
            sent.put(earlier, call);
        }
        return earlier != null;
    }

    @Nullable
    Call get(Long id) {
        return sent.get(id);
    }

    @Nullable
    Call remove(Long id) {
        return sent.remove(id);
    }

    /** The streams of the appends that were sent before that time. */
    Stream<StreamName> streamsWaitingSince(long millis) {
        return sent.values().stream()
                .takeWhile(call -> call.sentMillis < millis)
                .flatMap(call -> call instanceof AppendCall append ? Stream.of(append.stream) : Stream.empty())
                .distinct();
    }

    /** Takes out the matching calls, whose attempts may yet take effect. */
    List<Call> withdraw(Predicate<Call> test) {
        List<Call> calls = Dispatcher.removeAll(sent.values(), test);
        for (Call call : calls) {
            call.inDoubt = true;
            // A tail unsubscribes, so no answer will free its room.
            if (call instanceof Tail && call.sentFrom != null) {
                call.sentFrom.answered(call, false);
            }
        }
        return calls;
    }

    /** The node has answered something with that id. */
    void heardOf(long id) {
        reading |= id > answeredId;
        answeredId = Math.max(answeredId, id);
    }

    /** The node has read more, though perhaps no whole request. */
    void noteReading() {
        reading = true;
    }

    /** Takes the answer to an attempt that was given up. The one that replaced it will be answered too, but can say no better. */
    void answeredLate(Response response) {
        Call append = abandoned.remove(response.id());
        if (append != null) {
            abandonedIds.remove(append);
            if (response instanceof Response.Appended) {
                append.finish(response);
            }
        }
    }

    /** Has late acknowledgements count for the matching appends, which are about to be withdrawn. */
    void abandonAll(Predicate<Call> test) {
        sent.forEach((id, call) -> {
            if (test.test(call)) {
                abandon(id, call);
            }
        });
    }

    /** The connection has gone, so no late answer will come. */
    void forgetAbandoned() {
        abandoned.clear();
        abandonedIds.clear();
    }

    /**
     * Withdraws the attempts that have waited long enough. One pass at each tick stands in for a timer for each.
     *
     * @param inLongMessage whether bytes have passed since the last tick with no answer complete. Any answer may be in that message, or behind it
     */
    List<Call> expire(long nowMillis, boolean inLongMessage) {
        boolean moving = reading;
        reading = false;
        if (sent.isEmpty() && abandoned.isEmpty()) {
            return List.of();
        }
        abandoned.values().removeIf(Call::isDone);
        abandonedIds.keySet().removeIf(Call::isDone);
        allowForTravel(nowMillis, moving, inLongMessage);
        return withdraw(call -> hasWaitedEnough(call, nowMillis));
    }

    /** On a slow link an attempt is on its way for long. A second one would only queue up behind it. */
    private void allowForTravel(long nowMillis, boolean moving, boolean inLongMessage) {
        sent.forEach((id, call) -> {
            if (inLongMessage || (id > answeredId && moving)) {
                call.sentMillis = Math.max(call.sentMillis, nowMillis - TRAVEL_MILLIS);
            }
            if (id > answeredId && hasWaitedEnough(call, nowMillis)) {
                abandon(id, call);
            }
        });
    }

    private void abandon(long id, Call call) {
        if (call instanceof AppendCall) {
            abandoned.put(id, call);
            abandonedIds.put(call, id);
        }
    }

    private static boolean hasWaitedEnough(Call call, long nowMillis) {
        return nowMillis >= Math.min(call.deadlineMillis, call.sentMillis + call.patienceMillis());
    }
}
