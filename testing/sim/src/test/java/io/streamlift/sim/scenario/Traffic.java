package io.streamlift.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A writer that appends at a steady rate, whether or not it is answered. */
final class Traffic {
    private final SimulatedCluster cluster;
    private final SimStream stream;
    private final Duration period;
    private final Map<String, CompletableFuture<SimClient.Outcome>> sent = new LinkedHashMap<>();
    private long slowestNanos;
    private boolean stopped;

    Traffic(SimulatedCluster cluster, SimStream stream, Duration period) {
        this.cluster = cluster;
        this.stream = stream;
        this.period = period;
        send();
    }

    /** Gives the stream a past of about so many kilobytes. */
    static void fill(SimStream stream, int kilobytes) {
        String[] batch = Collections.nCopies(16, "x".repeat(1_000)).toArray(String[]::new);
        for (int written = 0; written < kilobytes; written += batch.length) {
            stream.appendAndAwaitAck(batch);
        }
    }

    /** Stops, waits for every answer, and requires each append to have been acknowledged and to be there once. */
    void finishWithNothingLost() {
        stopped = true;
        sent.values().forEach(outcome -> assertThat(cluster.await(outcome)).isEqualTo(SimClient.Outcome.STORED));
        assertThat(stream.readAll().stream().filter(sent::containsKey).sorted().toList())
                .isEqualTo(sent.keySet().stream().sorted().toList());
    }

    /** In simulated time, which no load on the machine can change. */
    Duration slowest() {
        return Duration.ofNanos(slowestNanos);
    }

    private void send() {
        if (!stopped) {
            long began = cluster.world().nowNanos();
            String text = "at " + began;
            sent.put(
                    text,
                    stream.append(text)
                            .whenComplete((_, _) -> slowestNanos =
                                    Math.max(slowestNanos, cluster.world().nowNanos() - began)));
            cluster.world().after(period, this::send);
        }
    }
}
