package io.streamlift.protocol.registry;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.Rank;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.stream.StreamMetadata;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;

/** One compare-and-set on a stream's record. Those that name an epoch apply only to it, and raise it by one. */
public sealed interface RecordChange {
    StreamName stream();

    /** A {@link Retain}, alone or with something more. */
    sealed interface OfRetention extends RecordChange {
        Retain retain();

        @Override
        default StreamName stream() {
            return retain().stream();
        }
    }

    /** An upper bound on its encoded size, in KiB. Batches are limited by the sum. */
    default int weight() {
        return 1;
    }

    /**
     * Creates the stream if it does not exist, at the default factor and with the default limits of its prefix, with the sender first in its quorum. If the sender
     * is draining, it is as if the slot's home had created it first. If the cluster has fewer nodes than the factor,
     * or is a mirror's standby, nothing is created.
     */
    record Create(StreamName stream) implements RecordChange {}

    /** As {@link Create}, but it creates nothing under a prefix that is being restored. Needs the fifth cluster version. */
    record CreateForSubscriber(StreamName stream) implements RecordChange {}

    /**
     * Sets {@code next} on a settled record. Refused if it names a retired node, or changes the factor against the
     * stream's latest wave.
     *
     * @param wave the wave that it is for, or 0 for none; it is refused unless that wave is running and wants the stream moved
     */
    record Plan(StreamName stream, int epoch, NodeList next, long wave) implements RecordChange {
        public Plan(StreamName stream, int epoch, NodeList next) {
            this(stream, epoch, next, 0);
        }
    }

    /**
     * Makes {@code next} the quorum, and witnesses the disks relied on. Refused if any of them is retired or has booted
     * again, if a member of {@code next} is not among them, or if no majority of {@code next} is up.
     */
    record Promote(StreamName stream, int epoch, List<DiskWatermark> reliedOn) implements RecordChange {}

    /** Clears {@code next} and keeps the quorum. */
    record Abort(StreamName stream, int epoch) implements RecordChange {}

    /**
     * Replaces the retention, and clears {@code next} as an abort does. Refused if that would bring events back, or if the
     * stream has been deleted for good. Every other change keeps the retention.
     */
    record Retain(StreamName stream, int epoch, Retention retention) implements OfRetention {
        @Override
        public Retain retain() {
            return this;
        }
    }

    /** Makes that change as {@link SetLimits} does and replaces the stream's metadata, or does neither. */
    record SetMetadata(Retain retain, StreamMetadata metadata) implements OfRetention {

        @Override
        public int weight() {
            return 2 + (StreamMetadata.sizeOf(metadata.event()) >> 10);
        }
    }

    /** Makes that change. Even if the limits stay the same, a {@link RetentionRollout} that is under way leaves them alone from then on. */
    record SetLimits(Retain retain) implements OfRetention {}

    /** Makes that change only if a {@link RetentionRollout} still owes the stream those very limits. */
    record ApplyDefault(Retain retain) implements OfRetention {}

    /**
     * Leaves only these members in the quorum of a settled record, and witnesses their disks. Repair then owes the stream its factor.
     * Refused if they are no majority, or if one has booted again. A lone owner
     * aborts a move with it instead. Needs the fourth cluster version.
     *
     * @param markEpoch that of the last entry of their best log
     */
    record Exclude(StreamName stream, List<DiskWatermark> staying, int markEpoch, Exclusion exclusion)
            implements RecordChange {}

    /**
     * Says that a mark of this epoch is committed, for which the stream's {@link LastExclusion} may be waiting. Leaves the record as it is.
     * Needs the fifth cluster version.
     */
    record MarkCommitted(StreamName stream, int epoch) implements RecordChange {}

    /**
     * Says that the sender's replica has stayed in an exclusion, and still waits for the others in this epoch. The registry may have no trace
     * of one that came before the fifth cluster version. Leaves the record as it is. Needs that version.
     */
    record AwaitsMark(StreamName stream, int epoch) implements RecordChange {}

    /**
     * Asks whether the sender may free a copy that has left. Refused if the stream needs a recovery, or if the copy outranks an
     * {@link Exclusion}. Changes nothing.
     *
     * @param last the rank of the last entry that the sender has not saved. Before the fourth cluster version it is unknown, and {@code copyEpoch} is 0
     */
    record MayFree(StreamName stream, int copyEpoch, Rank last) implements RecordChange {}

    /** Says that the sender has durably dropped its copy as of this epoch. Leaves the record as it is. */
    record Dropped(StreamName stream, int epoch) implements RecordChange {}

    /** Says that the sender durably knows that this epoch leaves it out, and still has its copy. Leaves the record as it is. */
    record Left(StreamName stream, int epoch) implements RecordChange {}
}
