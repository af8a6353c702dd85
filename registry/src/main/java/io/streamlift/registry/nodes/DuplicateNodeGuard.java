package io.streamlift.registry.nodes;

import static io.streamlift.registry.command.Rejection.require;

import io.streamlift.protocol.registry.NodeRequest.Boot;
import io.streamlift.protocol.registry.NodeRequest.Heartbeat;
import io.streamlift.registry.replay.OldRule;
import io.streamlift.registry.table.Claim;
import io.streamlift.registry.table.NodeEntry;
import io.streamlift.registry.table.NodeTable;
import io.streamlift.registry.table.Tables;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a newcomer from displacing a node that is running, whether it has a copy of that node's directory or only its
 * name. Unless the node has said farewell, the newcomer waits until the node is silent, and is refused if the node turns
 * out to be running. Were it left to wait, it would take over at the node's first pause.
 */
final class DuplicateNodeGuard {
    private static final int MAX_CLAIMS = 8;

    /** How many heartbeats a node that has just started sends before it is sure to have missed one that is down. */
    private static final int MISSING_BEATS = 4;

    private final Tables tables;
    private final NodeTable nodes;

    DuplicateNodeGuard(Tables tables) {
        this.tables = tables;
        nodes = tables.nodes;
    }

    /** Says what the start must wait for before it takes the holder's place, or is null if for nothing. */
    @Nullable
    String obstacle(NodeEntry holder, Boot boot) {
        if (holder.farewell || holder.isRetired()) {
            return null;
        }
        boolean elsewhere = !boot.address().equals(holder.info.address());
        // A service manager starts a refused process again, so one at another address is known by that address.
        String claimant = elsewhere ? boot.address() : boot.attempt().toString();
        Claim claim = holder.claims.stream()
                .filter(each -> each.claimant().equals(claimant))
                .findAny()
                .orElse(null);
        String node = "a node named '" + holder.name() + "'";
        require(
                claim == null || !claim.refuted() || nodes.isOverdue(holder.id()),
                node + " has been running at " + holder.info.address()
                        + " since this one first asked to start. Give this"
                        + " one another name and an empty directory. If it is to replace that node, stop that one cleanly,"
                        + " or wait until it has been down for the grace period");
        if (elsewhere
                ? !mayBeAnywhere(holder)
                : !holder.mayBeRunning(tables.globals.nowMillis) && !isStillReached(holder)) {
            return null;
        }
        if (claim == null) {
            nodes.edit(holder.id()).claims = Stream.concat(
                            holder.claims.stream().skip(holder.claims.size() < MAX_CLAIMS ? 0 : 1),
                            Stream.of(new Claim(claimant, tables.globals.position, false)))
                    .toList();
        }
        return node + " may still be running at " + holder.info.address() + "; this one starts once that has stopped";
    }

    /**
     * A heartbeat that has seen the claim's position was sent after the claim, however long either was under way. One
     * that merely arrives later could be the last of a process that is dead.
     */
    void heard(Heartbeat beat) {
        NodeEntry node = nodes.edit(beat.disk().node());
        if (!node.claims.isEmpty() && !beat.farewell()) {
            node.claims = node.claims.stream()
                    .map(claim -> beat.registryPosition() >= claim.position()
                            ? new Claim(claim.claimant(), claim.position(), true)
                            : claim)
                    .toList();
        }
    }

    /** A node that is cut off from the registry alone goes on serving, so its peers must have lost touch with it too. */
    private boolean mayBeAnywhere(NodeEntry holder) {
        return holder.isUp()
                || lookoutsOf(holder)
                        .anyMatch(peer ->
                                peer.isUp() && !peer.health.unreachable().contains(holder.id()));
    }

    private Stream<NodeEntry> lookoutsOf(NodeEntry holder) {
        Lookouts lookouts = new Lookouts(nodes, tables.census);
        return nodes.all().stream()
                .filter(peer ->
                        tables.globals.replays(OldRule.EVERY_NODE_LOOKS_OUT) || lookouts.looksFor(peer, holder));
    }

    /**
     * A host name can move while the old machine runs on. This heeds only a peer that has had time to miss the holder, so that an
     * ordinary restart does not wait. One that has yet to compare with the holder does not look for it.
     */
    private boolean isStillReached(NodeEntry holder) {
        return !holder.isUp()
                && lookoutsOf(holder)
                        .anyMatch(peer -> peer.isUp()
                                && peer.sequence > MISSING_BEATS
                                && peer.heardMillis - holder.downMillis >= NodeEntry.SILENCE_MILLIS
                                && peer.health.audited()
                                && !peer.health.uncompared().contains(holder.id())
                                && !peer.health.unreachable().contains(holder.id()));
    }
}
