package io.streamlift.node.agent;

import io.streamlift.node.replica.ShardContext;
import io.streamlift.node.shard.Shards;
import io.streamlift.protocol.registry.Job;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.SampledAppend;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Sends the registry samples of this node's appends, from which it tells how much of a wave's traffic has reached the goal. A node that only
 * takes streams is given no job, so it learns of a wave from the answers.
 */
final class AppendReporter {
    private static final long IN_WAVE_MILLIS = 1_000;
    private static final long OTHERWISE_MILLIS = 5_000;

    private final Shards shards;
    private final ShardContext home;
    private long takenMillis;
    private boolean wanted;
    private boolean asking;

    AppendReporter(Shards shards) {
        this.shards = shards;
        home = shards.home();
        takenMillis = home.nowMillis();
    }

    /** Takes the jobs of each answer to a heartbeat. */
    void update(List<Job> jobs) {
        wanted |= jobs.stream().anyMatch(job -> job.kind() == Job.Kind.WAVE);
        if (asking || home.nowMillis() - takenMillis < (wanted ? IN_WAVE_MILLIS : OTHERWISE_MILLIS)) {
            return;
        }
        asking = true;
        takenMillis = home.nowMillis();
        List<List<SampledAppend>> byShard = new ArrayList<>(Collections.nCopies(shards.count(), List.of()));
        shards.ask(
                (shard, done) -> {
                    byShard.set(
                            shard.context().index,
                            shard.context().meter.byStream.take());
                    done.run();
                },
                () -> send(byShard.stream().flatMap(List::stream).toList()));
    }

    private void send(List<SampledAppend> sample) {
        if (sample.isEmpty()) {
            asking = false;
            return;
        }
        home.host.ask(new NodeRequest.ReportAppends(wanted ? sample : List.of()), reply -> {
            asking = false;
            wanted = reply instanceof RegistryReply.Sampling sampling && sampling.wanted();
        });
    }
}
