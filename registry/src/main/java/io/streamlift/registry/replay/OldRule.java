package io.streamlift.registry.replay;

import static io.streamlift.protocol.cluster.ClusterVersion.FIRST;
import static io.streamlift.protocol.cluster.ClusterVersion.SECOND;
import static io.streamlift.protocol.cluster.ClusterVersion.THIRD;

/** Each way in which a cluster version that is no longer served treated a command differently. It names the last version that did so. */
public enum OldRule {
    /** A start named no versions, and none was required of it. */
    STARTS_NAME_NO_VERSION(FIRST),

    /** A node was admitted as soon as it had its boot, and was only then given witnesses. See {@code FirstReleaseWitnesses}. */
    ADMITTED_AT_BOOT(FIRST),

    /** A new cluster's slots were dealt at the next tick, however many nodes were still joining. */
    SLOTS_DEALT_AT_ONCE(FIRST),

    /** A node's row did not say in which view it had joined or been retired, or when its disk had filled. */
    NODE_HISTORY_UNKEPT(FIRST),

    /** A recovery was made as it was asked for, with no check by a node. */
    RECOVERIES_UNCHECKED(FIRST),

    /** A drain that had finished could not be cancelled. */
    FINISHED_DRAINS_STAND(FIRST),

    /** Waves were counted one after another, each by a sweep of all records. */
    WAVES_SWEPT_IN_ORDER(FIRST),

    /** A vouch went by attempts to start, and not by processes. Nothing was kept to check it by. See {@code SecondReleaseVouch}. */
    VOUCHES_BY_ATTEMPT(SECOND),

    /** Every testimony counted and stood, whatever became of the witness. None was owed once the disk had been admitted. */
    TESTIMONY_STANDS(SECOND),

    /** A start on a copy did not wait for the original, and its boots counted against the original for good. */
    COPIES_DISPLACE_ORIGINALS(SECOND),

    /** A node whose disk had been shown to be old, or whose machine had forgotten answers, could still change records. */
    OLD_DISKS_GO_ON(SECOND),

    /** The witnesses of a retired node kept no events for it and were asked nothing, and its streams did not wait for it to stop. */
    RETIRED_NODES_FORGOTTEN(SECOND),

    /** A forced retirement waited for the reports of peers that got no answers. */
    FORCE_AWAITS_EVERY_PEER(SECOND),

    /** Every node pinged each that was down, so each could hold up a start. */
    EVERY_NODE_LOOKS_OUT(SECOND),

    /** Crashes soon after a start were not counted. */
    CRASH_LOOPS_UNNOTICED(SECOND),

    /** A full disk made no difference to who was given streams or duties. */
    FULL_DISKS_UNNOTICED(SECOND),

    /** A cut between two nodes did not steer moves, and a sole owner had to be in touch with its peers. */
    CUT_LINKS_UNNOTICED(SECOND),

    /** A node's list of those who lag behind it ended with its process. */
    LAG_ENDS_WITH_ITS_LEADER(SECOND),

    /** A rebalance gave no slots to a node that was restarting, and a wave kept members that were overdue. */
    WAVES_GO_BY_WHO_IS_UP(SECOND),

    /** A new stream could be put on a node that waited for its witnesses. */
    NEW_STREAMS_MAY_WAIT(SECOND),

    /** A wave neither counted its own moves nor named slow nodes, and its choice of nodes replaced the last before it had moved a stream. */
    WAVES_KEEP_NO_ACCOUNT(SECOND),

    /** New limits made no revision of metadata. Replaced revisions were not kept, and receipts had no times. */
    METADATA_IGNORES_LIMITS(SECOND),

    /** The removal of a default for retention that did not exist succeeded. */
    ANY_DEFAULT_REMOVABLE(SECOND),

    /** All changes of operators were in one order, whichever token they came with and whatever version they expected. */
    ONE_ORDER_OF_TICKETS(SECOND),

    /** Restores were not recorded. */
    RESTORES_UNRECORDED(SECOND),

    /** Members kept no digest of their state. See {@code SecondReleaseDivergence}. */
    NO_DIGESTS(SECOND),

    /** No stream went on without a member by an exclusion, and a vouch covered a disk instead. See {@code ThirdVersionVouches}. */
    NO_EXCLUSIONS(THIRD),

    /** A vouch ended when its node stopped, even cleanly. */
    VOUCH_ENDS_AT_A_STOP(THIRD),

    /** The checks of a retirement and of a drain went by a stream's present factor, and not by the one that it was owed. */
    OWED_FACTOR_OVERLOOKED(THIRD),

    /** The slots of a node that left each went to their first replica. */
    SLOTS_LEFT_TO_REPLICAS(THIRD),

    /** A running node was not checked against the cluster's version. */
    OLD_NODES_RUN_ON(THIRD),

    /** A node's row did not say when it had stopped being slow. */
    RELIEF_UNRECORDED(THIRD),

    /** A wave with {@code onto} did not give each sender a few targets of its own. */
    ONTO_IGNORES_SENDERS(THIRD),

    /** A wave that a later one took over whole was counted again by a sweep. */
    OVERRULED_WAVES_SWEPT(THIRD),

    /** A job did not say how many moves its node may have open. */
    OPEN_MOVES_UNLIMITED(THIRD),

    /** Only the whole cluster had a default factor, and no wave left one. */
    ONE_DEFAULT_FACTOR(THIRD),

    /** Changes were not recorded in an audit trail. */
    NO_AUDIT_TRAIL(THIRD),

    /** The feed, maintenance, a rebuild, the notes of backups, and limited or restored tokens were refused. */
    FOURTH_VERSION_REQUESTS_REFUSED(THIRD);

    private final int lastVersion;

    OldRule(int lastVersion) {
        this.lastVersion = lastVersion;
    }

    public boolean holdsAt(int clusterVersion) {
        return clusterVersion <= lastVersion;
    }
}
