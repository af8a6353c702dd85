package io.streamlift.node.log;

import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/**
 * A place in a log: the ballot of the entry before it, and the position the next event would get.
 *
 * <p>A ballot writes its mark once and each position once, so a point names a whole prefix of a log, and no separate
 * index is needed. Along one log points rise; between logs, the same order says which is the better.
 */
public record Point(Ballot ballot, long position) implements Comparable<Point> {
    public static final Point START = new Point(Ballot.NONE, 0);

    public static Point read(WireReader in, Ballot previous) {
        return new Point(Ballot.read(in, previous), in.varlong());
    }

    /** The point whose {@link #rank} that is. */
    public static Point ofRank(byte[] rank) {
        WireReader in = new WireReader(rank);
        Ballot ballot = new Ballot(in.fixed32(), in.bool(), in.fixed32(), in.fixed32(), in.fixed32());
        long position = in.fixed64();
        if ((ballot.epoch() | ballot.term() | ballot.node() | ballot.boot()) < 0 || position < 0) {
            throw new MalformedException("a rank with a negative number");
        }
        return new Point(ballot, position);
    }

    public void write(WireWriter out, Ballot previous) {
        ballot.write(out, previous);
        out.varint(position);
    }

    public boolean isAfter(Point other) {
        return compareTo(other) > 0;
    }

    public Point max(Point other) {
        return other.isAfter(this) ? other : this;
    }

    public Point min(Point other) {
        return isAfter(other) ? other : this;
    }

    /** Bytes that sort as points do, for those who know nothing of ballots. */
    public byte[] rank() {
        WireWriter out = new WireWriter();
        out.fixed32(ballot.epoch());
        out.bool(ballot.joint());
        out.fixed32(ballot.term());
        out.fixed32(ballot.node());
        out.fixed32(ballot.boot());
        out.fixed64(position);
        return out.toByteArray();
    }

    @Override
    public int compareTo(Point other) {
        int byBallot = ballot.compareTo(other.ballot);
        return byBallot != 0 ? byBallot : Long.compare(position, other.position);
    }

    /** Written out for the same reason as {@link Ballot#equals}. */
    @Override
    public boolean equals(Object other) {
        return other instanceof Point point && position == point.position && ballot.equals(point.ballot);
    }

    @Override
    public int hashCode() {
        return ballot.hashCode() * 31 + Long.hashCode(position);
    }

    @Override
    public String toString() {
        return ballot + "@" + position;
    }
}
