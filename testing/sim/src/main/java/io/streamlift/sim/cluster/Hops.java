package io.streamlift.sim.cluster;

import io.streamlift.sim.world.Network;
import io.streamlift.sim.world.Wire;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One direction of a client's connection: one pipe, or two with a relay between them, which forwards only while its process runs. */
final class Hops {
    private final Wire.Pipe first;
    private final Wire.@Nullable Pipe second;
    private final Supplier<@Nullable Life> relay;
    private long bytesInRelay;

    Hops(Network.Endpoint from, Network.Endpoint to, Runnable broke) {
        first = from.to(to).openPipe(broke);
        second = null;
        relay = () -> null;
    }

    Hops(
            Network.Endpoint from,
            Network.Endpoint via,
            Network.Endpoint to,
            Supplier<@Nullable Life> relay,
            Runnable broke) {
        first = from.to(via).openPipe(broke);
        second = via.to(to).openPipe(broke);
        this.relay = relay;
    }

    void send(int bytes, Runnable arrival) {
        Wire.Pipe onward = second;
        first.send(bytes, onward == null ? arrival : () -> forward(onward, bytes, arrival));
    }

    long unsentBytes() {
        return first.unsentBytes() + bytesInRelay + (second == null ? 0 : second.unsentBytes());
    }

    private void forward(Wire.Pipe onward, int bytes, Runnable arrival) {
        Life life = relay.get();
        bytesInRelay += bytes;
        if (life != null) {
            life.input.execute(() -> {
                bytesInRelay -= bytes;
                onward.send(bytes, arrival);
            });
        }
    }
}
