package io.streamlift.node.rejoin;

import io.streamlift.node.log.Births;
import io.streamlift.node.log.StreamRun;
import io.streamlift.node.loop.Countdown;
import io.streamlift.node.peer.PeerMessage;
import io.streamlift.node.replica.ShardContext;
import io.streamlift.node.shard.Shards;
import io.streamlift.node.stats.Stat;
import io.streamlift.protocol.registry.DiskStanding;
import io.streamlift.storage.WitnessStatement;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * An owner's side of handing events back (P5). A disk that lacks the events which a witness holds looks the same whether the power failed
 * during their flush, or they were acknowledged and the disk is a copy from just before. So it takes them in either case, and the witness's
 * testimony counts for it only afterwards.
 *
 * <pre>
 *   the events are from                      the witness drops them
 *   this boot                                for a position that covers them
 *   an earlier one, and the disk is admitted at once
 *   an earlier one, and it awaits testimony  once the disk has them, and the registry would call any copy from before that old
 *   the same, but beyond the disk's end      not for this disk, since a longer one may follow it and need them
 * </pre>
 *
 * Modelled in testing/spec/model/witnesses.pml.
 */
public final class HandBackReceiver {
    private final Shards shards;
    private final ShardContext home;
    private final HandBackRelay relay;
    private final Runnable taken;
    private final long startPosition;

    /** {@code taken} is told when a witness is free to testify. */
    public HandBackReceiver(Shards shards, HandBackRelay relay, Runnable taken) {
        this.relay = relay;
        this.shards = shards;
        this.taken = taken;
        home = shards.home();
        startPosition = home.journal.durablePosition();
    }

    /** To be called with each heartbeat. */
    public void tick() {
        if (home.membership.disk() == DiskStanding.AWAITS_WITNESSES) {
            relay.fetch();
        }
    }

    public void receive(int witness, WitnessStatement statement) {
        int boot = statement.disk().boot();
        if (statement.disk().node() != home.self() || boot > home.membership.boot()) {
            return;
        }
        if (boot == home.membership.boot()) {
            ShardContext shard = shards.get(statement.shard() % shards.count()).context();
            shard.host.execute(() -> shard.witnessClient.restate(witness, statement.serial()));
        } else if (home.membership.disk() != DiskStanding.AWAITS_WITNESSES) {
            release(witness, statement);
        } else if (statement.disk().position() <= startPosition) {
            takeBack(witness, statement);
        }
    }

    private void takeBack(int witness, WitnessStatement statement) {
        AtomicBoolean unreported = new AtomicBoolean();
        shards.share(
                StreamRun.readAll(statement.events()),
                StreamRun::stream,
                (shard, runs, done) -> store(
                        shard.context(),
                        runs,
                        () -> shard.context().registryClient.witness(witnessed -> {
                            unreported.compareAndSet(false, !witnessed);
                            done.run();
                        })),
                () -> {
                    if (!unreported.get()) {
                        release(witness, statement);
                        taken.run();
                    }
                });
    }

    /** No stream at factor 1 has been led since. One that a run does not continue has it already, or the disk is old by its position. */
    private static void store(ShardContext shard, List<StreamRun> runs, Runnable durable) {
        Runnable one = Countdown.of(runs.size(), durable);
        for (StreamRun each : runs) {
            shard.cache.with(each.stream(), replica -> {
                if (each.continues(replica.state()) && shard.membership.disk() == DiskStanding.AWAITS_WITNESSES) {
                    shard.stats.add(Stat.EVENTS_TAKEN_BACK, each.run().events().count());
                    shard.replicas.append(replica, each.run(), Births.NONE);
                }
                shard.replicas.afterDurable(replica, one);
            });
        }
    }

    private void release(int witness, WitnessStatement statement) {
        home.peers.send(witness, new PeerMessage.TakenBack(statement.withoutEvents()));
        if (!home.peers.answers(witness)) {
            relay.post(witness, statement.withoutEvents());
        }
    }
}
