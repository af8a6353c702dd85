package io.streamlift.registry.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.registry.link.RegistryLink;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Members that come back, in the ways that once left them out or stopped the registry. */
@Timeout(180)
class RejoiningTest {
    @TempDir
    Path root;

    /** A member that dies while another has no vote leaves no majority, so this first waits as an operator must. */
    static void stopAndAwaitSuspension(Members members, String name) throws IOException {
        members.await(
                "every member to be up",
                () -> members.status().members().stream().allMatch(member -> member.up()));
        members.stop(name);
        members.await(
                name + " to lose its vote",
                () -> members.status().members().stream()
                        .anyMatch(member ->
                                member.name().equals(name) && member.address().isEmpty()));
        // The leader has applied the change once it has applied something later.
        members.create("after-" + name, 3);
    }

    @Test
    void aMemberThatDiesWhileItJoinsDoesNotBlockItsNextStart() throws IOException {
        try (Members members = new Members(root, "a", "b", "c")) {
            String name = members.followers().getFirst();
            members.stop(name);
            members.wipe(name);
            members.beginToJoinAndDie(name);

            members.start(name);
            members.awaitAllVoting();
            members.stop(members.leader());
            members.create("s", 1);
        }
    }

    @Test
    void aRemovalBesideASuspendedMemberLeavesNoLoneVoter() throws IOException {
        try (Members members = new Members(root, "a", "b", "c")) {
            stopAndAwaitSuspension(members, "c");

            assertThat(members.ask(new AdminRequest.RemoveMember("b")))
                    .isInstanceOf(RegistryReply.Rejected.class)
                    .asString()
                    .contains("one voter", "c");
        }
    }

    @Test
    void membersThatRestartAgainAndAgainAmongSnapshotsAreAlwaysFed() throws IOException {
        try (Members members = new Members(root, "a", "b", "c")) {
            for (int round = 0; round < 12; round++) {
                String name = members.followers().get(round % 2);
                members.stop(name);
                members.create(round + "-", 5 * round);
                if (round % 3 == 0) {
                    members.wipe(name);
                }
                members.start(name);
                members.awaitAllVoting();
            }
            // From here on nothing is committed without the member that started last.
            members.stop(members.followers().getFirst());
            members.create("last", 3);
            members.assertExist("11-", 55);
            assertThat(members.failures).isEmpty();
        }
    }

    @Test
    void anOldDiskCatchesUpUnderTheLeaderThatHeardItAcknowledgeMore() throws IOException {
        try (Members members = new Members(root, UnaryOperator.identity(), "a", "b", "c")) {
            List<String> followers = members.followers();
            String name = followers.getFirst();
            members.stop(name);
            members.backUp(name);
            members.start(name);
            members.awaitAllVoting();
            members.create("s", 20);
            members.stop(name);
            members.rollBack(name);

            members.start(name);
            members.awaitAllVoting();
            members.stop(followers.getLast());
            members.create("t", 3);
            members.assertExist("s", 20);
        }
    }

    @Test
    void withOneMemberLongDeadTheOthersRestartOnGoodOldAndEmptyDisks() throws IOException {
        try (Members members = new Members(root, "a", "b", "c")) {
            members.stop("b");
            members.backUp("b");
            members.start("b");
            members.awaitAllVoting();
            stopAndAwaitSuspension(members, "c");

            members.stop("a", "b");
            members.start("a", "b");
            members.create("good", 5);

            members.stop("b");
            members.rollBack("b");
            members.start("b");
            members.create("old", 5);

            members.stop("a");
            members.wipe("a");
            members.start("a");
            members.create("empty", 5);

            members.start("c");
            members.awaitAllVoting();
            members.stop("b");
            List.of("good", "old", "empty").forEach(prefix -> members.assertExist(prefix, 5));
            assertThat(members.failures).isEmpty();
        }
    }

    @Test
    void aSuspendedMemberAndAnOldDiskDoNotOutvoteTheOneWithTheData() throws IOException {
        try (Members members = new Members(root, "a", "b", "c")) {
            members.stop("b");
            members.backUp("b");
            members.start("b");
            members.awaitAllVoting();
            stopAndAwaitSuspension(members, "c");
            members.create("precious", 5);
            members.stop("a", "b");
            members.rollBack("b");

            members.start("b", "c");
            members.await("b to miss a", () -> members.server("b").obstacle().contains("compare logs with [a]"));
            // Even the operator's word for c, which is true, gives it no vote from b.
            members.stop("c");
            members.start(members.settings("c", false).withVouched(true));
            members.start("a");
            members.assertExist("precious", 5);
            members.awaitAllVoting();
        }
    }

