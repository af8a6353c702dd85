package io.streamlift.node.batch;

import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.registry.Fitness;
import java.util.List;

/** The verdicts of all of a node's {@link LoadMonitor}s, as one shard last read them. The worst shard speaks for the node. */
public final class NodeLoad {
    private final List<LoadMonitor> shards;
    private Response.Window window = new Response.Window(Response.Window.LEAST, false);
    private Fitness fitness = Fitness.BUSY;

    public NodeLoad(List<LoadMonitor> shards) {
        this.shards = shards;
    }

    public void tick(int shard, LoadMonitor.Sample sample) {
        shards.get(shard).tick(sample);
        fitness = shards.stream().map(LoadMonitor::fitness).reduce(Fitness.FIT, Fitness::worse);
        window = new Response.Window(
                shards.stream().mapToInt(LoadMonitor::window).min().orElseThrow(),
                shards.stream().anyMatch(LoadMonitor::isStruggling));
    }

    public Response.Window window() {
        return window;
    }

    public Fitness fitness() {
        return fitness;
    }

    /** Whether the node should give away the streams that it leads. */
    public boolean isStruggling() {
        return window.slow();
    }
}
