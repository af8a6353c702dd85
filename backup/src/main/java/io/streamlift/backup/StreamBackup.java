package io.streamlift.backup;

import static io.streamlift.client.BlockingClient.await;

import io.streamlift.backup.format.Extent;
import io.streamlift.backup.format.SavedStream;
import io.streamlift.backup.format.SegmentWriter;
import io.streamlift.backup.run.Pacer;
import io.streamlift.backup.run.Progress;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.client.Transfer;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.stream.StreamMetadata;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Brings what is saved of one stream up to date. One thread does that, while others ask for the entry so far. */
final class StreamBackup {
    private final StreamEntry listed;
    private final boolean hasMetadata;
    private final SavedStream earlier;
    private final List<Extent> extents = new ArrayList<>();
    private Retention retention;
    private long deletedBelow;
    private int recoveryEpoch;
    private volatile @Nullable StreamMetadata metadata;
    private String problem = "";

    StreamBackup(StreamEntry listed, boolean hasMetadata, @Nullable SavedStream earlier) {
        StreamRecord record = listed.record();
        this.listed = listed;
        this.hasMetadata = hasMetadata;
        this.earlier = earlier != null
                ? earlier
                : new SavedStream(
                        listed.stream(),
                        record.factor(),
                        record.retention(),
                        record.retention().firstPosition(),
                        record.recovery().epoch(),
                        List.of(),
                        null,
                        "");
        extents.addAll(this.earlier.extents());
        retention = this.earlier.retention();
        deletedBelow = record.retention().firstPosition();
        metadata = this.earlier.metadata();
        recoveryEpoch = this.earlier.recoveryEpoch();
        keep(record.retention().from(this.earlier.firstPosition()));
    }

    StreamEntry listed() {
        return listed;
    }

    synchronized SavedStream saved() {
        return new SavedStream(
                listed.stream(),
                listed.record().factor(),
                retention,
                deletedBelow,
                recoveryEpoch,
                List.copyOf(extents),
                retention.deleted() ? null : metadata,
                problem);
    }

    /** Throws {@link StreamliftException} if the stream cannot be read. */
    void update(StreamliftClient client, SegmentWriter segment, Pacer pacer, Progress progress) {
        Transfer stream = client.transfer(listed.stream());
        try {
            metadata = hasMetadata ? fetchMetadata(client, pacer) : null;
            boolean done = retention.deleted();
            while (!done) {
                long end = begin(pacer.stateOf(stream));
                boolean copied = nextPosition() < end;
                if (copied && !extents.isEmpty()) {
                    dropUnlessContinued(pacer.read(stream, nextPosition() - 1, nextPosition()));
                }
                while (nextPosition() < end) {
                    Response.Page page = pacer.read(stream, nextPosition(), end);
                    add(page, end, segment);
                    progress.copied(page.events());
                }
                // A forced recovery between two reads would have joined two histories.
                done = !copied
                        || extents.size() <= 1
                        || pacer.stateOf(stream).record().recovery().epoch() == recoveryEpoch;
            }
        } catch (StreamliftException e) {
            if (e.code() != ErrorCode.DELETED) {
                throw e;
            }
            keep(new Retention(nextPosition(), Retention.UNLIMITED, Retention.UNLIMITED, true));
        }
    }

    /** Goes back to the earlier entry, since what was read since may not continue it. Deletions that the listing shows still count. */
    synchronized void fail(String reason) {
        problem = reason;
        extents.clear();
        extents.addAll(earlier.extents());
        recoveryEpoch = earlier.recoveryEpoch();
        keep(listed.record().retention().from(earlier.firstPosition()));
    }

    private @Nullable StreamMetadata fetchMetadata(StreamliftClient client, Pacer pacer) {
        pacer.awaitTurn(0);
        return await(client.metadata(listed.stream().toString()).get())
                .map(set -> new StreamMetadata(set.position(), set.timeMillis(), set.event()))
                .orElse(null);
    }

    /** A cluster that was put back from copies of all its disks has other events at the same positions, and no recovery to show for it. */
    private synchronized void dropUnlessContinued(Response.Page lastSaved) {
        if (lastSaved.events().count() == 0
                || Extent.hashOf(lastSaved.events(), 0) != extents.getLast().lastEventHash()) {
            extents.clear();
        }
    }

    /** Returns the position to copy up to. */
    private synchronized long begin(Response.Retained state) {
        int epoch = state.record().recovery().epoch();
        if (epoch != recoveryEpoch
                || state.firstPosition() < retention.firstPosition()
                || state.nextPosition() < nextPosition()) {
            extents.clear();
            recoveryEpoch = epoch;
        }
        deletedBelow = state.record().retention().firstPosition();
        keep(state.record().retention().from(state.firstPosition()));
        return state.nextPosition();
    }

    private void add(Response.Page page, long end, SegmentWriter segment) {
        long from = page.events().count() == 0 ? end : page.firstPosition();
        if (from > nextPosition()) {
            // The events between have been deleted or have expired meanwhile, and so have all before them.
            keep(retention.from(from));
        }
        if (page.events().count() > 0) {
            Extent extent = segment.write(from, page.events());
            synchronized (this) {
                extents.add(extent);
            }
        }
    }

    private synchronized void keep(Retention kept) {
        retention = kept;
        extents.removeIf(extent -> kept.deleted() || extent.endPosition() <= kept.firstPosition());
    }

    private long nextPosition() {
        return extents.isEmpty() ? retention.firstPosition() : extents.getLast().endPosition();
    }
}
