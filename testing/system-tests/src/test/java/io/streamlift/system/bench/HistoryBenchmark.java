package io.streamlift.system.bench;

import io.streamlift.local.ClusterOptions;
import io.streamlift.local.LocalCluster;
import io.streamlift.local.LocalProcess;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * Not a test: measures one whole node, with a heap of 2 GiB, that holds much history. Linux only. Run it from the top of a checkout.
 *
 * <p>The first argument is a directory, which a later run can go on with. Each of the others is either a number of gigabytes of payload to
 * fill the node up to, as fast as it goes, or {@code measure}.
 */
public final class HistoryBenchmark {
    private static final int HEAP_MIB = 2048;

    private final LocalProcess node;
    private final ChatLoad load;

    private HistoryBenchmark(LocalProcess node, ChatLoad load) {
        this.node = node;
        this.load = load;
    }

    public static void main(String[] args) throws Exception {
        Path directory = Path.of(args[0], "cluster");
        boolean exists = LocalCluster.existsIn(directory);
        ClusterOptions options = ClusterOptions.of(1).withLoops(1).withHeapMib(HEAP_MIB);
        try (LocalCluster cluster = exists ? LocalCluster.open(directory) : LocalCluster.start(directory, options)) {
            if (exists) {
                cluster.start(cluster.processes());
            }
            LocalProcess node = cluster.nodes().getFirst();
            try {
                HistoryBenchmark benchmark = new HistoryBenchmark(node, new ChatLoad(node.address()));
                for (int i = 1; i < args.length; i++) {
                    if (args[i].equals("measure")) {
                        // Without two peers to witness its appends, a node would ask the registry, which is much
                        // slower.
                        if (cluster.nodes().size() == 1) {
                            cluster.addNodes(2);
                        }
                        benchmark.measure();
                    } else {
                        benchmark.fill(Double.parseDouble(args[i]));
                    }
                }
            } finally {
                cluster.stop();
            }
        }
    }

    private void fill(double gigabytes) throws Exception {
        long began = System.nanoTime();
        long before = load.payloadBytes();
        double cpu = node.cpuSeconds();
        load.fillTo((long) (gigabytes * 1e9));
        System.out.printf(
                "filled at %.0f MB/s and %.1f ns a byte; %d MiB resident; %s%n",
                (load.payloadBytes() - before) * 1e3 / (System.nanoTime() - began),
                (node.cpuSeconds() - cpu) * 1e9 / (load.payloadBytes() - before),
                node.residentBytes() >> 20,
                shape());
    }

    private void measure() throws Exception {
        node.stop();
        System.out.printf("start after a stop, with a cold page cache: %.1f s%n", coldStartSeconds());
        System.out.println("last pages, cold: " + load.readLastPages(2000));
        var _ = load.appendAtPeak(20);
        System.out.println("appends: " + load.appendAtPeak(60));
        System.out.printf("%d MiB resident; %s%n", node.residentBytes() >> 20, shape());
        run(
                System.getProperty("java.home") + "/bin/jcmd",
                String.valueOf(node.pid().orElseThrow()),
                "GC.run");
        System.out.printf("live heap: %.0f MiB%n", metric("heap_used_bytes") / (1 << 20));
        node.kill();
        System.out.printf("start after a kill, with a cold page cache: %.1f s%n", coldStartSeconds());
        node.stop();
        PageCosts.print(node.dataDir().resolve("node"));
        node.start();
    }

    private double coldStartSeconds() throws IOException, InterruptedException {
        try (Stream<Path> files = Files.walk(node.dataDir())) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                run("dd", "if=" + file, "iflag=nocache", "count=0", "status=none");
            }
        }
        long began = System.nanoTime();
        node.start();
        return (System.nanoTime() - began) / 1e9;
    }

    private String shape() throws IOException {
        return "%.1f GB of payload in %.2f GB; %.0f runs of states and %.0f of history; %.0f MB to merge"
                .formatted(
                        load.payloadBytes() / 1e9,
                        metric("disk_used_bytes") / 1e9,
                        metric("store_state_runs"),
                        metric("store_history_runs"),
                        metric("store_merge_backlog_bytes") / 1e6);
    }

    private double metric(String name) throws IOException {
        try (InputStream in = URI.create(node.http() + "/metrics").toURL().openStream()) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> line.startsWith("streamlift_" + name))
                    .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                    .sum();
        }
    }

    private static void run(String... command) throws IOException, InterruptedException {
        new ProcessBuilder(command)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start()
                .waitFor();
    }
}
