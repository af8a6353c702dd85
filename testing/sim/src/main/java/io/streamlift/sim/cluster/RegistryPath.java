package io.streamlift.sim.cluster;

import io.streamlift.sim.world.Network;
import io.streamlift.sim.world.SimProcess;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * The way from one process to the registry. The real link is not simulated, so this plays its part: a second after the direct
 * path has failed a request, it sends that and later ones through a peer, until the direct path is whole again.
 */
final class RegistryPath {
    private static final Duration SILENCE = Duration.ofMillis(1_100);

    private final SimNode machine;
    private final SimulatedCluster cluster;
    private boolean givenUpOnDirect;

    RegistryPath(SimNode machine) {
        this.machine = machine;
        this.cluster = machine.cluster;
    }

    /** Carries a request. {@code atRegistry} runs when it arrives, and is given the way back for the answer. */
    void carry(SimProcess.Loop loop, Consumer<Executor> atRegistry) {
        Network.Endpoint registry = cluster.registry().endpoint();
        boolean direct = isWhole(machine.endpoint(), registry) || !cluster.relaysRegistryTraffic();
        givenUpOnDirect &= !direct;
        if (givenUpOnDirect && relay(atRegistry)) {
            return;
        }
        machine.endpoint()
                .to(registry)
                .carry(
                        0,
                        () -> atRegistry.accept(
                                answer -> registry.to(machine.endpoint()).carry(0, answer)));
        if (!direct) {
            loop.schedule(SILENCE.toMillis(), () -> givenUpOnDirect = relay(atRegistry));
        }
    }

    private boolean relay(Consumer<Executor> atRegistry) {
        Network.Endpoint registry = cluster.registry().endpoint();
        for (SimNode peer : cluster.nodes()) {
            Life life = peer.life();
            // A node learns of its peers from the registry, so one that is starting has none to ask.
            if (machine.isServing()
                    && !peer.equals(machine)
                    && life != null
                    && life.isServing()
                    && !life.process.isPaused()
                    && isWhole(machine.endpoint(), peer.endpoint())
                    && isWhole(peer.endpoint(), registry)) {
                cluster.count("relayed_registry_requests");
                pass(
                        machine.endpoint(),
                        life,
                        registry,
                        () -> atRegistry.accept(answer -> pass(registry, life, machine.endpoint(), answer)));
                return true;
            }
        }
        return false;
    }

    private static void pass(Network.Endpoint from, Life relay, Network.Endpoint to, Runnable arrival) {
        Network.Endpoint via = relay.machine.endpoint();
        from.to(via).carry(0, () -> relay.input.execute(() -> via.to(to).carry(0, arrival)));
    }

    private static boolean isWhole(Network.Endpoint one, Network.Endpoint other) {
        return !one.to(other).isCut() && !other.to(one).isCut();
    }
}
