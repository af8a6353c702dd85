package io.streamlift.node.recovery;

import io.streamlift.node.log.Lineage;
import io.streamlift.node.log.Point;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RegistryRequest;
import java.util.ArrayDeque;

/**
 * Adds to an operator's recovery, on its way to the registry, what no client can be trusted to say: for how long this node has known
 * of the loss. It also reads the copy's rank, which means nothing to the registry.
 */
public final class RecoveryCheck {
    private record Sighting(long viewVersion, long millis) {}

    private final RecoveryContext shard;

    /** When each view of the last four minutes was first seen. There is at most one for each tick. */
    private final ArrayDeque<Sighting> recent = new ArrayDeque<>();

    private long lastVersion;
    private long agedVersion;

    public RecoveryCheck(RecoveryContext shard) {
        this.shard = shard;
    }

    public void tick() {
        long version = shard.membership.view().version();
        if (version != lastVersion) {
            lastVersion = version;
            recent.add(new Sighting(version, shard.clock.now()));
        }
        while (!recent.isEmpty() && shard.clock.judged() - recent.element().millis() >= Limits.ID_MEMORY_MILLIS) {
            agedVersion = recent.remove().viewVersion();
        }
    }

    /** What to send to the registry. Any request but those of a recovery is passed on as it is. */
    public RegistryRequest complete(AdminRequest request) {
        if (request instanceof AdminRequest.GetAgeClock(var question)) {
            return question;
        }
        if (request instanceof AdminRequest.Attributed(var actor, AdminRequest.Recover recovery)) {
            return complete(recovery, agedVersion).by(actor);
        }
        return request instanceof AdminRequest.Recover recovery ? complete(recovery, agedVersion) : request;
    }

    public static NodeRequest.CheckedRecovery complete(AdminRequest.Recover recovery, long agedViewVersion) {
        Point end = Lineage.endIn(recovery.end());
        // A copy that is shown to be whole has every event that anyone has seen, however far its commit point lags.
        long committedEnd = recovery.isWhole()
                ? end.position()
                : Lineage.committedIn(recovery.end()).position();
        boolean isOwn = end.ballot().epoch() == recovery.epoch();
        return new NodeRequest.CheckedRecovery(
                recovery,
                agedViewVersion,
                committedEnd,
                isOwn ? end.position() : committedEnd,
                isOwn ? end.ballot().boot() : 0);
    }
}
