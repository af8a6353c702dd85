package io.streamlift.system;

import io.streamlift.local.LocalProcess;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Kills, freezes and restarts nodes at random under typescript/test/faults.test.ts, which checks what its clients saw. Set SEED for other faults. */
class TypeScriptFaultTest {
    private static final long SEED = Long.parseLong(Objects.requireNonNullElse(System.getenv("SEED"), "1"));

    private enum Fault {
        KILL,
        FREEZE,
        STOP
    }

    @Test
    void nothingIsLostRepeatedOrOutOfOrder(@TempDir Path dir) throws Exception {
        TypeScriptProject project = TypeScriptProject.in(dir);
        try (TestCluster cluster = new TestCluster("typescript-faults", 4)) {
            cluster.cli("settings --default-factor 3 --grace-seconds 3600").succeeded();
            cluster.cli("feed enable --partitions 4").succeeded();
            var clients = new FutureTask<>(() -> project.run(
                    Map.of("NODES", TypeScriptProject.addressesOf(cluster), "SEED", Long.toString(SEED)),
                    "node",
                    "test/faults.test.js"));
            Thread thread = Thread.ofPlatform().start(clients);
            try {
                TestCluster.eventually("the load runs", () -> Files.exists(dir.resolve("running")) || clients.isDone());
                Random random = new Random(SEED);
                // Each node is hit once, so every client loses the node that it uses.
                List<LocalProcess> victims = new ArrayList<>(cluster.local.nodes());
                Collections.shuffle(victims, random);
                List<Fault> faults = new ArrayList<>(List.of(Fault.KILL, Fault.KILL, Fault.FREEZE, Fault.STOP));
                Collections.shuffle(faults, random);
                for (int i = 0; i < victims.size() && !clients.isDone(); i++) {
                    Thread.sleep(random.nextInt(500, 3_000));
                    inflict(faults.get(i), victims.get(i), random);
                    TestCluster.eventually(
                            "the node is whole again",
                            () -> cluster.status().nodes().stream().allMatch(node -> node.proven()));
                }
                Files.createFile(dir.resolve("over"));
                System.out.println(clients.get());
            } finally {
                thread.interrupt();
                thread.join();
            }
        }
    }

    private static void inflict(Fault fault, LocalProcess node, Random random) throws InterruptedException {
        System.out.println("Seed " + SEED + ": " + fault + " " + node);
        switch (fault) {
            case KILL -> node.kill();
            case STOP -> node.stop();
            case FREEZE -> node.pause();
        }
        Thread.sleep(fault == Fault.FREEZE ? random.nextInt(8_000, 12_000) : random.nextInt(3_000));
        if (fault == Fault.FREEZE) {
            node.resume();
        } else {
            node.start();
        }
    }
}
