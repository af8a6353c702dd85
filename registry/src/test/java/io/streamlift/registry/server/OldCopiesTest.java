package io.streamlift.registry.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryRequest;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.link.MembersFile;
import io.streamlift.registry.link.RegistryLink;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every member is started on an old copy, so that only the nodes and the newest directories know better. */
@Timeout(240)
class OldCopiesTest {
    private static final StreamName LATE = StreamName.of("late");

    @TempDir
    Path root;

    private RegistryLink nodeLink(Members members) {
        return new RegistryLink(List.of(members.address("a")), null, new MembersFile(root.resolve("registry-members")));
    }

    private static RegistryReply insist(Members members, RegistryLink link, RegistryRequest request) {
        RegistryReply[] reply = new RegistryReply[1];
        members.await("an answer", () -> {
            reply[0] = link.ask(request).join();
            return !(reply[0] instanceof RegistryReply.Unavailable);
        });
        return reply[0];
    }

    private static void createAsANode(Members members, RegistryLink link) {
        var booted = (RegistryReply.Booted) insist(
                members,
                link,
                new NodeRequest.Boot(
                        UUID.randomUUID(), UUID.randomUUID(), null, "m", "z", "m:1", "", 0, 0, false, 0, false));
        DiskWatermark disk = new DiskWatermark(booted.node(), booted.boot(), 0);
        assertThat(insist(members, link, new NodeRequest.Change(disk, List.of(new RecordChange.Create(LATE)))))
                .isInstanceOf(RegistryReply.Records.class);
    }

    private static void restartAndKeepCopies(Members members, String... names) throws IOException {
        members.stop(names);
        for (String name : names) {
            members.backUp(name);
        }
        members.start(names);
        members.awaitAllVoting();
    }

    private void restartOnOldCopies(Members members, String... names) throws IOException {
        members.stop(names);
        startOnOldCopies(members, names);
    }

    private void startOnOldCopies(Members members, String... names) throws IOException {
        for (String name : names) {
            Files.move(root.resolve(name), root.resolve(name + ".newest"));
            members.rollBack(name);
        }
        members.start(names);
        members.awaitAllVoting();
    }

    private void putBackNewest(Members members, String... names) throws IOException {
        for (String name : names) {
            members.wipe(name);
            Files.move(root.resolve(name + ".newest"), root.resolve(name));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 300})
    void aNodeThatStartsAgainExposesTheRegistryWithItsFirstRequestHoweverFarTheLogHasGrown(int commands)
            throws IOException {
        try (Members members = new Members(root, "a")) {
            restartAndKeepCopies(members, "a");
            members.create("s", 30);
            try (RegistryLink link = nodeLink(members)) {
                createAsANode(members, link);
            }
            restartOnOldCopies(members, "a");
            members.create("other", commands);

            try (RegistryLink link = nodeLink(members)) {
                members.await("the alarm", () -> {
                    assertThat(link.ask(new NodeRequest.Lookup(List.of(LATE), false))
                                    .join())
                            .isInstanceOf(RegistryReply.Unavailable.class);
                    return !members.failures.isEmpty();
                });
            }
            assertThat(members.failures.getFirst()).contains("has lost data");
        }
    }

