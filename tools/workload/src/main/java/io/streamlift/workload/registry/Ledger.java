package io.streamlift.workload.registry;

import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.StreamName;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Recorder;

/** What the registry has confirmed of each stream, which later answers must agree with. Any thread may use it. */
final class Ledger {
    static final int CREATED = 1;
    static final int PLANNED = 2;
    static final int PROMOTED = 3;
    static final int FACTOR = 3;

    private static final String PREFIX = "channel-";

    /** Keeps the names of one length, so that they sort by number. */
    private static final long BASE = 1_000_000_000L;

    private static final int MAX_COMPLAINTS = 10;
    private static final VarHandle EPOCH = MethodHandles.arrayElementVarHandle(byte[].class);

    final LongAdder changes = new LongAdder();
    final LongAdder promotions = new LongAdder();
    final LongAdder lookups = new LongAdder();

    /** The changes in requests that were refused, or not answered in time. */
    final LongAdder refusedChanges = new LongAdder();

    /** The bytes of views that heartbeats brought, and the changes of state that were in those. */
    final LongAdder viewBytes = new LongAdder();

    final LongAdder viewChanges = new LongAdder();

    /** Not while the nodes join, since that would take the pretend nodes longer than it takes the registry. */
    volatile boolean countsViews;

    /** Each node's present boot, by its id. */
    final Map<Integer, Integer> boots = new ConcurrentHashMap<>();

    /** The waves whose plans may be refused, since they are being paused or cancelled. */
    final Set<Long> stoppedWaves = ConcurrentHashMap.newKeySet();

    final Recorder heartbeatMicros = new Recorder(2);
    final Recorder lookupMicros = new Recorder(2);
    final Recorder freshLookupMicros = new Recorder(2);

    private final byte[] epochs;
    private final AtomicLong wrong = new AtomicLong();
    private final Queue<String> complaints = new ConcurrentLinkedQueue<>();

    Ledger(int records) {
        epochs = new byte[records];
    }

    int records() {
        return epochs.length;
    }

    static StreamName name(int index) {
        return StreamName.of(PREFIX + (BASE + index));
    }

    static int indexOf(StreamName stream) {
        return (int) (Long.parseLong(stream.toString().substring(PREFIX.length())) - BASE);
    }

    int epochOf(int index) {
        return (byte) EPOCH.getVolatile(epochs, index);
    }

    /** Only the stream's home changes it, one step at a time. */
    void confirm(StreamName stream, int home, StreamRecord record, int epoch) {
        expect(stream, home, record, epoch, epoch);
        EPOCH.setVolatile(epochs, indexOf(stream), (byte) epoch);
        changes.increment();
        if (epoch == PROMOTED) {
            promotions.increment();
        }
    }

    /** A record may be ahead of what was confirmed, since an answer can be lost, but its shape follows from its epoch. */
    void expect(StreamName stream, int home, StreamRecord record, int leastEpoch, int mostEpoch) {
        int epoch = record.epoch();
        boolean right = epoch >= leastEpoch
                && epoch <= mostEpoch
                && record.exists()
                && record.quorum().get(0) == home
                && record.quorum().size() == (epoch == PROMOTED ? FACTOR : 1)
                && record.next().size() == (epoch == PLANNED ? FACTOR : 0);
        if (!right) {
            complain(stream + " of node " + home + " should be at epoch " + leastEpoch + " to " + mostEpoch
                    + ", but is " + record);
        }
    }

    void complain(String sentence) {
        if (wrong.incrementAndGet() <= MAX_COMPLAINTS) {
            complaints.add(sentence);
        }
    }

    long wrong() {
        return wrong.get();
    }

    List<String> complaints() {
        return List.copyOf(complaints);
    }
}
