package io.streamlift.node.log;

import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A settled record and a plain ballot of its epoch. Thousands of streams share one, so a frame names it once and a row
 * only points to it.
 */
public final class Group {
    private static final Interner<Group> GROUPS = new Interner<>();

    private final StreamRecord record;
    private final Ballot ballot;
    private final int hash;

    /** 0 until it is needed. Threads that race to set it write the same value. */
    private int encodedBytes;

    private Group(StreamRecord record, Ballot ballot) {
        this.record = record;
        this.ballot = ballot;
        this.hash = 31 * record.hashCode() + ballot.hashCode();
    }

    /** Null unless the record is settled, and the ballot is a plain one of its epoch and of one of its members. */
    public static @Nullable Group of(StreamRecord record, Ballot ballot) {
        boolean settled = !record.isMoving()
                && !record.retention().deleted()
                && !ballot.joint()
                && ballot.epoch() == record.epoch()
                && record.quorum().contains(ballot.node());
        return settled ? GROUPS.of(new Group(record, ballot)) : null;
    }

    public static Group read(WireReader in) {
        Group group = of(StreamRecord.read(in), Ballot.read(in, Ballot.NONE));
        if (group == null) {
            throw new MalformedException("a group that is not settled");
        }
        return group;
    }

    public void write(WireWriter out) {
        record.write(out);
        ballot.write(out, Ballot.NONE);
    }

    /** The size of what {@link #write} writes, with which the state of each of its replicas begins too. */
    int encodedBytes() {
        int known = encodedBytes;
        if (known == 0) {
            WireWriter out = new WireWriter();
            write(out);
            known = out.size();
            encodedBytes = known;
        }
        return known;
    }

    public StreamRecord record() {
        return record;
    }

    public Ballot ballot() {
        return ballot;
    }

    /** The events, or with none only the commit point, as a piece of a log that has the ballot's mark committed. */
    public LogSlice slice(long position, EventBlock events, long committed) {
        List<Run> runs = events.count() == 0 ? List.of() : List.of(new Run(ballot, position, events));
        return new LogSlice(new Point(ballot, position), runs, new Point(ballot, committed));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return this == other
                || (other instanceof Group group
                        && hash == group.hash
                        && ballot.equals(group.ballot)
                        && record.equals(group.record));
    }

    @Override
    public int hashCode() {
        return hash;
    }

    @Override
    public String toString() {
        return ballot + " on " + record.quorum();
    }
}