    private static String listedAddress(Members members, String name) {
        return members.status().members().stream()
                .filter(member -> member.name().equals(name))
                .findAny()
                .orElseThrow()
                .address();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void oneOfTwoVotersThatMovesGetsANewIdAndItsOldMachineNoVote(boolean wiped) throws IOException {
        try (Members members = new Members(root, "a", "b", "c")) {
            stopAndAwaitSuspension(members, "c");
            members.create("s", 5);
            members.stop("a");
            members.backUp("a");
            RegistrySettings oldMachine = RegistrySettings.of(
                    "a", root.resolve("a.old"), members.address("a"), List.of(members.address("b")), false);
            if (wiped) {
                members.wipe("a");
            }
            members.move("a");

            members.start("a", "c");
            members.awaitAllVoting();
            assertThat(listedAddress(members, "a")).isEqualTo(members.address("a"));
            try (RegistryServer old = RegistryServer.start(oldMachine, members.failures::add)) {
                members.await(
                        "the old machine to be kept out", () -> old.obstacle().contains("named 'a' is running"));
                members.assertExist("s", 5);
            }
            assertThat(members.failures).isEmpty();
        }
    }

    @Test
    void theOnlyMemberMovesWithItsDirectory() throws IOException {
        try (Members members = new Members(root, "a")) {
            members.create("s", 5);
            members.stop("a");
            members.move("a");
            members.start("a");
            members.awaitAllVoting();
            try (RegistryLink link = new RegistryLink(List.of(members.address("a")))) {
                members.await(
                        "the new address to be listed",
                        () -> link.ask(new AdminRequest.Status()).join() instanceof RegistryReply.Cluster(var status)
                                && status.streams() == 5
                                && status.members().getFirst().address().equals(members.address("a")));
            }
        }
    }

    @Test
    void aCopyOfADirectoryDoesNotVoteWhileItsAddressLeadsToTheOriginal() throws IOException {
        try (Members members = new Members(root, "a", "b", "c")) {
            members.stop("a");
            members.backUp("a");
            members.start("a");
            members.awaitAllVoting();
            RegistrySettings twin = RegistrySettings.of(
                    "a",
                    root.resolve("a.old"),
                    members.address("twin"),
                    members.address("a"),
                    List.of(members.address("b")),
                    false);
            try (RegistryServer copy = RegistryServer.start(twin, members.failures::add)) {
                members.await("the copy to stand aside", () -> copy.obstacle().contains("another process"));
            }
        }
    }

    @Test
    void survivorsThatAreVouchedForServeAgainThoughOneHadBeenSuspended() throws IOException {
        try (Members members = new Members(root, "a", "b", "c")) {
            stopAndAwaitSuspension(members, "c");
            members.create("s", 5);
            members.stop("a", "b");

            members.start(members.settings("b", false).withVouched(true));
            members.await("b to name a", () -> members.server("b").obstacle().contains("[a at "));
            members.start(members.settings("c", false).withVouched(true));
            members.awaitAllVoting();
            members.assertExist("s", 5);
            assertThat(members.failures).isEmpty();
        }
    }

    @Test
    void theOnlyDiskThatIsLeftSaysWhomItLacksAndOnTheOperatorsWordFillsTheOthers() throws IOException {
        try (Members members = new Members(root, "a", "b", "c")) {
            members.create("s", 5);
            String last = members.leader();
            String[] lost = members.followers().toArray(String[]::new);
            members.stop(lost);
            for (String name : lost) {
                members.wipe(name);
            }
            members.start(lost);
            members.await(
                    "it to name them", () -> members.server(last).obstacle().contains(lost[0] + " at "));

            members.stop(last);
            members.start(members.settings(last, false).withVouched(true));
            members.awaitAllVoting();
            members.stop(last);
            members.assertExist("s", 5);
            assertThat(members.failures).isEmpty();
        }
    }
}
