package io.streamlift.node.outbox;

import io.streamlift.node.log.StreamRun;
import io.streamlift.protocol.wire.WireWriter;
import java.util.ArrayDeque;

/** The events at factor 1 that one shard has journalled and not yet flushed. Every statement to its witnesses carries them all. */
final class CarriedEvents {
    /**
     * They are sent again in each turn until they are flushed, and every witness writes them. A loop that has more than this in flight is
     * short of throughput and not of time, so the rest take two rounds.
     */
    static final int MAX_BYTES = 32 << 10;

    private record Batch(long number, WireWriter runs) {}

    private final JournalWriter journal;
    private final ArrayDeque<Batch> batches = new ArrayDeque<>();
    private int sizeBytes;
    private long serial;
    private long lastBatch = -1;

    CarriedEvents(JournalWriter journal) {
        this.journal = journal;
    }

    /** Takes events that are in the journal's open batch, and says whether there was room. */
    boolean add(StreamRun run) {
        dropFlushed();
        if (sizeBytes + run.run().events().sizeBytes() > MAX_BYTES) {
            return false;
        }
        lastBatch = journal.openBatch();
        if (batches.isEmpty() || batches.getLast().number() != lastBatch) {
            batches.add(new Batch(lastBatch, new WireWriter(1 << 10)));
        }
        WireWriter out = batches.getLast().runs();
        int before = out.size();
        run.write(out);
        sizeBytes += out.size() - before;
        serial++;
        return true;
    }

    /** How many runs have been added. */
    long serial() {
        return serial;
    }

    /** All that {@link JournalWriter#durablePosition} does not cover just now. */
    byte[] unflushed() {
        dropFlushed();
        byte[] bytes = new byte[sizeBytes];
        int at = 0;
        for (Batch batch : batches) {
            System.arraycopy(batch.runs().array(), 0, bytes, at, batch.runs().size());
            at += batch.runs().size();
        }
        return bytes;
    }

    /** Runs the task once all that has been added so far is durable. */
    void afterFlushed(Runnable task) {
        journal.afterDurable(lastBatch, task);
    }

    private void dropFlushed() {
        while (!batches.isEmpty() && journal.isDurable(batches.element().number())) {
            sizeBytes -= batches.remove().runs().size();
        }
    }
}
