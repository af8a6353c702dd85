package io.streamlift.workload.measure;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Map;
import java.util.function.IntPredicate;

/** A phase or a wave while it is being measured. Times are nanoseconds from the start of the first phase. */
public final class Window {
    private final long start;
    private final IntPredicate insideWave;
    private final Tally tally = Tally.none();
    private final Reservoir hotAppends = new Reservoir();
    private final Reservoir otherAppends = new Reservoir();
    private final int[] hotStreams;
    private final Operations[] hot;
    private volatile long end = Long.MAX_VALUE;

    /** Takes the names of the hot streams by index. */
    public Window(long start, IntPredicate insideWave, Map<Integer, String> hotNames) {
        this.start = start;
        this.insideWave = insideWave;
        this.hotStreams = hotNames.keySet().stream().mapToInt(i -> i).sorted().toArray();
        this.hot = new Operations[hotStreams.length];
        for (int i = 0; i < hot.length; i++) {
            hot[i] = Operations.none();
            tally.hot().put(requireNonNull(hotNames.get(hotStreams[i])), hot[i]);
        }
    }

    public long start() {
        return start;
    }

    public long end() {
        return end;
    }

    public void endAt(long time) {
        end = time;
    }

    /** To be read only once the recorder is closed. */
    public Tally tally() {
        return tally;
    }

    /** Of the hot streams, or of the others. */
    public Reservoir appendsInsideWave(boolean hotStreams) {
        return hotStreams ? hotAppends : otherAppends;
    }

    void record(Sample sample, int stream, long scheduledAt, long finishedAt, long latency) {
        if (latency != Latencies.FAILED && covers(finishedAt)) {
            tally.answered().count(sample);
        }
        if (!covers(scheduledAt)) {
            return;
        }
        tally.offered().count(sample);
        tally.all().record(sample, latency);
        if (sample == Sample.APPEND && latency == Latencies.FAILED) {
            tally.refusals().record(Math.max(0, finishedAt - scheduledAt));
        }
        int index = Arrays.binarySearch(hotStreams, stream);
        boolean inside = insideWave.test(stream);
        if (inside && sample == Sample.APPEND && latency != Latencies.FAILED) {
            appendsInsideWave(index >= 0).add(stream);
        }
        (inside ? tally.insideWave() : tally.outsideWave()).record(sample, latency);
        if (index >= 0) {
            hot[index].record(sample, latency);
        }
    }

    void recordExposure(
            Sample sample, long scheduledAt, long latency, boolean faulted, boolean factor3, boolean factor3Faulted) {
        if (covers(scheduledAt)) {
            (faulted ? tally.faulted() : tally.unfaulted()).record(sample, latency);
            if (factor3) {
                tally.factor3().record(sample, latency);
            }
            if (factor3Faulted) {
                tally.factor3Faulted().record(sample, latency);
            }
        }
    }

    private boolean covers(long time) {
        return time >= start && time < end;
    }
}
