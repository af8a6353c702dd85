package io.streamlift.system;

import static io.streamlift.system.StreamContents.eventsOf;
import static io.streamlift.system.StreamContents.fill;
import static io.streamlift.system.StreamContents.under;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.AppendResult;
import io.streamlift.client.ClientOptions;
import io.streamlift.client.Events;
import io.streamlift.client.StreamliftClient;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.ImportedBirths;
import io.streamlift.protocol.stream.StreamName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Backups from one cluster into a smaller one. Each test has a prefix of its own. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class BackupTest {
    private static TestCluster source;
    private static TestCluster target;

    @TempDir
    Path dir;

    @BeforeAll
    static void start() throws IOException {
        source = new TestCluster("backup-source", 4);
        target = new TestCluster("backup-target", 3);
    }

    @AfterAll
    static void stop() {
        try (var _ = source) {
            target.close();
        }
    }

    /** It comes first, since it restores the whole cluster. */
    @Test
    @Order(1)
    void theRunbookRestoresEveryKindOfStream() throws Exception {
        for (String stream : List.of("whole", "truncated", "counted", "aged", "emptied", "gone")) {
            fill(source, "chat/one/" + stream, 10, 50);
            fill(source, "chat/three/" + stream, 10, 50);
        }
        fill(source, "chat/42", 30_000, 100);
        fill(source, "chat/three/large", 5, Limits.MAX_EVENT_BYTES - 10);
        source.wave("chat/three/", 3);
        for (String prefix : List.of("chat/one/", "chat/three/")) {
            source.client.retention(prefix + "truncated").truncateBefore(4).join();
            source.client.retention(prefix + "counted").limit(0, 3).join();
            source.client.retention(prefix + "aged").limit(3_600_000, 0).join();
            source.client.retention(prefix + "eventless").limit(0, 7).join();
            source.client.retention(prefix + "emptied").delete().join();
            source.client.retention(prefix + "gone").deleteForGood().join();
            for (long revision = 0; revision < 2; revision++) {
                source.client
                        .metadata(prefix + "counted")
                        .set(revision, Events.json("$metadata", "{\"$maxCount\":3}"), 0, 0, 3)
                        .join();
            }
        }
        // As the first release kept metadata.
        source.client
                .transfer(StreamName.of("chat/42$$"))
                .importEvents(0, EventBlock.timed(Events.json("$metadata", "{}"), 1_000))
                .join();

        Runbook.run(
                command -> !command.contains("salvaged"),
                Map.of(
                        "/backups",
                        dir.toString(),
                        "$OLD",
                        source.local.addresses().getFirst(),
                        "$NEW",
                        target.local.addresses().getFirst()));

        assertThat(under(target, "chat/")).hasSize(14).isEqualTo(under(source, "chat/"));
        assertThat(eventsOf(source, "undeleted/42")).isEqualTo(eventsOf(source, "chat/42"));
        assertThat(target.blocking.append("chat/three/gone", TestCluster.oneEvent()))
                .isInstanceOf(AppendResult.Deleted.class);
        assertThat(target.blocking.append("chat/three/emptied", TestCluster.oneEvent()))
                .isEqualTo(new AppendResult.Appended(10, 11));
        assertThat(target.json("backup restore " + dir + "/all").get("events").asLong())
                .as("repeated")
                .isZero();
    }

    @Test
    void theFirstReleasesMetadataKeepsItsDataAndTheRevisionThatNewLimitsGaveIt() throws Exception {
        fill(source, "leapt/s", 1, 10);
        source.client
                .transfer(StreamName.of("leapt/s$$"))
                .importEvents(0, EventBlock.timed(Events.json("$metadata", "{\"a\":1}"), 1_000))
                .join();
        source.client.retention("leapt/s").limit(0, 3).join();
        var saved = source.client.metadata("leapt/s").get().join().orElseThrow();
        assertThat(saved.position()).isEqualTo(1_000_000_000);

        source.cli("backup create " + dir + " --prefix leapt/").succeeded();
        target.cli("backup restore " + dir).succeeded();
        target.cli("backup restore " + dir).succeeded();

        var metadata = target.client.metadata("leapt/s");
        assertThat(metadata.get().join().orElseThrow())
                .usingRecursiveComparison()
                .isEqualTo(saved);
        assertThat(metadata.set(1_000_000_001, Events.json("$metadata", "{}"), 0, 0, 3)
                        .join())
                .isEqualTo(1_000_000_001);
    }

    @Test
    void aLaterGenerationCopiesOnlyWhatIsNewAndKeepsDeletions() throws Exception {
        TestCluster.names("inc/", 4).forEach(stream -> fill(source, stream, 10, 50));
        Map<String, List<String>> first = under(source, "inc/");
        assertThat(backUp("inc/")).isEqualTo(40);

        fill(source, "inc/0", 2, 50);
        fill(source, "inc/00", 3, 50);
        source.client.retention("inc/1").truncateBefore(4).join();
        source.client.retention("inc/2").deleteForGood().join();
        assertThat(backUp("inc/")).isEqualTo(5);
        assertThat(backUp("inc/")).isZero();

        restore("").succeeded();
        restore(" --generation 1 --prefix inc/ --as first/").succeeded();
        assertThat(under(target, "inc/")).isEqualTo(under(source, "inc/"));
        assertThat(under(target, "first/")).isEqualTo(first);
        assertThat(verify().succeeded().err()).contains("generations from 1 to 3");

        assertThat(backUp("inc/ --full")).isEqualTo(31);
        assertThat(verify().succeeded().err()).contains("generations from 4 to 4");
        Files.delete(dir.resolve("part-1-of-1/000004/000000.data"));
        assertThat(backUp("inc/")).as("what was deleted is copied again").isEqualTo(31);
    }

    /** The second cluster stands for the first, put back from copies of all its disks and then written to. */
    @Test
    void aStreamWhoseHistoryHasChangedIsCopiedAfresh(@TempDir Path other) throws IOException {
        List.of("forked/shorter", "forked/longer").forEach(stream -> fill(source, stream, 5, 50));
        fill(target, "forked/shorter", 3, 50);
        fill(target, "forked/longer", 8, 50);
        backUp("forked/");
        target.cli("backup create " + other + " --prefix forked/").succeeded();
        Files.copy(
                other.resolve("part-1-of-1/source"),
                dir.resolve("part-1-of-1/source"),
                StandardCopyOption.REPLACE_EXISTING);

        target.cli("backup create " + dir + " --prefix forked/").succeeded();

        restore(" --prefix forked/ --as afresh/").succeeded();
        assertThat(under(target, "afresh/")).isEqualTo(under(target, "forked/"));
    }

    @Test
    void aStreamThatExistsWithAnotherHistoryIsNamedAndLeftAlone() {
        List<String> taken = List.of(
                "taken/shorter",
                "taken/equal",
                "taken/longer",
                "taken/emptied",
                "taken/limited",
                "taken/alive",
                "taken/dead");
        taken.forEach(stream -> fill(source, stream, 5, 50));
        fill(source, "taken/free", 5, 50);
        source.client.retention("taken/alive").deleteForGood().join();
        backUp("taken/");
        Map.of("shorter", 2, "equal", 5, "longer", 9, "emptied", 2, "alive", 1)
                .forEach((name, events) -> fill(target, "taken/" + name, events, 50));
        target.client.retention("taken/emptied").delete().join();
        target.client.retention("taken/limited").limit(0, 1).join();
        target.client.retention("taken/dead").deleteForGood().join();
        Map<String, List<String>> before = under(target, "taken/");

        Cli restore = restore("");

        taken.forEach(stream -> restore.failedSaying(stream + ": "));
        assertThat(under(target, "taken/")).containsAllEntriesOf(before);
        assertThat(eventsOf(target, "taken/free")).isEqualTo(eventsOf(source, "taken/free"));
    }

    @Test
    void aStreamThatDiffersInAnythingIsNamedAndLeftAlone() {
        List<String> streams = List.of("standby/truncated", "standby/counted", "standby/stranger");
        streams.subList(0, 2).forEach(stream -> fill(source, stream, 10, 50));
        backUp("standby/");
        restore("").succeeded();
        restore(" --factor 3").failedSaying("standby/counted: it exists already, at factor 1");
        source.client.retention("standby/truncated").truncateBefore(6).join();
        source.client.retention("standby/counted").limit(0, 2).join();
        fill(source, "standby/stranger", 3, 50);
        fill(target, "standby/stranger", 8, 50);
        for (TestCluster cluster : List.of(source, source, target)) {
            cluster.client
                    .metadata("standby/stranger")
                    .set(StreamliftClient.ANY_POSITION, Events.json("$metadata", "{}"), 0, 0, 0)
                    .join();
        }
        source.client.retention("standby/stranger").delete().join();
        backUp("standby/");
        Map<String, List<String>> before = under(target, "standby/");

        Cli restore = restore("");

        streams.forEach(stream -> restore.failedSaying(stream + ": "));
        assertThat(under(target, "standby/")).isEqualTo(before);
    }

    @Test
    void eventsThatASlowClockStampedKeepTheirAges() {
        long dayMillis = Duration.ofDays(1).toMillis();
        source.client.retention("slow/1").limit(dayMillis, 0).join();
        // They are half a day old and new, by a clock that is two days slow.
        for (int position = 0; position < 2; position++) {
            long stampMillis = System.currentTimeMillis() - 2 * dayMillis - (1 - position) * dayMillis / 2;
            source.client
                    .transfer(StreamName.of("slow/1"))
                    .importEvents(
                            position,
                            EventBlock.timed(Events.json("a", "1"), stampMillis),
                            new ImportedBirths(0, List.of(stampMillis + 2 * dayMillis)))
                    .join();
        }
        backUp("slow/");

        restore("").succeeded();

        assertThat(eventsOf(target, "slow/1")).hasSize(2).isEqualTo(eventsOf(source, "slow/1"));
        assertThat(target.client
                        .retention("slow/1")
                        .limit(dayMillis / 4, 0)
                        .join()
                        .firstPosition())
                .isEqualTo(1);
    }

    @Test
    void aRetryDoesNotBringBackAnEventThatWasDeletedBeforeTheBackup() {
        var deleted = TestCluster.oneEvent();
        source.blocking.append("retried/1", deleted);
        source.client.retention("retried/1").delete().join();
        backUp("retried/");
        restore("").succeeded();

        assertThat(target.blocking.append("retried/1", TestCluster.oneEvent()))
                .isEqualTo(new AppendResult.Appended(1, 2));
        try (StreamliftClient hasty = StreamliftClient.connect(
                ClientOptions.of(target.local.addresses()).withDeadline(Duration.ofSeconds(3)))) {
            assertThat(hasty.append("retried/1", deleted).join()).isNotInstanceOf(AppendResult.Appended.class);
        }
        assertThat(eventsOf(target, "retried/1")).hasSize(1);
    }

    @Test
    void aStreamThatATailHasCreatedIsFilledAndGetsItsCut() {
        fill(source, "tailed/1", 2, 50);
        backUp("tailed/");
        target.blocking.subscribe("tailed/1", 0).close();

        restore("").succeeded();

        assertThat(target.blocking.describe("tailed/1").record().recovery().unconfirmedCut())
                .isEqualTo(2);
        assertThat(eventsOf(target, "tailed/1")).isEqualTo(eventsOf(source, "tailed/1"));
    }

    @Test
    void youngEventsAreNotTakenForThoseThatHaveExpiredInTheirPlace() {
        List.of(source, target)
                .forEach(cluster ->
                        cluster.client.retention("young/1").limit(3_600_000, 0).join());
        fill(source, "young/1", 1, 50);
        source.cli("export " + dir.resolve("young") + " --prefix young/").succeeded();
        for (int position = 0; position < 2; position++) {
            target.client
                    .transfer(StreamName.of("young/1"))
                    .importEvents(position, EventBlock.timed(Events.json("old", "{}"), 1_000))
                    .join();
        }

        target.cli("import " + dir.resolve("young")).failedSaying("young/1: it has other events from position 0");
    }

    @Test
    void eventsThatALaterLimitHidesAreNotReportedAsRestored() {
        fill(source, "hidden/1", 3, 50);
        backUp("hidden/");
        source.client.retention("hidden/1").limit(0, 1).join();

        source.cli("backup restore " + dir).failedSaying("hidden/1: it exists already, with another retention");
    }

    @Test
    void aStreamWhoseEventsHaveAllExpiredStillExists() {
        for (String stream : List.of("expired/all", "expired/deleted")) {
            source.client
                    .metadata(stream)
                    .set(0, Events.json("$metadata", "{}"), 0, 3_600_000, 0)
                    .join();
            for (int position = 0; position < 3; position++) {
                source.client
                        .transfer(StreamName.of(stream))
                        .importEvents(position, EventBlock.timed(Events.json("old", "{}"), 1_000))
                        .join();
            }
        }
        source.client.retention("expired/deleted").delete().join();
        assertThat(backUp("expired/")).isZero();

        restore("").succeeded();
        restore("").succeeded();

        assertThat(under(target, "expired/")).isEqualTo(under(source, "expired/"));
        assertThat(target.blocking.append("expired/deleted", StreamliftClient.STREAM_EXISTS, TestCluster.oneEvent()))
                .isInstanceOf(AppendResult.WrongPosition.class);
        assertThat(target.blocking.append("expired/all", 2, TestCluster.oneEvent()))
                .as("what may be a retry")
                .isInstanceOf(AppendResult.Unknown.class);
        assertThat(target.blocking.append("expired/all", StreamliftClient.STREAM_EXISTS, TestCluster.oneEvent()))
                .isEqualTo(new AppendResult.Appended(3, 4));
        target.client.retention("expired/all").limit(0, 0).join();
        assertThat(eventsOf(target, "expired/all")).as("with the limit lifted").hasSize(1);
    }

    @Test
    void damageToAnyFileIsNamed() throws IOException {
        fill(source, "damaged/1", 5, 50);
        verify().failedSaying("there is no backup");
        backUp("damaged/");

        for (String name : List.of("source", "000001/manifest", "000001/000000.index", "000001/000000.data")) {
            Path file = dir.resolve("part-1-of-1").resolve(name);
            byte[] whole = Files.readAllBytes(file);
            byte[] flipped = whole.clone();
            flipped[whole.length / 2] ^= 1;
            for (byte[] damaged : List.of(flipped, Arrays.copyOf(whole, whole.length - 1), new byte[0])) {
                Files.write(file, damaged);
                verify().failedSaying("the backup is damaged: " + file);
                restore("").failedSaying("the backup is damaged: " + file);
            }
            Files.delete(file);
            verify().failedSaying(name.endsWith("manifest") ? "no finished generation" : file + " is missing");
            Files.write(file, whole);
        }

        restore("").succeeded();
        assertThat(under(target, "damaged/")).isEqualTo(under(source, "damaged/"));
        target.cli("backup create " + dir + " --prefix damaged/").failedSaying("needs a directory of its own");
    }

    /** Nothing can be unpacked into a temporary directory that is missing, just as nothing can be loaded from one that is noexec. */
    @Test
    void anInstallationNeedsNoTemporaryDirectory() throws Exception {
        fill(source, "installed/1", 5, 50);
        backUp("installed/");
        ProcessBuilder verify = Cli.java("io.streamlift.cli.Main", "backup", "verify", dir.toString());
        verify.command()
                .addAll(
                        1,
                        List.of(
                                "-Djava.io.tmpdir=" + dir.resolve("part-1-of-1/source/tmp"),
                                "-Djava.library.path="
                                        + Path.of("../../cli/target/native").toAbsolutePath()));

        Process process = verify.redirectErrorStream(true).start();

        List<String> output = process.inputReader().lines().toList();
        assertThat(process.waitFor()).as(output.toString()).isZero();
    }

    @Test
    void aSplitBackupSavesEachStreamOnceAndNeedsAllItsParts() {
        StreamliftClient patient = source.client.waitingForRoom();
        TestCluster.names("split/", 25_000).stream()
                .map(stream -> patient.append(stream, TestCluster.oneEvent()))
                .toList()
                .forEach(CompletableFuture::join);

        long first = backUp("split/ --part 1/2");
        restore("").failedSaying("lacks part 2/2");
        long second = backUp("split/ --part 2/2");

        assertThat(first).isBetween(12_000L, 13_000L).isEqualTo(25_000 - second);
        assertThat(restore(" --json --part 2/2").json().get("events").asLong()).isEqualTo(second);
        assertThat(restore(" --json").json().get("events").asLong()).isEqualTo(first);
        assertThat(backUp("split/ --part 1/2")).isZero();
    }

    @Test
    void aClusterWithTooFewNodesTakesAStreamOnlyAtAFactorThatIsAskedFor() throws Exception {
        fill(source, "four/1", 5, 50);
        source.wave("four/", 4);
        backUp("four/");

        restore("").failedSaying("too few nodes for factor 4");
        restore(" --factor 2").succeeded();

        assertThat(target.blocking.describe("four/1").factor()).isEqualTo(2);
    }

    /** Returns how many events were copied. */
    private long backUp(String prefix) {
        return source.json("backup create " + dir + " --unpaced --prefix " + prefix)
                .get("events")
                .asLong();
    }

    private Cli restore(String options) {
        return target.cli("backup restore " + dir + " --unpaced" + options);
    }

    private Cli verify() {
        return Cli.run("backup verify " + dir);
    }
}
