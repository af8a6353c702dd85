package io.streamlift.gateway.access;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Divides a node among the tokens that are using it, by their weights: the room for {@linkplain Turns large requests}, and the native
 * port's window while that is cut. See journal/token-limits.md.
 */
final class Shares {
    /** A token competes for this many ticks after a request, so that one which seldom asks does not find the node's queues full. */
    static final int COMPETING_TICKS = 300;

    /** The period in which busy connections, and tokens with large requests, are counted. */
    static final int PERIOD_TICKS = 5;

    private static final class Activity {
        long requests;
        long askedTick = -COMPETING_TICKS;
        long tookTurnTick = -PERIOD_TICKS;
        int connections;
    }

    private final long roomBytes;
    private Map<Quota, Activity> activities = Map.of();
    private long tick;

    /** {@code roomBytes} is what the large requests of all tokens may come to at a time. */
    Shares(long roomBytes) {
        this.roomBytes = roomBytes;
    }

    /** About one full page for each of the threads that make pages into JSON. */
    static Shares ofThisMachine() {
        return new Shares(Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4) * (1L << 20));
    }

    /** To be called about ten times a second, by one thread, with every token that has not been revoked. */
    void tick(List<Quota> quotas) {
        tick++;
        Map<Quota, Activity> seen = HashMap.newHashMap(quotas.size());
        int competing = 0;
        long turnWeights = 0;
        for (Quota quota : quotas) {
            Activity activity = observe(quota);
            seen.put(quota, activity);
            competing += isCompeting(activity) ? 1 : 0;
            turnWeights += takesTurns(activity) ? quota.weight() : 0;
        }
        activities = seen;
        for (Map.Entry<Quota, Activity> each : seen.entrySet()) {
            Quota quota = each.getKey();
            boolean isAlone = competing == (isCompeting(each.getValue()) ? 1 : 0);
            long weights = turnWeights + (takesTurns(each.getValue()) ? 0 : quota.weight());
            quota.turns().tick(isAlone && !quota.limitsBytes() ? Turns.ALL_ROOM : roomBytes * quota.weight() / weights);
        }
        if (tick % PERIOD_TICKS == 0) {
            divideWindow();
        }
    }

    private Activity observe(Quota quota) {
        Activity known = activities.get(quota);
        Activity activity = known == null ? new Activity() : known;
        long requests = quota.requestCount();
        if (requests != activity.requests) {
            activity.requests = requests;
            activity.askedTick = tick;
        }
        if (quota.turns().takeUsed()) {
            activity.tookTurnTick = tick;
        }
        return activity;
    }

    private boolean isCompeting(Activity activity) {
        return tick - activity.askedTick < COMPETING_TICKS;
    }

    private boolean takesTurns(Activity activity) {
        return tick - activity.tookTurnTick < PERIOD_TICKS;
    }

    /** The busy connections keep the room that they had together. */
    private void divideWindow() {
        long connections = 0;
        long weights = 0;
        for (Map.Entry<Quota, Activity> each : activities.entrySet()) {
            Quota quota = each.getKey();
            each.getValue().connections = quota.busyConnections.getAndSet(0);
            quota.period = (int) tick;
            connections += each.getValue().connections;
            weights += each.getValue().connections > 0 ? quota.weight() : 0;
        }
        for (Map.Entry<Quota, Activity> each : activities.entrySet()) {
            int own = each.getValue().connections;
            each.getKey().windowFactor =
                    own == 0 ? 1 : (double) connections * each.getKey().weight() / weights / own;
        }
    }
}
