package io.streamlift.registry.table;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.LastExclusion;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A stream's record as stored, with what decides which of several waves it obeys.
 *
 * @param born how many waves had ended when the stream was created; none of those has a say over it
 * @param changed how many had ended when its record last changed; none of those selects it by the nodes that it has now
 * @param wave the wave that it obeyed at its last change, or 0; no earlier one has a say over it
 * @param overruled the active waves that had selected it by a node before that one took it over. They go on counting it wherever it moves
 * @param chosen if two members share a zone because a wave was told to move it onto them, the number of that wave's list of nodes; or 0
 * @param mover the wave that began the move that is under way, or 0
 * @param leftOn the nodes that the record has left out, and that had not dropped their copies when it last changed
 * @param owedFactor the factor that the stream was given, if a recovery, an exclusion or a lack of nodes has left it with less; or 0. Repair grows it
 * @param rollout the rollout of a default for retention during which its limits were last set, and which leaves it alone from then on; or 0
 * @param recordedExclusion see {@link #lastExclusion}. It is null until the fifth cluster version has had a reason to record one
 * @param isBeingRestored whether a restore has said that it has begun on the stream, and not that it has ended
 */
public record Row(
        StreamRecord record,
        long born,
        long changed,
        long wave,
        List<Long> overruled,
        long chosen,
        long mover,
        NodeList leftOn,
        int owedFactor,
        long rollout,
        @Nullable LastExclusion recordedExclusion,
        boolean isBeingRestored) {
    /** Stands where the epoch would, which is never 0 in a stored row, if {@link #owedFactor} follows. */
    private static final int HAS_OWED_FACTOR = 0;

    /** Shares a byte with {@link #owedFactor}, if {@link #rollout} follows. */
    private static final int HAS_ROLLOUT = 0x80;

    /** The same, if {@link #recordedExclusion} follows. */
    private static final int HAS_EXCLUSION = 0x40;

    /** The same, if {@link #isBeingRestored}. */
    private static final int BEING_RESTORED = 0x20;

    /**
     * As {@link #rollout}: a rollout has changed the limits, and perhaps only the proposer knows. They are owed again, since a leader
     * proposes a change only once a majority has the record.
     */
    public static final long UNCONFIRMED_ROLLOUT = Long.MAX_VALUE;

    public static final Row NONE = new Row(StreamRecord.NONE, 0, 0);

    public Row(StreamRecord record, long born, long wave) {
        this(record, born, born, wave, List.of(), 0, 0, NodeList.EMPTY, 0, 0, null, false);
    }

    public Row withChosen(long number) {
        return new Row(
                record,
                born,
                changed,
                wave,
                overruled,
                number,
                mover,
                leftOn,
                owedFactor,
                rollout,
                recordedExclusion,
                isBeingRestored);
    }

    public Row withRollout(long number) {
        return new Row(
                record,
                born,
                changed,
                wave,
                overruled,
                chosen,
                mover,
                leftOn,
                owedFactor,
                number,
                recordedExclusion,
                isBeingRestored);
    }

    public Row withOwedFactor(int factor) {
        return new Row(
                record,
                born,
                changed,
                wave,
                overruled,
                chosen,
                mover,
                leftOn,
                factor > record.factor() ? factor : 0,
                rollout,
                recordedExclusion,
                isBeingRestored);
    }

    /** Needs the fifth cluster version. */
    public Row withBeingRestored(boolean isSo) {
        return new Row(
                record,
                born,
                changed,
                wave,
                overruled,
                chosen,
                mover,
                leftOn,
                owedFactor,
                rollout,
                recordedExclusion,
                isSo);
    }

    public LastExclusion lastExclusion() {
        return recordedExclusion != null ? recordedExclusion : LastExclusion.assumed(record, owedFactor);
    }

    /** Needs the fifth cluster version. */
    public Row withLastExclusion(LastExclusion exclusion) {
        boolean isImplied = owedFactor == 0 && exclusion.equals(LastExclusion.NONE);
        return new Row(
                record,
                born,
                changed,
                wave,
                overruled,
                chosen,
                mover,
                leftOn,
                owedFactor,
                rollout,
                isImplied ? null : exclusion,
                isBeingRestored);
    }

    static Row decode(byte[] bytes) {
        return read(new WireReader(bytes));
    }

    static Row read(WireReader in) {
        int epoch = in.varint();
        int head = 0;
        long rollout = 0;
        LastExclusion exclusion = null;
        if (epoch == HAS_OWED_FACTOR) {
            head = in.u8();
            rollout = (head & HAS_ROLLOUT) == 0 ? 0 : in.varlong();
            exclusion = (head & HAS_EXCLUSION) == 0 ? null : LastExclusion.read(in);
            epoch = in.varint();
        }
        return new Row(
                StreamRecord.readAfterEpoch(epoch, in),
                in.varlong(),
                in.varlong(),
                in.varlong(),
                in.list(WireReader::varlong),
                in.varlong(),
                in.varlong(),
                NodeList.read(in),
                head & ~(HAS_ROLLOUT | HAS_EXCLUSION | BEING_RESTORED),
                rollout,
                exclusion,
                (head & BEING_RESTORED) != 0);
    }

    byte[] encode() {
        WireWriter out = new WireWriter(48);
        write(out);
        return out.toByteArray();
    }

    void write(WireWriter out) {
        int head = owedFactor
                | (rollout == 0 ? 0 : HAS_ROLLOUT)
                | (recordedExclusion == null ? 0 : HAS_EXCLUSION)
                | (isBeingRestored ? BEING_RESTORED : 0);
        if (head != 0) {
            out.varint(HAS_OWED_FACTOR);
            out.u8(head);
        }
        if (rollout != 0) {
            out.varint(rollout);
        }
        if (recordedExclusion != null) {
            recordedExclusion.write(out);
        }
        record.write(out);
        out.varint(born);
        out.varint(changed);
        out.varint(wave);
        out.list(overruled, (id, to) -> to.varint(id));
        out.varint(chosen);
        out.varint(mover);
        leftOn.write(out);
    }
}