    @Test
    void aMemberThatWasFoundBehindCountsAsLostSoTheNewestDirectoriesServeAgain() throws IOException {
        try (Members members = new Members(root, "a", "b", "c");
                RegistryLink link = nodeLink(members)) {
            restartAndKeepCopies(members, "a", "b", "c");
            createAsANode(members, link);
            members.create("s", 20);
            restartOnOldCopies(members, "a", "b", "c");
            members.await("c to be found behind", () -> {
                link.ask(new NodeRequest.Lookup(List.of(LATE), true)).join();
                return members.server("c").obstacle().contains("has lost data");
            });
            members.stop("a", "b", "c");

            putBackNewest(members, "a", "b");
            members.start("a", "b", "c");
            members.assertExist("s", 20);
            members.await("c to say why", () -> members.server("c").obstacle().contains("must not be used again"));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theNewestDirectoriesAreNotOverwrittenByAnOldOneWithAHigherTermThatNobodyHasExposed(boolean vouched)
            throws IOException {
        try (Members members = new Members(root, UnaryOperator.identity(), "a", "b", "c")) {
            restartAndKeepCopies(members, "a", "b", "c");
            members.create("s", 20);
            // Without c they hold no election, so this is the last term that their directories will see.
            members.stop("a", "b", "c");
            members.start("a", "b");
            long newestTerm =
                    Math.max(members.standing("a").term(), members.standing("b").term());
            members.stop("a", "b");
            startOnOldCopies(members, "a", "b", "c");
            while (members.standing("c").log().term() <= newestTerm) {
                String leader = members.leader();
                members.stop(leader);
                members.start(leader);
                members.awaitAllVoting();
                members.create("other", 3);
            }
            members.stop("a", "b", "c");

            putBackNewest(members, "a", "b");
            members.start("c");
            // While it is still loading it does not answer, and two that are vouched for would rightly go on without
            // it.
            members.standing("c");
            members.start(members.settings("a", false).withVouched(vouched));
            members.start(members.settings("b", false).withVouched(vouched));
            members.await("a to refuse", () -> members.server("a").obstacle().contains("'c' lacks position"));
            members.stop("c");
            members.wipe("c");
            members.start("c");
            members.assertExist("s", 20);
        }
    }

    @Test
    void oldCopiesThatAreVouchedForDoNotOverwriteANewerMemberThatWasOutOfReach() throws IOException {
        UnaryOperator<RegistrySettings> tuning =
                settings -> settings.withSnapshotEntries(40).withSuspendMillis(600_000);
        try (Members members = new Members(root, tuning, "a", "b", "c")) {
            restartAndKeepCopies(members, "a", "b", "c");
            members.create("s", 20);
            long written = members.standing(members.leader()).log().length();
            members.await("c to apply all", () -> members.committedPosition("c") >= written);
            members.stop("a", "b");
            long newestTerm = members.standing("c").term();

            AtomicBoolean cutOff = new AtomicBoolean(true);
            members.server("c").cutOffWhile(cutOff::get);
            members.rollBack("a");
            members.rollBack("b");
            startVouched(members, "a", "b");
            // Raft refuses to cut committed entries from c's log. It does take a snapshot from a later term.
            for (int terms = 0; terms < 3 || members.standing("a").term() <= newestTerm; terms++) {
                members.create("other", 80);
                String leader = members.server("a").isLeader() ? "a" : "b";
                members.stop(leader);
                startVouched(members, leader);
            }
            members.create("other", 80);
            cutOff.set(false);
            // Long enough for a snapshot to arrive. A slower machine can only miss the bug.
            long until = System.nanoTime() + TimeUnit.SECONDS.toNanos(5);
            members.await("the leader to try", () -> System.nanoTime() - until > 0);

            members.stop("a", "b", "c");
            members.start(RegistrySettings.of(
                            "c", root.resolve("c"), members.address("c"), List.of(members.address("c")), false)
                    .withVouched(true));
            members.assertExist("s", 20);
        }
    }

    private static void startVouched(Members members, String... names) throws IOException {
        for (String name : names) {
            members.start(members.settings(name, false).withVouched(true));
        }
        for (String name : names) {
            members.await(
                    name + " to vote", () -> members.server(name).obstacle().isEmpty());
        }
    }

    @Test
    void twoOldCopiesThatAreVouchedForElectNobodyOverAMemberThatAnswers() throws IOException {
        try (Members members = new Members(root, UnaryOperator.identity(), "a", "b", "c")) {
            restartAndKeepCopies(members, "a", "b", "c");
            members.create("s", 20);
            String newest = members.leader();
            String[] old = members.followers().toArray(String[]::new);
            members.stop("a", "b", "c");
            // It answers but holds no election, so that no race decides the outcome.
            members.start(newest);
            members.standing(newest);

            for (String name : old) {
                members.rollBack(name);
                members.start(members.settings(name, false).withVouched(true));
            }

            members.assertExist("s", 20);
        }
    }

    @Test
    void aCopyFromWhenTheFounderWasAloneGivesWayToTheTrueLeader() throws IOException {
        try (Members members = new Members(root, "a")) {
            restartAndKeepCopies(members, "a");
            for (String name : List.of("b", "c")) {
                members.ask(new AdminRequest.AddMember(name));
                members.start(name);
                members.awaitAllVoting();
            }
            members.create("s", 3);
            members.stop("a");
            members.assertExist("s", 3);
            members.link.close();

            AtomicBoolean cutOff = new AtomicBoolean(true);
            List.of("b", "c").forEach(name -> members.server(name).cutOffWhile(cutOff::get));
            members.rollBack("a");
            members.start("a");
            members.await("the copy to commit", () -> members.server("a").isLeader());
            assertThat(members.server("a")
                            .ask(new AdminRequest.SetGracePeriod(61_000))
                            .join())
                    .isInstanceOf(RegistryReply.Done.class);
            cutOff.set(false);

            members.await(
                    "the copy to give way", () -> members.server("a").obstacle().contains("old copy"));
            assertThat(members.leader()).isIn("b", "c");
            assertThat(members.failures).isEmpty();
        }
    }
}
