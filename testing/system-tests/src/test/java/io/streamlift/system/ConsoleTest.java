package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.registry.Timeline;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** What an operator sees of a secured cluster: the console in a real browser, the metrics, and the described API. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ConsoleTest {
    private final TestCluster cluster = new TestCluster("console", 4, true);

    ConsoleTest() throws IOException {}

    @AfterAll
    void stopCluster() {
        cluster.close();
    }

    @Test
    void theConsoleShowsAndSteersARealCluster() throws Exception {
        NodeJs.require("chromium");
        run("console/live.test.js");
    }

    @Test
    void theConsoleShowsTheFeedsGroups() throws Exception {
        NodeJs.require("chromium");
        runWithFeed("console/feed.test.js");
    }

    @Test
    void theConsoleJudgesAThousandNodes() throws Exception {
        NodeJs.require("chromium");
        run("console/large.test.js");
    }

    @Test
    void theConsoleNeverCallsSlowAppendsSafe() throws Exception {
        run("console/verdict.test.js");
    }

    @Test
    void everyAnswerFitsTheOpenApiDescription() throws Exception {
        runWithFeed("console/api.test.js");
    }

    @Test
    void promtoolAcceptsTheMetricsAndTheAlerts() throws Exception {
        NodeJs.require("promtool");
        runWithFeed("console/metrics.test.js");
    }

    @Test
    void everyQueryOfTheDashboardGivesDataInARealPrometheus() throws Exception {
        NodeJs.require("prometheus");
        runWithFeed("console/dashboard.test.js");
    }

    @Test
    void theConsolesFilesAreFormatted() throws Exception {
        run("console/format.test.js");
    }

    @Test
    void thePlottedPastOutlastsTheRegistrysLeader() throws Exception {
        cluster.appendToEach(TestCluster.names("plotted/", 50));
        TestCluster.eventually(
                "the appends are plotted",
                () -> busyPoints().stream().mapToLong(Timeline.Point::appends).sum() >= 50);
        Timeline.Point seen = busyPoints().getLast();
        LocalProcess leader = cluster.local.registryLeader().orElseThrow();

        leader.kill();

        assertThat(busyPoints()).contains(seen);
        assertThat(seen.p99Micros()).isPositive();
        cluster.local.start(List.of(leader));
    }

    private List<Timeline.Point> busyPoints() {
        return cluster.client.admin().activity(600).join().points().stream()
                .filter(point -> point.appends() > 0)
                .toList();
    }

    private void runWithFeed(String script) throws IOException, InterruptedException {
        cluster.cli("feed enable --partitions 2").succeeded();
        cluster.cli("backup create " + cluster.local.dir().resolve("backup") + " --unpaced")
                .succeeded();
        cluster.cli("registry export " + cluster.local.dir().resolve("export")).succeeded();
        try {
            run(script);
        } finally {
            cluster.cli("feed disable").succeeded();
        }
    }

    private void run(String script) throws IOException, InterruptedException {
        NodeJs.install();
        Path dir = cluster.local.dir();
        NodeJs.run(
                script,
                Map.of(
                        "CLUSTER",
                        Cli.run("cluster status --json --dir " + dir).json().toString(),
                        "NODE_EXTRA_CA_CERTS",
                        dir.resolve("certs/ca.pem").toString(),
                        "ADMIN_TOKEN",
                        Files.readString(dir.resolve("admin.token")).strip(),
                        "MEMBERS",
                        cluster.local.processes().stream()
                                .filter(process -> !cluster.local.nodes().contains(process))
                                .map(LocalProcess::http)
                                .collect(Collectors.joining(" ")),
                        "OPERATOR_TOKEN",
                        cluster.cli("token create operator --operate  --json")
                                .json()
                                .get("token")
                                .asString(),
                        "READER_TOKEN",
                        cluster.json("token create reader --read chat/")
                                .get("token")
                                .asString()));
    }
}
