package io.streamlift.faults.load;

import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Entry.Seen;
import io.streamlift.faults.history.Recorder;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Records one subscription. Its methods are synchronized so that nothing is recorded after the run closes it. */
final class Tail {
    private static final AtomicLong IDS = new AtomicLong();

    private final long id = IDS.incrementAndGet();
    private final Recorder recorder;
    private final Stream stream;
    private final String via;
    private final long asked;
    private final long start;
    private volatile Runnable unsubscribe = () -> {};
    private long next = Entry.NOWHERE;
    private long confirmed = Entry.NOWHERE;
    private boolean closed;
    private boolean failed;

    private Tail(Recorder recorder, Stream stream, String via, long asked) {
        this.recorder = recorder;
        this.stream = stream;
        this.via = via;
        this.asked = asked;
        this.start = recorder.now();
    }

    static Tail open(Recorder recorder, Api api, Stream stream, long from) {
        Tail tail = new Tail(recorder, stream, api.name(), from);
        tail.unsubscribe = api.subscribe(stream.name(), from, tail);
        return tail;
    }

    Stream stream() {
        return stream;
    }

    synchronized void opened(long from) {
        if (!closed) {
            next = from;
            recorder.add(new Entry.TailOpened(stream.name(), id, via, start, recorder.now(), asked, from));
        }
    }

    /** It is open at the stream's end, but only its first event will say where that was. */
    synchronized void openedSomewhere() {
        confirmed = recorder.now();
    }

    synchronized void delivered(List<Seen> seen) {
        if (!closed) {
            if (isAdrift()) {
                recorder.add(new Entry.TailOpened(
                        stream.name(),
                        id,
                        via,
                        start,
                        confirmed,
                        asked,
                        seen.getFirst().at()));
            }
            next = seen.getLast().at() + 1;
            recorder.add(new Entry.Delivery(stream.name(), id, recorder.now(), seen));
        }
    }

    synchronized void failed(String error) {
        if (!hasEnded()) {
            failed = true;
            recorder.add(new Entry.TailEnded(stream.name(), id, recorder.now(), Entry.NOWHERE, error));
        }
    }

    synchronized boolean isOpening() {
        return !hasEnded() && next == Entry.NOWHERE;
    }

    synchronized boolean hasEnded() {
        return closed || failed;
    }

    synchronized boolean owesNothingBelow(long target) {
        return hasEnded() || next >= target || isAdrift();
    }

    /** The record will show whether it had reached the target. */
    void close(long target) {
        synchronized (this) {
            if (!hasEnded()) {
                recorder.add(new Entry.TailEnded(
                        stream.name(), id, recorder.now(), target, isAdrift() ? "closed before its first event" : ""));
            }
            closed = true;
        }
        unsubscribe.run();
    }

    private boolean isAdrift() {
        return confirmed != Entry.NOWHERE && next == Entry.NOWHERE;
    }
}
