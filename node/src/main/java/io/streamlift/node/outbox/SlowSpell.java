package io.streamlift.node.outbox;

/**
 * For how long a node has been slow, or has not. One that is both demoted and busy counts as slow. A leader that stays slow yields to a
 * member that is only busy, but not to one that was lately slow itself. So nodes that each become slow as they lead pass a stream on at
 * most twice a minute each.
 */
final class SlowSpell {
    /** When a whole cluster becomes slow, its nodes say so within about this long of each other. */
    private static final long LASTING_MILLIS = 2_000;

    private static final long PAST_MILLIS = 30_000;

    private boolean slow;
    private long millis = PAST_MILLIS;

    void tick(boolean isSlow, long elapsedMillis) {
        millis = isSlow == slow ? millis + elapsedMillis : 0;
        slow = isSlow;
    }

    boolean hasLasted() {
        return slow && millis >= LASTING_MILLIS;
    }

    boolean isLongPast() {
        return !slow && millis >= PAST_MILLIS;
    }
}
