package io.streamlift.registry.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.MemberProcess;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.registry.raft.VoteWatermarkFile;
import io.streamlift.registry.wire.Answer;
import io.streamlift.registry.wire.Call;
import io.streamlift.registry.wire.LogEnd;
import io.streamlift.registry.wire.MemberState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One member of three is dead and still a voter, and a second restarts. */
@Timeout(240)
class ProvenDiskTest {
    private static final String WAITS = "its disk may be old";

    @TempDir
    Path root;

    private Path memory;
    private Members members;

    @BeforeEach
    void found() throws IOException {
        memory = Files.createDirectory(root.resolve(Members.MEMORY));
        members = new Members(root, settings -> settings.withSuspendMillis(600_000), "a", "b", "c");
    }

    @AfterEach
    void stop() throws IOException {
        members.close();
    }

    @Test
    void onAMachineThatDidNotRebootItGoesOnWhetherItFollowedOrLed() throws IOException {
        members.stop("c");
        members.create("s", 5);
        for (String name : List.of(members.followers().getFirst(), members.leader())) {
            members.stop(name);
            members.start(name);
            members.awaitAllVoting();
            members.create(name, 5);
        }
        members.assertExist("s", 5);
    }

    @Test
    void afterARebootItWaitsUntilTheOperatorVouches() throws IOException {
        members.create("s", 5);
        members.stop("c");
        reboot("b");
        assertWaits("b");
        assertThat(members.server("b").obstacle()).contains("streamlift cluster vouch");

        members.ask(vouchForAll());

        members.awaitAllVoting();
        members.assertExist("s", 5);
        members.create("t", 5);
    }

    @Test
    void aVouchCoversNoLaterProcessHoweverLateItArrives() throws IOException {
        members.stop("c");
        reboot("b");
        AdminRequest vouch = vouchForAll();
        members.ask(vouch);
        members.awaitAllVoting();

        reboot("b");
        members.ask(vouch);

        assertWaits("b");
    }

    /** A process cannot be copied, so this plays a peer that has heard answers which the member has since forgotten. */
    @Test
    void aMemberThatIsPutBackWhileItRunsStopsAndRejoinsOnlyOnAnEmptyDirectory() throws IOException {
        members.create("s", 5);
        Call.Raft message = new Call.Raft("b", Call.Raft.Kind.COMMITTED, new byte[0]);
        var receipt = (Answer.Receipt) members.call("b", new Call.Numbered(1, 1, 0, 0, message));

        members.call("b", new Call.Numbered(1, 9, 8, receipt.process(), message));

        members.await("b to stop", () -> members.failures.stream().anyMatch(reason -> reason.contains("put back")));
        members.stop("b");
        members.start("b");
        members.await(
                "b to refuse its directory",
                () -> members.server("b").obstacle().contains("put back"));
        members.stop("b");
        members.wipe("b");
        members.start("b");
        members.awaitAllVoting();
        members.assertExist("s", 5);
    }

    @Test
    void anOldCopyWaitsForTheOnlyOtherDiskThatHasWhatItAcknowledged() throws IOException {
        members.stop("b");
        members.backUp("b");
        members.start("b");
        members.awaitAllVoting();
        members.stop("a");
        members.create("s", 5);
        members.stop("b", "c");
        members.rollBack("b");
        members.start("a", "b");

        assertWaits("b");
        members.start("c");
        members.assertExist("s", 5);
    }

    /** The other machine may as well be a container, or another user, that does not see the first one's floor. */
    @ParameterizedTest
    @ValueSource(strings = {"another machine", "a machine without shared memory"})
    void aMemberThatHasRunElsewhereIsNotProvenByTheFloorThatItLeftBehind(String elsewhere) throws IOException {
        if (elsewhere.equals("another machine")) {
            Files.createDirectory(root.resolve(elsewhere));
        }
        members.stop("b");
        members.backUp("b");
        members.startOn(root.resolve(elsewhere), members.settings("b", false));
        members.awaitAllVoting();
        members.stop("a");
        members.create("s", 5);
        members.stop("b", "c");
        members.rollBack("b");
        members.start("a", "b");

        assertWaits("b");
        members.start("c");
        members.assertExist("s", 5);
    }

    @Test
    void twoThatRestartInTurnGoOnThoughOneOfThemHadRebootedEarlier() throws IOException {
        Path rebooted = Files.createDirectory(root.resolve("rebooted"));
        members.stop("a");
        members.startOn(rebooted, members.settings("a", false));
        members.awaitAllVoting();
        members.create("s", 5);
        members.stop("c", "a");
        members.startOn(rebooted, members.settings("a", false));
        members.awaitAllVoting();
        members.stop("b");
        members.start("b");

        members.assertExist("s", 5);
    }

    @Test
    void twoThatReturnToEarlierMachinesDoNotProveEachOther() throws IOException {
        Path elsewhere = Files.createDirectory(root.resolve("elsewhere"));
        members.stop("a", "b");
        for (String name : List.of("a", "b")) {
            members.backUp(name);
            members.startOn(elsewhere, members.settings(name, false));
        }
        members.awaitAllVoting();
        members.create("s", 5);
        LogEnd end = members.standing(members.leader()).log();
        members.await("c to have the streams", () -> members.standing("c").log().reaches(end));
        members.stop("a", "b", "c");
        members.rollBack("a");
        members.rollBack("b");

        members.start("a", "b");

        assertWaits("b");
        members.start("c");
        members.assertExist("s", 5);
    }

    @Test
    void aFloorOfAnotherBootOrInADirectoryThatOthersMayWriteToProvesNothing() throws IOException {
        MemberState b = members.standing("b");
        assertThat(VoteWatermarkFile.under(memory, Members.BOOT).recall(b.group(), b.peer()))
                .isPresent();
        assertThat(VoteWatermarkFile.under(memory, "a later boot").recall(b.group(), b.peer()))
                .isEmpty();

        try (Stream<Path> directories = Files.list(memory)) {
            Files.setPosixFilePermissions(
                    directories.findAny().orElseThrow(), PosixFilePermissions.fromString("rwxrwxrwx"));
        }

        assertThat(VoteWatermarkFile.under(memory, Members.BOOT).recall(b.group(), b.peer()))
                .isEmpty();
    }

    private void reboot(String name) throws IOException {
        members.stop(name);
        FileUtils.deleteFully(memory);
        Files.createDirectory(memory);
        members.start(name);
    }

    private AdminRequest vouchForAll() {
        var running = (RegistryReply.Members) members.ask(new AdminRequest.VouchForMembers(List.of()));
        return new AdminRequest.VouchForMembers(
                running.members().stream().map(MemberProcess::process).toList());
    }

    /** It says the same until the other has answered, so it is watched for some rounds more. */
    private void assertWaits(String name) {
        members.standing("a");
        members.await(name + " to wait", () -> members.server(name).obstacle().contains(WAITS));
        long until = System.nanoTime() + 2_000_000_000L;
        members.await("some more probes", () -> {
            assertThat(members.server(name).obstacle()).contains(WAITS);
            return System.nanoTime() - until > 0;
        });
    }
}
