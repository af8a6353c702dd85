package io.streamlift.node.log;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/**
 * One attempt to lead a stream. Ballots are ordered by their fields, in the order given.
 *
 * @param joint whether it is the last kind of its epoch, taken before the registry is asked to end that. In a move it needs
 *     a majority of the next quorum too; otherwise it closes the stream to appends
 * @param boot keeps a restarted node from ever using a ballot twice
 */
public record Ballot(int epoch, boolean joint, int term, int node, int boot) implements Comparable<Ballot> {
    public static final Ballot NONE = floorOf(0);

    private static final int SAME = 0;
    private static final int PLAIN = 1;
    private static final int JOINT = 2;

    /** Above every ballot of earlier epochs, and below every one of this epoch: the promise of a tombstone. */
    public static Ballot floorOf(int epoch) {
        return new Ballot(epoch, false, 0, NodeList.NOBODY, 0);
    }

    /** Above every ballot of the epoch that anyone can lead under. A majority that has promised it commits nothing more in that epoch. */
    public static Ballot finalOf(int epoch) {
        return new Ballot(epoch, true, Integer.MAX_VALUE, NodeList.NOBODY, 0);
    }

    /** Reads what {@link #write} wrote with the same {@code previous}. */
    public static Ballot read(WireReader in, Ballot previous) {
        int form = in.u8();
        if (form > JOINT) {
            throw new MalformedException("unknown form of ballot " + form);
        }
        return form == SAME ? previous : new Ballot(in.varint(), form == JOINT, in.varint(), in.varint(), in.varint());
    }

    /** Takes one byte if this equals {@code previous}, as nearly all ballots in a message do. */
    public void write(WireWriter out, Ballot previous) {
        if (equals(previous)) {
            out.u8(SAME);
            return;
        }
        out.u8(joint ? JOINT : PLAIN);
        out.varint(epoch);
        out.varint(term);
        out.varint(node);
        out.varint(boot);
    }

    /** Whether a leader may go on with this ballot under the record. A plan leaves the quorum as it was, so it may. */
    public boolean fits(StreamRecord record) {
        return epoch == record.epoch() || (!joint && record.isMoving() && epoch + 1 == record.epoch());
    }

    public boolean isAbove(Ballot other) {
        return compareTo(other) > 0;
    }

    public Ballot max(Ballot other) {
        return other.isAbove(this) ? other : this;
    }

    @Override
    public int compareTo(Ballot other) {
        if (epoch != other.epoch) {
            return Integer.compare(epoch, other.epoch);
        }
        if (joint != other.joint) {
            return Boolean.compare(joint, other.joint);
        }
        if (term != other.term) {
            return Integer.compare(term, other.term);
        }
        return node != other.node ? Integer.compare(node, other.node) : Integer.compare(boot, other.boot);
    }

    /** The generated one goes through method handles, which are slow until they are optimized, and a wave begins in such code. */
    @Override
    public boolean equals(Object other) {
        return other instanceof Ballot ballot && compareTo(ballot) == 0;
    }

    @Override
    public int hashCode() {
        return (((epoch * 31 + Boolean.hashCode(joint)) * 31 + term) * 31 + node) * 31 + boot;
    }

    @Override
    public String toString() {
        return "e" + epoch + (joint ? "j" : "t") + term + "n" + node + "b" + boot;
    }
}
