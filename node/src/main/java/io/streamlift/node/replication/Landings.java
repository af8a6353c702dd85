package io.streamlift.node.replication;

import io.streamlift.node.peer.PeerMessage;
import io.streamlift.node.peer.Sender;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Answers the entries of flights: those of one flight that wait for the same journal batch share one message. */
final class Landings {
    /** Stands for all the batches that are durable already. */
    private static final long DURABLE = -1;

    private final class Part implements Runnable {
        final Sender leader;
        final PeerMessage.Flight flight;
        final long batch;
        final int first;
        final BitSet entries = new BitSet();
        boolean sent;

        Part(Sender leader, PeerMessage.Flown flown, long batch) {
            this.leader = leader;
            this.flight = flown.flight();
            this.batch = batch;
            this.first = flown.index();
        }

        boolean takes(Sender sender, PeerMessage.Flown flown, long awaited) {
            return !sent
                    && batch == awaited
                    && flown.index() >= first
                    && flight.number() == flown.flight().number()
                    && flight.shard() == flown.flight().shard()
                    && leader.node() == sender.node()
                    && leader.boot() == sender.boot();
        }

        @Override
        public void run() {
            sent = true;
            shard.peers.send(leader.node(), new PeerMessage.Landed(leader.boot(), flight, first, entries));
        }
    }

    private final ReplicationContext shard;
    private @Nullable Part lastDurable;
    private @Nullable Part lastWaiting;

    Landings(ReplicationContext shard) {
        this.shard = shard;
    }

    /** P1: answers the entry once that batch is durable. */
    void add(Sender leader, PeerMessage.Flown flown, long batch) {
        long awaited = shard.journal.isDurable(batch) ? DURABLE : batch;
        Part part = awaited == DURABLE ? lastDurable : lastWaiting;
        if (part == null || !part.takes(leader, flown, awaited)) {
            part = new Part(leader, flown, awaited);
            if (awaited == DURABLE) {
                lastDurable = part;
                shard.turn.defer(part);
            } else {
                lastWaiting = part;
                shard.journal.afterDurable(batch, part);
            }
        }
        part.entries.set(flown.index() - part.first);
    }
}
