package io.streamlift.node.move;

import io.streamlift.node.call.Call;
import io.streamlift.protocol.cluster.NodeList;

/**
 * How long one {@link Move} waits for each thing, and when it gives up. None of this bears on safety. A wrong answer makes
 * clients wait, or throws a copy away.
 */
final class MoveTiming {
    /** A client may wait this long for each flush that a joint ballot needs of others: well inside the two seconds of P4. */
    private static final long CLIENT_STALL_MILLIS = 300;

    /** The same in all, for a long stream. An abort would throw its copy away, since none may be kept across plans. */
    private static final long LONG_CLIENT_STALL_MILLIS = 1_000;

    /** The most for any targets, even if there are no others. A node keeps no request for much longer. */
    private static final long LONGEST_CLIENT_STALL_MILLIS = Call.DEADLINE_MILLIS - 100;

    /**
     * A client also waits for the old quorum: for the write under way, the promises, and the mark. An abort would spare it
     * none of those, and a stream on slow disks or links would never get away from them.
     */
    private static final int ANSWERS_TO_GO_JOINT = 3;

    /** A long stream goes joint no sooner than this after its sync nodes first caught up, by when they have stored what they were sent. A repair does not wait. */
    private static final long LONG_STEADY_MILLIS = 1_000;

    /** How long a joint ballot may take when nobody is waiting. */
    private static final long JOINT_STALL_MILLIS = 5_000;

    private static final long SYNC_STALL_MILLIS = 10_000;

    /** An answer time counts the flush under way and the write's own. At best, a write waits only for its own. */
    private static final int FLUSHES_PER_ANSWER = 2;

    private static final long RETRY_MILLIS = 100;
    private static final long VERIFY_AGAIN_MILLIS = 1_000;

    /** A short stall can be anyone's fault. Only after this many in a row are the sync nodes taken to be the cause. */
    private static final int SETBACKS_BEFORE_BLAME = 2;

    /** What the limits depend on, as it is at this moment. A test can stand in for it. */
    interface Conditions {
        long nowMillis();

        /** Whether the stream has so much history that its copy is costly to repeat. */
        boolean isLong();

        /** How many of the stream's moves in a row were given up. */
        int setbacks();

        /** Whether the registry has been asked to pass the node over. */
        boolean isAvoided(int node);

        /** How long the node, which may be this one, has lately taken to store something and say so. */
        long answerMillis(int node);

        /** The same for the quickest majority of these nodes. */
        long majorityAnswerMillis(NodeList nodes);

        /** How long this node's last write waited for its flush. */
        long flushWaitMillis();
    }

    private final NodeList quorum;
    private final NodeList next;
    private final Conditions conditions;

    private long jointSinceMillis;
    private long clientSinceMillis = Long.MAX_VALUE;
    private long firstSyncedMillis = Long.MAX_VALUE;
    private long allHadRoomMillis;
    private long verifyAgainMillis = Long.MIN_VALUE;
    private long askAgainMillis = Long.MIN_VALUE;

    MoveTiming(NodeList quorum, NodeList next, Conditions conditions) {
        this.quorum = quorum;
        this.next = next;
        this.conditions = conditions;
        allHadRoomMillis = conditions.nowMillis();
    }

    /** Takes note of whether the sync nodes have caught up, and says whether it is time to go joint. */
    boolean isSteady(boolean synced, boolean repair) {
        long now = conditions.nowMillis();
        firstSyncedMillis = synced ? Math.min(firstSyncedMillis, now) : firstSyncedMillis;
        return synced && (!conditions.isLong() || repair || now - firstSyncedMillis >= LONG_STEADY_MILLIS);
    }

    /** Whether a sync node that has taken nothing for so long is given up. */
    boolean hasStalled(int node, long stalledMillis) {
        return stalledMillis >= SYNC_STALL_MILLIS + excusedMillis(node);
    }

    /** Takes note of whether a member of next has run out of room, and says whether to give up on it. */
    boolean isFullForTooLong(boolean anyIsFull) {
        if (!anyIsFull) {
            allHadRoomMillis = conditions.nowMillis();
            return false;
        }
        return !conditions.isLong() || conditions.nowMillis() - allHadRoomMillis >= SYNC_STALL_MILLIS;
    }

    /** For how long a member of next may be lost. Nobody waits for a sync node, so a long copy is not thrown away for a broken connection. */
    static long absenceMillis(boolean isCopyingHistory) {
        return isCopyingHistory ? SYNC_STALL_MILLIS : 0;
    }

