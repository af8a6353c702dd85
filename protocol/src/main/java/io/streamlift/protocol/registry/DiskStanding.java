package io.streamlift.protocol.registry;

/** How far a running node may trust the disk that it booted on. Within one boot it only moves down this list. */
public enum DiskStanding {
    /** Too few of its witnesses have testified, so it must leave its streams at factor 1 alone. */
    AWAITS_WITNESSES,
    /** Its streams at factor 1 may serve. After a crash, its other replicas must still be proven by their peers. */
    ADMITTED,
    /**
     * The operator has said that the disk is no old copy, so its streams may exclude the members that they wait for. Before the fourth
     * cluster version, nothing is left to prove.
     */
    VOUCHED,
    /** It has been vouched for, and no stream depends any more on the comparisons that it still owes. Needs the fourth cluster version. */
    RELEASED;

    public boolean isVouchedFor() {
        return compareTo(VOUCHED) >= 0;
    }
}
