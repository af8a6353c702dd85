package io.streamlift.node.log;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.Bytes;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.storage.Chunk;
import io.streamlift.storage.Seal;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Seals a row by copying its encoded state, with the new events and numbers put in. The result is, byte for byte, that of
 * {@link ReplicaState#read}, {@link ReplicaState#grow} and {@link ReplicaState#seal}, which copy each event five times. It
 * takes only the usual case, and leaves any other to them. One loop uses one splicer.
 */
public final class StateSplicer {
    private final WireWriter out = new WireWriter();

    /** All the log's events that are in no chunk. */
    private final WireWriter events = new WireWriter();

    private final long longBytes;

    /** It leaves a stream of {@code longBytes} or more to its caller too, which keeps a list of those. */
    public StateSplicer(long longBytes) {
        this.longBytes = Math.min(longBytes, TimeIndex.EAGER_FROM_BYTES);
    }

    /**
     * Null if the case is not the usual one.
     *
     * @param in the state, within {@code bytes}, of a replica that was {@linkplain ReplicaState#groupAtRest at rest} in the group
     */
    public @Nullable Seal seal(StreamName stream, Group group, byte[] bytes, WireReader in, Growth growth) {
        Ballot ballot = group.ballot();
        int start = in.position();
        in.skip(group.encodedBytes());
        long end = Point.read(in, ballot).position() + growth.events().count();
        in.varlong();
        int afterVersion = in.position();
        NodeList.read(in);
        in.varint();
        boolean promiseIsOwn = in.bool();
        int beforeInSync = in.position();
        in.bool();
        long historyBytes = in.varlong();
        long stagedEnd = in.varlong();
        int proposedBoot = in.varint();

        Point sealed = Point.read(in, ballot);
        int firstRunBytes = gatherEvents(bytes, in, sealed.ballot(), ballot);
        if (firstRunBytes < 0) {
            return null;
        }
        Point.read(in, ballot);
        long sealedTimeMillis = in.varlong();
        int rest = in.position();
        int restBytes = in.remaining();
        long floor = in.varlong();
        int eventBytes = events.size() + growth.events().sizeBytes();
        if (stagedEnd != 0
                || floor > sealed.position()
                || !growth.marks().isEmpty()
                || growth.committed() == Growth.NOT_COMMITTED
                || eventBytes > Run.MERGED_BYTES
                || historyBytes + eventBytes >= longBytes) {
            return null;
        }
        events.raw(growth.events().bytes(), 0, growth.events().sizeBytes());

        Point committed = new Point(ballot, growth.committed());
        int committedBytes = EventBlock.sizeOfFirst(events.array(), committed.position() - sealed.position());
        List<Chunk> chunks = List.of();
        int chunkBytes = committedBytes < StreamLog.INLINE_BYTES ? 0 : committedBytes;
        if (chunkBytes > 0) {
            EventBlock chunk = EventBlock.decode(Arrays.copyOf(events.array(), chunkBytes));
            chunks = List.of(new Run(ballot, sealed.position(), chunk).toChunk());
            sealedTimeMillis = Math.max(sealedTimeMillis, chunk.latestTimeMillis());
            sealed = committed;
        }

        out.clear();
        out.raw(bytes, start, group.encodedBytes());
        new Point(ballot, end).write(out, ballot);
        out.varint(growth.version());
        out.raw(bytes, afterVersion, beforeInSync - afterVersion);
        out.bool(growth.inSync());
        out.varint(historyBytes + chunkBytes);
        out.varint(stagedEnd);
        out.varint(proposedBoot);
        sealed.write(out, ballot);
        writeRuns(sealed.ballot(), ballot, chunkBytes, firstRunBytes);
        committed.write(out, ballot);
        out.varint(sealedTimeMillis);
        out.raw(bytes, rest, restBytes);
        if (growth.announced() != Growth.NOT_ANNOUNCED) {
            Bytes.putLong(out.array(), out.size() - Long.BYTES, growth.announced());
        }
        boolean unsettled = ReplicaState.mayHaveLaggingMembers(group.record(), promiseIsOwn, growth.inSync());
        boolean owesNotice = growth.announced() != Growth.NOT_ANNOUNCED && growth.announced() < end;
        return new Seal(stream, out.toByteArray(), Seal.KEEP_ALL, 0, chunks, unsettled || owesNotice);
    }

    /** Reads the runs of a {@link LogSlice}, and gives the size of the first, or -1 if any has another ballot. */
    private int gatherEvents(byte[] bytes, WireReader in, Ballot before, Ballot ballot) {
        events.clear();
        int runs = in.varint();
        int firstRunBytes = 0;
        if (runs > 0) {
            in.varlong();
        }
        for (int run = 0; run < runs; run++) {
            if (!Ballot.read(in, run == 0 ? before : ballot).equals(ballot)) {
                return -1;
            }
            int size = in.varint();
            events.raw(bytes, in.position(), size);
            in.skip(size);
            firstRunBytes = run == 0 ? size : firstRunBytes;
        }
        return firstRunBytes;
    }

    /** Writes the events from an offset on as one run. Only a run that begins the ballot stays apart. */
    private void writeRuns(Ballot before, Ballot ballot, int from, int firstRunBytes) {
        boolean begins = !before.equals(ballot);
        int others = begins ? firstRunBytes : from;
        int runs = (begins ? 1 : 0) + (others < events.size() ? 1 : 0);
        out.varint(runs);
        if (runs > 0) {
            out.varint(0);
        }
        if (begins) {
            writeRun(before, ballot, 0, others);
        }
        if (others < events.size()) {
            writeRun(ballot, ballot, others, events.size());
        }
    }

    private void writeRun(Ballot before, Ballot ballot, int from, int to) {
        ballot.write(out, before);
        out.varint(to - from);
        out.raw(events.array(), from, to - from);
    }
}
