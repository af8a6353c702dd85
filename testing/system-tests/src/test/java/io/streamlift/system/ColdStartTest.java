package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.local.ClusterOptions;
import io.streamlift.local.LocalCluster;
import io.streamlift.local.LocalProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a node does at its start, so that its first clients need not wait for the JVM. */
class ColdStartTest {
    private static final Path JCMD = Path.of(System.getProperty("java.home"), "bin", "jcmd");
    private static final String QUICK_START = "streamlift.quickStart";

    private final String usualSetting = System.getProperty(QUICK_START, "false");

    @BeforeEach
    void startNodesAsUsersDo() {
        System.clearProperty(QUICK_START);
    }

    @AfterEach
    void startNodesAsTestsDo() {
        System.setProperty(QUICK_START, usualSetting);
    }

    @Test
    void aNodeLoadsTheCodeOfHttpAndGrpcWithNoClient() throws Exception {
        LocalCluster local = LocalCluster.start(
                Files.createTempDirectory("streamlift-cold"),
                ClusterOptions.of(1).withHeapMib(512),
                false);
        try (TestCluster _ = new TestCluster("cold", local)) {
            LocalProcess node = local.nodes().getFirst();

            TestCluster.eventually(
                    "it has served a subscription", () -> classesOf(node).contains("kurrent.SubscribeCall/"));

            assertThat(classesOf(node)).contains("kurrent.BatchAppendCall/", "http.BatchRoute$$Lambda");
            assertThat(node.log()).content().doesNotContain("The warm-up of HTTP");
        }
    }

    @Test
    void aNewNodeWithOneCoreWarmsUpBeforeItJoinsButNotWhenItRestarts() throws Exception {
        LocalCluster local = LocalCluster.start(
                Files.createTempDirectory("streamlift-one-core"),
                ClusterOptions.of(1).withHeapMib(512).withSmallNodes(),
                false);
        try (TestCluster _ = new TestCluster("one-core", local)) {
            LocalProcess node = local.nodes().getFirst();
            assertThat(classesOf(node)).contains("warmup.Rehearsal/");

            node.kill();
            node.start();

            assertThat(node.log()).content().containsOnlyOnce("before it joins");
        }
    }

    private static String classesOf(LocalProcess process) {
        try {
            return new ProcessBuilder(
                            JCMD.toString(), Long.toString(process.pid().orElseThrow()), "VM.class_hierarchy")
                    .start()
                    .inputReader()
                    .readAllAsString();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
