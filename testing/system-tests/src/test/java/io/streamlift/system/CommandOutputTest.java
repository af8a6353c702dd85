package io.streamlift.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.cli.Main;
import io.streamlift.client.AppendResult;
import io.streamlift.client.Events;
import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.stream.Event;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** What the command line prints is what is stored, and its exit code says truly what happened. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class CommandOutputTest {
    private final TestCluster cluster = new TestCluster("command-output", 1);

    CommandOutputTest() throws IOException {}

    @AfterAll
    void stopCluster() {
        cluster.close();
    }

    @Test
    void aReadEndsWhereTheStreamDidWhenItBegan() {
        cluster.blocking.append("hot", TestCluster.oneEvent());
        StringWriter out = new StringWriter() {
            @Override
            public void flush() {
                cluster.blocking.append("hot", TestCluster.oneEvent());
            }
        };

        int exit = Main.commandLine()
                .setOut(new PrintWriter(out))
                .execute(
                        "read",
                        "hot",
                        "--limit",
                        "50",
                        "--connect",
                        cluster.local.process("node-1").address());

        assertThat(exit).isZero();
        assertThat(out.toString()).hasLineCount(1);
    }

    @Test
    void jsonIsPrintedAsItWasWritten() {
        String odd = "[-0.0, 1e2,{\"a\":1,\"a\":2},\"x\\uD83D\",1e9999999999]";
        cluster.blocking.append(
                "odd",
                List.of(
                        new Event(UUID.randomUUID(), "", "{\"user\":7}".getBytes(UTF_8), odd.getBytes(UTF_8), true),
                        new Event(UUID.randomUUID(), "", new byte[] {'1', 0}, "1\n".getBytes(UTF_8), true),
                        Events.json("", "1,\"position\":9"),
                        Events.json("", "[\"a\nb\"]")));

        for (String command : List.of("read odd --json", "tail odd --from 0 --limit 4 --json")) {
            assertThat(cluster.cli(command).succeeded().out().lines())
                    .map(line -> line.substring(line.indexOf("Z\",") + 3))
                    .containsExactly(
                            "\"metadata\":{\"user\":7},\"data\":" + odd + "}",
                            "\"metadata_base64\":\"MQA=\",\"data\":1,\"data_base64\":\"MQo=\"}",
                            "\"data_base64\":\"MSwicG9zaXRpb24iOjk=\"}",
                            "\"data_base64\":\"WyJhCmIiXQ==\"}");
        }
    }

    @Test
    void aReadEndsWithAnErrorWhereItsNextEventsHaveBeenDeleted() {
        cluster.blocking.append(
                "long", Stream.generate(() -> Events.json("", "1")).limit(3_000).toList());
        StringWriter out = new StringWriter() {
            private boolean truncated;

            @Override
            public void flush() {
                if (!truncated) {
                    truncated = true;
                    cluster.client.retention("long").truncateBefore(2_000).join();
                }
            }
        };

        assertThat(read("long", new PrintWriter(out))).isEqualTo(1);
        assertThat(out.toString()).hasLineCount(1_000);
    }

    @Test
    void aReadThatCannotWriteFails() {
        cluster.appendToEach(List.of("unwritten"));
        PrintWriter closed = new PrintWriter(new StringWriter());
        closed.close();

        assertThat(read("unwritten", closed)).isEqualTo(1);
    }

    @Test
    void aDeletionTellsAConflictAndAnUnknownOutcomeFromARefusal() {
        cluster.appendToEach(List.of("doomed"));
        Cli conflict = cluster.cli("stream delete doomed --for-good --expect 0 --json");
        assertThat(conflict.exitCode()).isEqualTo(3);
        assertThat(conflict.jsonLines().getLast().get("next_position").asLong()).isEqualTo(1);

        cluster.local.registry().forEach(LocalProcess::pause);
        Cli timedOut = Cli.run("stream delete doomed --for-good --json --timeout 2 --dir " + cluster.local.dir());
        cluster.local.registry().forEach(LocalProcess::resume);

        assertThat(timedOut.jsonLines().getLast().get("error").asString())
                .isEqualTo(timedOut.exitCode() == 4 ? "unknown" : "refused");
        if (timedOut.exitCode() != 4) {
            assertThat(cluster.blocking.append("doomed", TestCluster.oneEvent()))
                    .isInstanceOf(AppendResult.Appended.class);
        }
    }

    @Test
    void aQuestionThatTheRegistryDoesNotAnswerHasChangedNothing() {
        cluster.local.registry().forEach(LocalProcess::pause);
        try {
            for (String question : List.of(
                    "node list",
                    "registry members",
                    "node safe-to-restart node-1",
                    "settings",
                    "stream defaults",
                    "wave start --all --factor 1 --dry-run",
                    "stream recover --all",
                    "export -")) {
                Cli asked = Cli.run(question + " --timeout 2 --dir " + cluster.local.dir());
                assertThat(asked.exitCode()).as(question + ": " + asked).isEqualTo(1);
                assertThat(asked.err()).doesNotContain("may have been made");
            }
        } finally {
            cluster.local.registry().forEach(LocalProcess::resume);
        }
    }

    @Test
    void aCommandThatFailsAfterItsFirstChangeDoesNotDenyIt() {
        assertThat(cluster.cli("settings --grace-seconds -1").exitCode()).isEqualTo(1);

        Cli half = cluster.cli("settings --default-factor 1 --grace-seconds -1");

        assertThat(half.exitCode()).isEqualTo(4);
        assertThat(half.err()).contains("cannot be negative", "already changed");
    }

    @Test
    void aDrainThatIsTakenBackIsNoFailureThoughItsRebalanceIsRefused() throws IOException {
        try (TestCluster two = new TestCluster("command-output-undrain", 2)) {
            byte[] noise = new byte[900_000];
            new Random(1).nextBytes(noise);
            for (String stream : TestCluster.names("s/", 20)) {
                two.blocking.append(stream, List.of(new Event(UUID.randomUUID(), "", new byte[0], noise, false)));
            }
            String drained = two.homeOf("s/0").name();
            String other = drained.equals("node-1") ? "node-2" : "node-1";
            two.cli("node drain " + drained + " --cap 0.01").succeeded();
            two.cli("wave start --prefix s/ --factor 1 --cap 0.01 --onto " + other)
                    .succeeded();

            Cli undrain = two.cli("node undrain " + drained);

            assertThat(undrain.succeeded().err()).contains("takes streams again", "No rebalance was started");
            assertThat(two.status().nodes()).noneMatch(ClusterStatus.NodeStatus::draining);
        }
    }

    private int read(String stream, PrintWriter out) {
        return Main.commandLine()
                .setOut(out)
                .setErr(new PrintWriter(new StringWriter()))
                .execute(
                        "read",
                        stream,
                        "--timeout",
                        "90",
                        "--dir",
                        cluster.local.dir().toString());
    }
}
