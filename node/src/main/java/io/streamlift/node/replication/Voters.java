package io.streamlift.node.replication;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import java.util.function.IntPredicate;

/** Decides whether a set of members carries a ballot. A set is a mask, with one bit for each of the record's nodes. */
public final class Voters {
    private final NodeList nodes;
    private final int quorum;
    private final int next;
    private final int[] requiredPeers;

    public Voters(StreamRecord record, boolean joint) {
        nodes = record.nodes();
        requiredPeers = new int[nodes.size()];
        quorum = maskOf(record.quorum());
        next = joint ? maskOf(record.next()) : 0;
    }

    /** For a candidate that is unopposed. */
    static Voters only(int node) {
        return new Voters(new StreamRecord(0, NodeList.of(node), NodeList.EMPTY), false);
    }

    /** The same voters, among the nodes of a record that has only added sync nodes. */
    Voters including(StreamRecord plan) {
        Voters wider = new Voters(plan, false);
        System.arraycopy(requiredPeers, 0, wider.requiredPeers, 0, requiredPeers.length);
        return wider;
    }

    NodeList nodes() {
        return nodes;
    }

    /** The member's bit, or 0 for any other node. */
    int bit(int node) {
        for (int i = 0; i < nodes.size(); i++) {
            if (nodes.get(i) == node) {
                return 1 << i;
            }
        }
        return 0;
    }

    /** The member's place among the record's nodes. */
    public int indexOf(int node) {
        return Integer.numberOfTrailingZeros(bit(node));
    }

    /** Sync nodes vote in joint ballots only. */
    boolean votes(int node) {
        return (bit(node) & (quorum | next)) != 0;
    }

    /** Takes, from a member's latest answer, the others without whom it does not count. */
    void setNeeds(int node, NodeList others) {
        requiredPeers[indexOf(node)] = maskOf(others);
    }

    /** Whether the set has everyone that the member needs. */
    boolean vouchesFor(int set, int node) {
        return (neededBy(bit(node), ~0) & ~set) == 0;
    }

    /** P1 and P5: a majority of the quorum, and under a joint ballot of the next one too, of members that count. */
    boolean carries(int set) {
        return carries(set, quorum) && (next == 0 || carries(set, next));
    }

    /**
     * The rule for committing (P1): the furthest end that is held by members who carry the ballot, or {@code committed} if
     * that is further. The leader need not be among them, so one slow flush there holds nobody up.
     *
     * @param held how far each of the record's nodes durably holds the ballot's log
     */
    public long commitPoint(long[] held, long committed) {
        long point = committed;
        for (long end : held) {
            int set = 0;
            for (int i = 0; i < held.length && end > point; i++) {
                set |= held[i] >= end ? 1 << i : 0;
            }
            point = set != 0 && carries(set) ? end : point;
        }
        return point;
    }

    int maskOf(IntPredicate test) {
        int mask = 0;
        for (int i = 0; i < nodes.size(); i++) {
            mask |= test.test(nodes.get(i)) ? 1 << i : 0;
        }
        return mask;
    }

    private int maskOf(NodeList list) {
        return list.isEmpty() ? 0 : maskOf(list::contains);
    }

    private boolean carries(int set, int members) {
        int counted = 0;
        for (int rest = set & members; rest != 0; rest &= rest - 1) {
            counted += (neededBy(Integer.lowestOneBit(rest), members) & ~set) == 0 ? 1 : 0;
        }
        return 2 * counted > Integer.bitCount(members);
    }

    /**
     * The others among some members whom one needs. The word of an unproven member is worth nothing without those that it
     * needs itself, since two disks may have forgotten the same thing.
     */
    private int neededBy(int member, int among) {
        int needed = member;
        for (int open = member; open != 0; ) {
            int more = requiredPeers[Integer.numberOfTrailingZeros(open)] & among & ~needed;
            open = (open & (open - 1)) | more;
            needed |= more;
        }
        return needed & ~member;
    }
}
