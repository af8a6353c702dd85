package io.streamlift.node.outbox;

import io.streamlift.node.peer.PeerMessage;
import io.streamlift.storage.WitnessStatement;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells the witnesses how far the journal had come once it held one shard's last change of retention at factor 1. Nothing waits for
 * that, since the registry keeps the change. But a salvage has no registry, and must notice a copy of this disk from before.
 */
final class DeletionNotices {
    private static final long REPEAT_MILLIS = 1_000;

    private final Peers peers;
    private final Set<Integer> informed = new HashSet<>();
    private @Nullable WitnessStatement latest;
    private long sentMillis;

    DeletionNotices(Peers peers) {
        this.peers = peers;
    }

    void add(WitnessStatement notice, WitnessPanel panel, long nowMillis) {
        if (latest == null || !latest.covers(notice)) {
            latest = notice;
            informed.clear();
            send(notice, panel, nowMillis);
        }
    }

    void answered(int witness, long serial) {
        if (latest != null && serial >= latest.serial()) {
            informed.add(witness);
        }
    }

    void tick(WitnessPanel panel, long nowMillis) {
        if (latest != null && nowMillis - sentMillis >= REPEAT_MILLIS) {
            send(latest, panel, nowMillis);
        }
    }

    private void send(WitnessStatement notice, WitnessPanel panel, long nowMillis) {
        sentMillis = nowMillis;
        panel.ids().stream()
                .filter(witness -> !informed.contains(witness))
                .forEach(witness -> peers.send(witness, new PeerMessage.Attest(panel.version(), 0, notice)));
    }
}