    void wentJoint() {
        jointSinceMillis = conditions.nowMillis();
    }

    long jointMillis() {
        return conditions.nowMillis() - jointSinceMillis;
    }

    /**
     * Whether the move must be aborted, so that the stream is served again.
     *
     * @param jointMillis how long it has been waiting for its joint ballot, or 0 in any other phase
     * @param clientWaitMillis how long the oldest request has been held up
     */
    boolean isTakingTooLong(long jointMillis, long clientWaitMillis) {
        long patienceMillis =
                conditions.isLong() ? LONG_CLIENT_STALL_MILLIS : (quorum.size() == 1 ? 1 : 2) * CLIENT_STALL_MILLIS;
        if (jointMillis <= JOINT_STALL_MILLIS && clientWaitMillis <= patienceMillis) {
            return false;
        }
        long quorumMillis =
                ANSWERS_TO_GO_JOINT * Math.max(conditions.flushWaitMillis(), conditions.majorityAnswerMillis(quorum));
        long nextMillis = ANSWERS_TO_GO_JOINT * mostExcusedMillis();
        long usualMillis = quorumMillis + patienceMillis;
        boolean mayCommitInTime =
                conditions.majorityAnswerMillis(next) / FLUSHES_PER_ANSWER < LONGEST_CLIENT_STALL_MILLIS;
        long extendedMillis = mayCommitInTime ? Math.min(LONGEST_CLIENT_STALL_MILLIS, usualMillis + nextMillis) : 0;
        return jointMillis - quorumMillis > JOINT_STALL_MILLIS + nextMillis
                || clientWaitMillis > Math.max(usualMillis, extendedMillis);
    }

    /** Takes note, at each tick, of how long the oldest request has been held up by the joint ballot. */
    void clientHasWaited(long waitMillis) {
        clientSinceMillis = waitMillis == 0 ? Long.MAX_VALUE : conditions.nowMillis() - waitMillis;
    }

    /**
     * Whether the client that was waiting at the last tick has by now been kept for longer than any targets may keep it. Every later append would wait as
     * long for those targets, so the outcome must not depend on whether their answer or the next tick comes first.
     */
    boolean hasKeptClientTooLong() {
        long clientWaitMillis = conditions.nowMillis() - Math.min(conditions.nowMillis(), clientSinceMillis);
        return clientWaitMillis > LONGEST_CLIENT_STALL_MILLIS && isTakingTooLong(jointMillis(), clientWaitMillis);
    }

    /** For how long the joint ballot has held clients up, if that is longer than it does on sound disks. Otherwise 0. */
    long stallMillis() {
        boolean stalls = clientSinceMillis <= conditions.nowMillis() - LONG_CLIENT_STALL_MILLIS;
        return stalls ? jointMillis() : 0;
    }

    /** Whether a joint ballot that takes too long now is held against the sync nodes. */
    boolean blamesTargets() {
        return conditions.setbacks() >= SETBACKS_BEFORE_BLAME;
    }

    /** A stream that has been turned back often enough for its targets to be blamed has no better ones. */
    boolean hasNoBetterTargets() {
        return conditions.setbacks() > SETBACKS_BEFORE_BLAME;
    }

    boolean mayAskToVerify() {
        return conditions.nowMillis() >= verifyAgainMillis;
    }

    void askedToVerify() {
        verifyAgainMillis = conditions.nowMillis() + VERIFY_AGAIN_MILLIS;
    }

    boolean mayAskRegistry() {
        return conditions.nowMillis() >= askAgainMillis;
    }

    /** Takes note that a request to the registry has ended. One that did not succeed is repeated after a pause. */
    void askedRegistry(boolean succeeded) {
        askAgainMillis = succeeded ? Long.MIN_VALUE : conditions.nowMillis() + RETRY_MILLIS;
    }

    private long mostExcusedMillis() {
        return next.stream().mapToLong(this::excusedMillis).max().orElse(0);
    }

    /** A slow member of next is given the time that its answers take, once the registry has shown that it has no better one. A long copy is worth more than that choice. */
    private long excusedMillis(int node) {
        boolean isChosenAgain = conditions.isAvoided(node) || hasNoBetterTargets();
        return isChosenAgain || conditions.isLong() ? conditions.answerMillis(node) : 0;
    }
}
