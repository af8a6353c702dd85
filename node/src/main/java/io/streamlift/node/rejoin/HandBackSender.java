package io.streamlift.node.rejoin;

import io.streamlift.node.peer.PeerMessage;
import io.streamlift.node.replica.ShardContext;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.WitnessSet;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.storage.NodeStorage;
import io.streamlift.storage.WitnessStatement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * A witness's side of handing events back. An owner's next statement usually takes their place within milliseconds. Events that have
 * stayed from one heartbeat to the next are offered to their owner, until it lets them go: see {@link HandBackReceiver}. Those of a
 * retired owner are kept for a recovery, until none of its streams is lost.
 */
public final class HandBackSender {
    /** An owner that has restarted is waiting, so its return is looked for often. */
    private static final long CHECK_MILLIS = 50;

    private static final long RESEND_MILLIS = 400;

    private final ShardContext home;
    private final NodeStorage storage;
    private final HandBackRelay relay;
    private final Supplier<NodeList> vacated;
    private final Runnable dropped;
    private final Map<Integer, Long> offeredMillis = new HashMap<>();
    private List<WitnessStatement> lastSeen;
    private List<WitnessStatement> stale = List.of();
    private List<WitnessSet.Closing> inquiries = List.of();
    private boolean checking;

    /** {@code dropped} is told when events have gone, since this node's testimony may then count. */
    public HandBackSender(
            ShardContext home, NodeStorage storage, HandBackRelay relay, Supplier<NodeList> vacated, Runnable dropped) {
        this.vacated = vacated;
        this.relay = relay;
        this.home = home;
        this.storage = storage;
        this.dropped = dropped;
        // What it held before this start is old enough already.
        lastSeen = storage.heldEvents();
    }

    /** To be called with each heartbeat, with the panels whose owners wait for this node's testimony. */
    public void tick(List<WitnessSet.Closing> inquiries) {
        this.inquiries = inquiries;
        stale = lastSeen;
        lastSeen = storage.heldEvents();
        if (!checking) {
            check();
        }
    }

    public void takenBack(int owner, PeerMessage.TakenBack answer) {
        if (answer.statement().disk().node() == owner) {
            drop(answer.statement());
        }
    }

    /** The runs of all the owner's loops, one after another. */
    public byte[] eventsOf(int owner) {
        WireWriter runs = new WireWriter();
        storage.heldEvents().stream()
                .filter(statement -> statement.disk().node() == owner)
                .forEach(statement -> runs.raw(statement.events(), 0, statement.events().length));
        return runs.toByteArray();
    }

    private boolean awaitsRecovery(int owner) {
        return home.membership.view().isRetired(owner) && !vacated.get().contains(owner);
    }

    private void check() {
        List<WitnessStatement> held = storage.heldEvents();
        stale = stale.stream()
                .filter(old -> !awaitsRecovery(old.disk().node()))
                .filter(old -> held.stream().anyMatch(now -> now.covers(old) && old.covers(now)))
                .toList();
        stale.stream().map(statement -> statement.disk().node()).distinct().forEach(this::offerTo);
        checking = !stale.isEmpty();
        if (checking) {
            home.host.schedule(CHECK_MILLIS, this::check);
        } else {
            offeredMillis.clear();
        }
    }

    private void offerTo(int owner) {
        List<WitnessStatement> owed = stale.stream()
                .filter(statement -> statement.disk().node() == owner)
                .toList();
        long now = home.nowMillis();
        if (now - offeredMillis.getOrDefault(owner, now - RESEND_MILLIS) < RESEND_MILLIS) {
            return;
        }
        if (home.membership.view().isRetired(owner)) {
            offeredMillis.put(owner, now);
            owed.forEach(this::drop);
        } else if (home.peers.answers(owner)) {
            offeredMillis.put(owner, now);
            owed.forEach(statement -> home.peers.send(owner, new PeerMessage.HandBack(statement)));
        } else if (isWaiting(owner)) {
            offeredMillis.put(owner, now);
            owed.forEach(statement -> relay.post(owner, statement));
            relay.fetch();
        }
    }

    private boolean isWaiting(int owner) {
        NodeInfo info = home.membership.view().node(owner);
        return info != null
                && info.state() == NodeInfo.State.UP
                && inquiries.stream().anyMatch(closing -> closing.node() == owner);
    }

    private void drop(WitnessStatement statement) {
        home.storage.witness(statement.withoutEvents(), _ -> {});
        home.turn.open();
        dropped.run();
    }
}
