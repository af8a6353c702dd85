package io.streamlift.cli.wave;

import io.streamlift.cli.session.Output;
import io.streamlift.cli.session.Target;
import io.streamlift.protocol.registry.AdminRequest;
import java.util.UUID;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "rebalance",
        header = "Spread streams evenly over all nodes.",
        description = "Run it after adding nodes, or when hot streams share one. It starts a wave that keeps each"
                + " stream's factor.")
public final class RebalanceCommand implements Callable<Integer> {
    @Mixin
    Cap cap;

    @Mixin
    Watch watch;

    @Mixin
    Target target;

    @Mixin
    Output output;

    @Override
    public Integer call() throws InterruptedException {
        return watch.show(target, new AdminRequest.Rebalance(UUID.randomUUID(), cap.bytesPerSecond()), output);
    }
}
