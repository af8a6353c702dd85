package io.streamlift.system;

import static io.streamlift.client.BlockingClient.await;
import static io.streamlift.system.StreamContents.eventsOf;
import static io.streamlift.system.StreamContents.fill;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.client.AppendResult;
import io.streamlift.client.ClientOptions;
import io.streamlift.client.Credentials;
import io.streamlift.client.Events;
import io.streamlift.client.StreamliftClient;
import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.access.Token;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.ImportedBirths;
import io.streamlift.protocol.stream.StreamName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ExportImportTest {
    private static TestCluster cluster;

    @TempDir
    Path dir;

    @BeforeAll
    static void start() throws IOException {
        cluster = new TestCluster("export-import", 3, true);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void anExportIsImportedByteForByteAndALaterOneAddsOnlyWhatIsNew() throws IOException {
        fill(cluster, "out/binary", 3_000, 1_000);
        cluster.client.retention("out/binary").truncateBefore(5).join();
        cluster.blocking.append(
                "out/json",
                List.of(
                        Events.json("a", "{ \"n\":\n1.10, \"s\": \"\\u00e9\" }"),
                        Events.json("", "null"),
                        Events.binary("empty", new byte[0])));

        for (String file : List.of("first", "second")) {
            cluster.cli("export " + dir.resolve(file) + " --prefix out/").succeeded();
            assertThat(dir.resolve(file)).content().doesNotContain("stored_at");
            importLines(Files.readString(dir.resolve(file)).replace("{\"stream\":\"out/", "{\"stream\":\"in/"), "")
                    .succeeded();

            assertThat(eventsOf(cluster, "in/binary")).isEqualTo(eventsOf(cluster, "out/binary"));
            assertThat(eventsOf(cluster, "in/json")).isEqualTo(eventsOf(cluster, "out/json"));
            cluster.appendToEach(List.of("out/binary", "out/json"));
        }
        cluster.cli("export " + dir.resolve("first")).failedSaying("exists already");
    }

    @Test
    void anExportReplacesNeitherALinkNorAPipe() throws Exception {
        fill(cluster, "linked/1", 3, 10);
        String longName = "t".repeat(255);
        Path link = Files.createSymbolicLink(dir.resolve("link"), Path.of(longName));
        Path pipe = dir.resolve("pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();

        Process reader = new ProcessBuilder("timeout", "60", "cat", pipe.toString()).start();

        cluster.cli("export " + pipe + " --prefix linked/").succeeded();
        cluster.cli("export " + link + " --prefix linked/").succeeded();

        assertThat(reader.inputReader().readAllLines()).hasSize(3);
        assertThat(Files.readAttributes(pipe, BasicFileAttributes.class).isOther())
                .isTrue();
        assertThat(link).isSymbolicLink();
        assertThat(Files.readAllLines(dir.resolve(longName))).hasSize(3);
    }

    @Test
    void anExportThatIsStoppedLeavesNoDraft() throws Exception {
        fill(cluster, "stopped/1", 2_000, 10_000);
        String line = "export " + dir.resolve("file") + " --prefix stopped/ --cap 1 --dir " + cluster.local.dir();
        Process export = Cli.java("io.streamlift.cli.Main", line.split(" ", -1)).start();
        try {
            TestCluster.eventually("it has a draft", () -> dir.toFile().list().length > 0);
        } finally {
            export.destroy();
            export.waitFor();
        }

        assertThat(dir).isEmptyDirectory();
    }

    @Test
    void aNullBesideTheBytesMarksThemAsJsonOnlyIfTheySayNull() throws IOException {
        String row =
                "{\"stream\": \"columns\", \"time\": \"2024-05-01T09:30:00Z\", \"data\": null, \"data_base64\": \"%s\"}\n";

        importLines(row.formatted("CgJoaRD/AQ==") + row.formatted("IDc=") + row.formatted("IG51bGwK"), "")
                .succeeded();

        assertThat(cluster.blocking.read("columns", 0, 3))
                .extracting(stored -> stored.event().json())
                .containsExactly(false, false, true);
    }

    @Test
    void anImportedEventsAgeCountsFromItsOwnTimeOnEveryReplica() throws IOException {
        importLines(
                        line("aged", 400 * 24, 1) + line("aged", 25, 2) + line("aged", 23, 3) + line("aged", 1, 4),
                        " --factor 3")
                .succeeded();
        var leader = cluster.homeOf("aged");
        leader.kill();

        assertThat(cluster.client
                        .retention("aged")
                        .limit(Duration.ofDays(1).toMillis(), 0)
                        .join()
                        .firstPosition())
                .isEqualTo(2);
        assertThat(cluster.blocking.append("aged", TestCluster.oneEvent())).isEqualTo(new AppendResult.Appended(4, 5));
        leader.start();
    }

    @Test
    void linesWithoutIdsAreStoredOnceAndNeverOverOtherEvents() throws IOException {
        String lines = "\uFEFF" + line("plain/1", 3, 1) + "\r\n" + line("plain/2", 3, 1)
                + line("plain/1", 2, 2).strip();

        importLines(lines, "").succeeded();
        importLines(lines, "").succeeded();
        importLines(line("plain/1", 3, 7), "").failedSaying("plain/1: it has other events from position 0 on");

        assertThat(eventsOf(cluster, "plain/1")).hasSize(2);
    }

    @Test
    void aRetryIsRecognisedThoughASlowClockStampedItsImportedEvent() throws IOException {
        var events = TestCluster.oneEvent();
        importLines(
                        line("retried", 1, 1)
                                .replace("{", "{\"id\": \"" + events.getFirst().id() + "\", "),
                        "")
                .succeeded();

        assertThat(cluster.blocking.append("retried", events)).isEqualTo(new AppendResult.Appended(0, 1));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRetryIsRecognisedAfterAnExportAndAnImportThoughASlowClockStampedItsEventAndManyFollow(boolean restarted)
            throws IOException {
        String stream = "slow-" + restarted;
        long nowMillis = System.currentTimeMillis();
        List<Event> events =
                Stream.generate(() -> Events.json("a", "1")).limit(40).toList();
        // The first ten are an hour old and the rest are new, by a clock that is a day slow.
        List<Long> births = IntStream.range(0, 40)
                .mapToObj(i -> nowMillis - (i < 10 ? 3_600_000 : 0))
                .toList();
        EventBlock stamped = EventBlock.concat(IntStream.range(0, 40)
                .mapToObj(i -> EventBlock.timed(
                        events.get(i), births.get(i) - Duration.ofDays(1).toMillis()))
                .toList());
        await(cluster.client
                .transfer(StreamName.of("old/" + stream))
                .importEvents(0, stamped, new ImportedBirths(0, births)));

        cluster.cli("export " + dir.resolve("slow") + " --prefix old/" + stream).succeeded();
        importLines(Files.readString(dir.resolve("slow")).replace("old/", "new/"), "")
                .succeeded();
        if (restarted) {
            var leader = cluster.homeOf("new/" + stream);
            leader.kill();
            leader.start();
        }

        assertThat(cluster.blocking.append("new/" + stream, events.subList(11, 12)))
                .isEqualTo(new AppendResult.Appended(11, 12));
        assertThat(eventsOf(cluster, "new/" + stream)).isEqualTo(eventsOf(cluster, "old/" + stream));
        assertThat(await(cluster.client.retention("new/" + stream).limit(1_800_000, 0))
                        .firstPosition())
                .as("the first that is under half an hour old")
                .isEqualTo(10);
    }

    @Test
    void eventsThatCannotBeGivenBackAreNamed() throws IOException {
        String first = line("again", 1, 1).replace("{", "{\"id\": \"" + UUID.randomUUID() + "\", ");
        importLines(first, "").succeeded();

        importLines(first.replace("1}", "2}") + line("again", 1, 3), "").failedSaying("again: it has other events");
        assertThat(eventsOf(cluster, "again")).hasSize(1);

        cluster.client.retention("again").delete().join();
        importLines(first + line("again", 1, 3), "").failedSaying("again: its positions below 1 have been deleted");
        assertThat(eventsOf(cluster, "again")).as("the later event is added").hasSize(1);
    }

    @Test
    void soAreThoseWhosePositionsACountHides() throws IOException {
        fill(cluster, "counted", 5, 10);
        cluster.client.retention("counted").limit(0, 1).join();

        importLines(line("counted", 1, 1), "").failedSaying("counted: it has other events");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"stream": "bad", "data": 1}                                                | needs stream, time
            {"stream": "bad", "data": 1, "time": "2024-05-01T09:30:00"}                 | needs its zone
            {"stream": "bad", "data": 1, "time": "2023-02-29T09:30:00Z"}                | not a leap year
            {"stream": "bad", "data": 1, "time": "2024-05-01 09:30:00 UTC"}             | from ' UTC' on
            {"stream": "bad", "data": 1, "time": "1969-05-01T09:30:00Z"}                | between the years
            {"stream": "bad", "data": 1, "time": "2024-05-01T09:30:00Z", "position": 2} | next position of bad is 1
            {"stream": "bad", "data": 1, "time": "2024-05-01T09:30:00Z", "typ": "a"}    | no field 'typ'
            {"stream": "bad", "data": 1, "time": "2024-05-01T09:30                      | the line is not JSON
            [1]                                                                         | must be a JSON object
            """)
    void aBadLineIsNamed(String bad, String complaint) throws IOException {
        Cli result = importLines(line("bad", 1, 1) + bad, "");

        result.failedSaying("line 2: ");
        result.failedSaying(complaint);
    }

    @Test
    void keepingTimesNeedsTheAdminRightOnTheStream() throws IOException {
        Token token = cluster.client
                .admin()
                .createToken("app", List.of(new Grant(Right.ADMIN, "mine/"), new Grant(Right.APPEND, "shared/")))
                .join();
        String asApp = " --token-file " + Files.writeString(dir.resolve("token"), token.text());

        importLines(line("mine/1", 1, 1), asApp).failedSaying("give --unpaced");
        importLines(line("mine/1", 1, 1), asApp + " --unpaced").succeeded();
        importLines(line("shared/1", 1, 1), asApp + " --unpaced").failedSaying("no admin right");
        Credentials credentials = Credentials.ofToken(cluster.local.dir().resolve("certs/ca.pem"), token.text());
        try (StreamliftClient app = StreamliftClient.connect(
                ClientOptions.of(cluster.local.addresses()).withCredentials(credentials))) {
            EventBlock event = EventBlock.timed(Events.json("a", "1"), 1_000);
            assertThatThrownBy(
                            () -> await(app.transfer(StreamName.of("shared/1")).importEvents(0, event)))
                    .hasMessageContaining("no admin right");
        }
    }

    private static String line(String stream, int hoursAgo, int data) {
        return "{\"stream\": \"%s\", \"time\": \"%s\", \"data\": %d}\n"
                .formatted(stream, Instant.now().minus(Duration.ofHours(hoursAgo)), data);
    }

    private Cli importLines(String lines, String options) throws IOException {
        return cluster.cli("import " + Files.writeString(dir.resolve("lines.jsonl"), lines) + options);
    }
}
