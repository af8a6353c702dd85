package io.streamlift.gateway.access;

import io.streamlift.protocol.access.LeaseVoters;
import io.streamlift.protocol.cluster.NodeList;
import java.util.Arrays;

/**
 * The lease on a node's copy of the token table. It does no I/O, and its caller keeps it to one thread at a time.
 *
 * <p>A <i>confirmation</i> is a moment at which the registry, or some node, had no newer table than this node has now. The lease
 * runs from the registry's latest one, or from the latest moment since which a majority of the nodes have given one. A revocation
 * succeeds only once the registry and a member of every majority hold it, so no lease on an older table can begin after that.
 *
 * <p>The voters change with the cluster's membership, and count as part of the table: a node that has seen later voters confirms
 * nothing under earlier ones. The registry tells when that has left the earlier ones without a majority.
 *
 * <p>Confirmations pass from node to node as ages, so no two clocks need agree.
 */
final class TokenLease {
    /** Five seconds short of the 60 that are promised, for clocks that run slow and timers that fire late. */
    static final long MILLIS = 55_000;

    /** Early enough for any lease to have ended, and far from overflowing. */
    static final long NEVER = Long.MIN_VALUE / 2;

    private static final int REGISTRY = 0;
    private static final int AGE_UNIT_MILLIS = 250;
    private static final int TOO_OLD = 255;

    private final long startedMillis;

    /** The registry's latest confirmation, and then each node's, by its id. */
    private long[] confirmedMillis = {NEVER};

    private int self = NodeList.NOBODY;
    private LeaseVoters voters = LeaseVoters.NONE;

    /** This node gives no confirmation of its own until its voters have this epoch. */
    private int seenEpoch;

    TokenLease(long startedMillis) {
        this.startedMillis = startedMillis;
    }

    /** How many nodes must hold a revocation for every majority to include one of them. */
    static int holdersNeeded(int members) {
        return members - members / 2;
    }

    LeaseVoters voters() {
        return voters;
    }

    /** Notes the epoch of this node's view. The registry may from now on count it as having left every earlier one. */
    void saw(int self, int epoch) {
        this.self = self;
        seenEpoch = Math.max(seenEpoch, epoch);
        makeRoomFor(self);
    }

    /** The registry counts on a node that has said farewell to confirm nothing more. */
    void resign() {
        seenEpoch = Integer.MAX_VALUE;
    }

    /** The caller's table must have every revocation from before those voters' epoch began. */
    void adopt(LeaseVoters other) {
        if (other.epoch() > voters.epoch()) {
            voters = other;
            other.ids().forEach(this::makeRoomFor);
        }
    }

    private void makeRoomFor(int highest) {
        int known = confirmedMillis.length;
        if (highest >= known) {
            confirmedMillis = Arrays.copyOf(confirmedMillis, highest + 1);
            Arrays.fill(confirmedMillis, known, highest + 1, NEVER);
        }
    }

    void confirmByRegistry(long askedMillis) {
        confirm(REGISTRY, askedMillis);
    }

    /** Takes the {@link #ages} of a peer whose table and voters are no newer than this node's. They are counted back from the question. */
    void confirmByPeer(long askedMillis, byte[] ages) {
        for (int source = 0; source < Math.min(ages.length, confirmedMillis.length); source++) {
            int age = Byte.toUnsignedInt(ages[source]);
            if (age != TOO_OLD) {
                confirm(source, askedMillis - (long) age * AGE_UNIT_MILLIS);
            }
        }
    }

    /** They are rounded up, so that passing them around in a circle never renews anything. */
    byte[] ages(long nowMillis) {
        confirmBySelf(nowMillis);
        byte[] ages = new byte[confirmedMillis.length];
        for (int source = 0; source < ages.length; source++) {
            ages[source] =
                    (byte) Math.clamp(Math.ceilDiv(nowMillis - confirmedMillis[source], AGE_UNIT_MILLIS), 0, TOO_OLD);
        }
        return ages;
    }

    /** When the lease was last renewed, or {@link #NEVER}. */
    long renewedMillis(long nowMillis) {
        confirmBySelf(nowMillis);
        long byRegistry = confirmedMillis[REGISTRY];
        long[] later = voters.ids().stream()
                .mapToLong(node -> confirmedMillis[node])
                .filter(millis -> millis > byRegistry)
                .sorted()
                .toArray();
        int majority = voters.ids().size() / 2 + 1;
        return later.length < majority ? byRegistry : later[later.length - majority];
    }

    /**
     * The table is only in memory, so a process may have forgotten a revocation that it was counted as holding before a restart.
     * Its word counts again once the registry has confirmed its table.
     */
    private void confirmBySelf(long nowMillis) {
        if (self != NodeList.NOBODY && voters.epoch() >= seenEpoch && confirmedMillis[REGISTRY] >= startedMillis) {
            confirm(self, nowMillis);
        }
    }

    private void confirm(int source, long millis) {
        confirmedMillis[source] = Math.max(confirmedMillis[source], millis);
    }
}
