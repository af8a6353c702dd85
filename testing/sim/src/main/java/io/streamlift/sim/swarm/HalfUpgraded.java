package io.streamlift.sim.swarm;

import io.streamlift.node.outbox.RegistryClient;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimTail;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Dice;
import io.streamlift.sim.world.Network;
import io.streamlift.sim.world.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * A drill that checks P7 from end to end. Gateways tail many streams of one node, a wave takes a few of those to factor 3,
 * and then the node is lost. On each upgraded stream an append, a read and the tail must all be served within the time
 * of one failover, however many streams beside them are down.
 *
 * @param streams how many are tailed, of which one in {@value #ONE_IN} is upgraded
 * @param gateways how many clients share them
 * @param registryDown whether the registry falls silent at the same moment
 * @param busy whether the gateways also append to every stream that is down, once the node has been lost
 */
public record HalfUpgraded(int streams, int gateways, Loss loss, boolean registryDown, boolean busy) {
    private static final int FACTOR = 3;
    private static final int ONE_IN = 20;
    private static final int OPENED_AT_ONCE = 500;

    /** How the node is lost, and how long a failover may then take. */
    public enum Loss {
        /** Its connections close, so nobody waits for a timeout. */
        KILL(Duration.ofMillis(500)),

        /** A client misses the node of an idle tail after 1.2 s. Members that were not watching it need 0.8 s more. */
        PAUSE(Duration.ofMillis(2_500)),

        CUT_OFF(Duration.ofMillis(2_500));

        private final Duration limit;

        Loss(Duration limit) {
            this.limit = limit;
        }
    }

    private record Watched(SimStream stream, SimClient gateway, SimTail tail) {}

    private record Owed(SimStream stream, String what, BooleanSupplier served) {}

    static HalfUpgraded draw(Dice dice) {
        return new HalfUpgraded(
                (int) dice.spread(100, 4_000),
                dice.pick(List.of(1, 1, 3)),
                dice.pick(List.of(Loss.values())),
                dice.chance(0.5),
                dice.chance(0.3));
    }

    /** The cluster must be healthy, with three nodes or more, and the owner must be the home of some slots. */
    public void play(SimulatedCluster cluster, SimNode owner) {
        cluster.world().note("seed", this + " around " + owner);
        cluster.registry().administer(new AdminRequest.SetDefaultFactor(1));
        cluster.runFor(Duration.ofSeconds(2));
        List<SimClient> clients = IntStream.range(0, gateways)
                .mapToObj(_ -> cluster.addPatientClient())
                .toList();
        // The streams that will be down come first, and so are ahead in any queue that they share with the others.
        List<Watched> others = watch(cluster, owner, clients, "half/rest/", streams - streams / ONE_IN);
        List<Watched> upgraded = watch(cluster, owner, clients, "half/up/", streams / ONE_IN);
        SimClient poster = cluster.addPatientClient();
        read(poster, upgraded.getFirst().stream());
        long wave = cluster.startWave(
                WaveSpec.of(Selection.ofPrefix("half/up/"), FACTOR).withExistingOnly(true));
        cluster.runUntil(() -> cluster.wave(wave).hasEnded());
        cluster.runFor(Duration.ofSeconds(1));

        if (registryDown) {
            cutOff(cluster, cluster.registry().endpoint());
        }
        switch (loss) {
            case KILL -> owner.kill();
            case PAUSE -> owner.pause();
            case CUT_OFF -> cutOff(cluster, owner.endpoint());
        }
        if (busy) {
            others.forEach(each -> append(each.gateway(), each.stream()));
        }
        List<Owed> owed = new ArrayList<>();
        List<Owed> owedAfterSearch = new ArrayList<>();
        for (Watched each : upgraded) {
            List<Owed> calls = registryDown && !isOnItsSlot(cluster, each.stream()) ? owedAfterSearch : owed;
            calls.add(append(poster, each.stream()));
            calls.add(new Owed(each.stream(), "a tail", () -> each.tail().nextPosition() > 0));
            // Unlike its tail, the gateway's other calls know nothing of the upgrade.
            calls.add(append(each.gateway(), each.stream()));
            calls.add(read(each.gateway(), each.stream()));
        }

        cluster.runFor(loss.limit);
        requireServed(owed, loss.limit);
        if (!owedAfterSearch.isEmpty()) {
            // The search waits once for the registry, and a tenth of a second at each node that does not hold the
            // stream (docs/guide/java.md).
            int asked = cluster.nodes().size() - FACTOR;
            Duration search = Duration.ofMillis(
                    Math.min(RegistryClient.PATIENCE_MILLIS * asked, RegistryClient.PATIENCE_MILLIS + 100L * asked));
            cluster.runFor(search);
            requireServed(owedAfterSearch, loss.limit.plus(search));
            cluster.count("drills_with_streams_off_their_slot");
        }
        cluster.count("half_upgraded_drills");
    }

    private void requireServed(List<Owed> owed, Duration limit) {
        List<Owed> late =
                owed.stream().filter(each -> !each.served().getAsBoolean()).toList();
        if (!late.isEmpty()) {
            throw new Violation(
                    "P7",
                    "%s: %s and %d more calls were not served in %d ms, though their streams have a majority, in %s"
                            .formatted(
                                    late.getFirst().stream(),
                                    late.getFirst().what(),
                                    late.size() - 1,
                                    limit.toMillis(),
                                    this));
        }
    }

    private static List<Watched> watch(
            SimulatedCluster cluster, SimNode owner, List<SimClient> clients, String prefix, int count) {
        List<Watched> all = new ArrayList<>();
        for (int number = 0; all.size() < count; number++) {
            StreamName name = StreamName.of(prefix + number);
            if (cluster.registry().view().slotOf(name).get(0) == owner.id()) {
                SimStream stream = cluster.stream(name);
                SimClient gateway = clients.get(all.size() % clients.size());
                SimTail tail = gateway.subscribe(stream, Request.END);
                all.add(new Watched(stream, gateway, tail));
                if (all.size() % OPENED_AT_ONCE == 0) {
                    cluster.runUntil(() -> tail.nextPosition() == 0);
                }
            }
        }
        all.forEach(each -> cluster.runUntil(() -> each.tail().nextPosition() == 0));
        return all;
    }

    /**
     * Whether the node that a new call asks once the owner has gone holds the stream. A wave may have passed over it, and
     * it would then wait a second for a silent registry, even if no stream were down.
     */
    private static boolean isOnItsSlot(SimulatedCluster cluster, SimStream stream) {
        return stream.record()
                .quorum()
                .contains(cluster.registry().view().slotOf(stream.name()).get(1));
    }

    private static void cutOff(SimulatedCluster cluster, Network.Endpoint victim) {
        cluster.network().endpoints().stream()
                .filter(other -> !other.equals(victim))
                .forEach(other -> cluster.cut(victim, other));
    }

    private static Owed append(SimClient client, SimStream stream) {
        AtomicBoolean stored = new AtomicBoolean();
        client.append(
                stream,
                stream.prepare(Request.ANY_POSITION, "news"),
                outcome -> stored.set(outcome == SimClient.Outcome.STORED));
        return new Owed(stream, "an append", stored::get);
    }

    private static Owed read(SimClient client, SimStream stream) {
        AtomicBoolean read = new AtomicBoolean();
        client.read(stream, 0, 1, false, page -> read.set(page.isPresent()));
        return new Owed(stream, "a read", read::get);
    }
}
