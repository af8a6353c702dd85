package io.streamlift.registry.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.net.Addresses;
import io.streamlift.protocol.registry.Activity;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterStatus.MemberStatus;
import io.streamlift.protocol.registry.Job;
import io.streamlift.protocol.registry.NodeHealth;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryReply.Cluster;
import io.streamlift.protocol.registry.RegistryReply.Done;
import io.streamlift.protocol.registry.RegistryReply.Pulse;
import io.streamlift.protocol.registry.RegistryReply.Records;
import io.streamlift.protocol.registry.RegistryReply.Rejected;
import io.streamlift.protocol.registry.RegistryReply.Unavailable;
import io.streamlift.protocol.registry.RegistryReply.Work;
import io.streamlift.protocol.registry.Ticket;
import io.streamlift.protocol.registry.Traffic;
import io.streamlift.protocol.registry.WorkItem;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.link.MembersFile;
import io.streamlift.registry.link.RegistryLink;
import io.streamlift.registry.wire.Answer;
import io.streamlift.registry.wire.Call;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class RegistryServerTest {
    @TempDir
    Path root;

    private Members three() throws IOException {
        return new Members(root, "a", "b", "c");
    }

    @Test
    void recordsSurviveEachLeaderInTurnStoppingAndRejoining() throws IOException {
        try (Members members = three()) {
            for (int round = 0; round < 3; round++) {
                members.create("round" + round + "-", 30);
                String leader = members.leader();
                members.stop(leader);
                members.assertExist("round" + round + "-", 30);
                members.start(leader);
                members.awaitAllVoting();
            }
            assertThat(members.status().streams()).isEqualTo(90);
            assertThat(members.status().members())
                    .extracting(MemberStatus::name)
                    .containsExactly("a", "b", "c");
            assertThat(members.status().members())
                    .filteredOn(MemberStatus::leader)
                    .extracting(MemberStatus::name)
                    .containsExactly(members.leader());
            assertThat(members.failures).isEmpty();
        }
    }

    @Test
    void aMemberThatHasJustStoppedIsNotShownAsUp() throws IOException {
        try (Members members = three()) {
            String stopped = members.followers().getFirst();
            members.stop(stopped);

            assertThat(members.status().members())
                    .filteredOn(MemberStatus::up)
                    .extracting(MemberStatus::name)
                    .doesNotContain(stopped);
        }
    }

    @Test
    void wipedMembersRejoinFromASnapshotUntilNoOriginalDiskIsLeft() throws IOException {
        try (Members members = three()) {
            members.create("s", 150);
            for (String name : List.of("a", "b", "c")) {
                members.stop(name);
                members.wipe(name);
                // A flag left on by mistake must not found a second registry.
                members.start(members.settings(name, name.equals("b")));
                members.awaitAllVoting();
            }
            members.assertExist("s", 150);
            assertThat(members.failures).isEmpty();
        }
    }

    @Test
    void anOldDiskAndALaggingMemberDoNotOutvoteTheOneWithTheData() throws IOException {
        try (Members members = three()) {
            members.stop("a", "b", "c");
            members.backUp("b");
            members.start("a", "b", "c");
            members.awaitAllVoting();
            members.stop("c");
            members.create("precious", 10);
            members.stop("a", "b");
            members.rollBack("b");

            members.start("b", "c");
            members.await(
                    "both to miss a",
                    () -> Stream.of("b", "c")
                            .allMatch(name -> members.server(name).obstacle().contains("compare logs with [a]")));
            assertThat(members.link.ask(new AdminRequest.Status()).join()).isInstanceOf(Unavailable.class);

            members.start("a");
            members.assertExist("precious", 10);
            members.awaitAllVoting();
            members.stop("a");
            members.assertExist("precious", 10);
        }
    }

    @Test
    void aBlankDiskAndALaggingMemberDoNotOutvoteTheOneWithTheData() throws IOException {
        try (Members members = three()) {
            members.stop("c");
            members.create("precious", 10);
            members.stop("a", "b");
            members.wipe("b");

            members.start("b", "c");
            assertThat(members.link.ask(new AdminRequest.Status()).join()).isInstanceOf(Unavailable.class);

            members.start("a");
            members.assertExist("precious", 10);
            members.awaitAllVoting();
        }
    }

    @Test
    void theOperatorsWordStandsInForAMemberThatIsGone() throws IOException {
        try (Members members = three()) {
            members.create("s", 5);
            members.stop("a", "b", "c");
            members.start(members.settings("a", false).withVouched(true));
            members.start(members.settings("b", false).withVouched(true));
            members.assertExist("s", 5);
        }
    }

    @Test
    void aMemberIsAddedOnlyByInvitationAndTheLinkFollowsItOnceTheOthersAreRemoved() throws IOException {
        try (Members members = new Members(root, "a")) {
            members.create("s", 60);
            members.start("d");
            members.await("d to be refused", () -> !members.failures.isEmpty());
            assertThat(members.failures.removeFirst()).contains("an operator must add it first");
            members.stop("d");

            assertThat(members.ask(new AdminRequest.AddMember("d"))).isInstanceOf(Done.class);
            members.start("d");
            members.awaitAllVoting();
            AdminRequest.RemoveMember removal = new AdminRequest.RemoveMember("a");
            var issued = (RegistryReply.Ticketed) members.ask(new AdminRequest.Ordered(Ticket.NONE, removal));
            AdminRequest ordered = new AdminRequest.Ordered(issued.ticket(), removal);
            members.ask(ordered);
            members.await("a to learn that it is out", () -> !members.failures.isEmpty());
            members.assertExist("s", 60);
            assertThat(members.ask(ordered)).as("a repeat").isInstanceOf(Done.class);
            assertThat(members.ask(removal)).isInstanceOf(Rejected.class);
            assertThat(members.status().members())
                    .extracting(MemberStatus::name)
                    .containsExactly("d");
            assertThat(members.ask(new AdminRequest.RemoveMember("d"))).isInstanceOf(Rejected.class);
        }
    }

    @Test
    void afterARestartNodesAndMembersFindMembersThatTheyWereNeverGiven() throws IOException {
        Path file = root.resolve("registry-members");
        try (Members members = new Members(root, "a")) {
            List<String> given = List.of(members.address("a"));
            var boot = new NodeRequest.Boot(
                    UUID.randomUUID(), UUID.randomUUID(), null, "m", "z", "m:1", "", 0, 0, false, 0, false);
            try (RegistryLink link = new RegistryLink(given, null, new MembersFile(file))) {
                members.await("a boot", () -> link.ask(boot).join() instanceof RegistryReply.Booted);
                for (String name : List.of("b", "c")) {
                    assertThat(members.ask(new AdminRequest.AddMember(name))).isInstanceOf(Done.class);
                    members.start(name);
                    members.awaitAllVoting();
                }
                members.await("the node to save them", () -> {
                    link.ask(boot).join();
                    return Files.exists(file) && linesOf(file).contains(members.address("c"));
                });
            }
            members.ask(new AdminRequest.RemoveMember("a"));
            members.await("a to learn that it is out", () -> !members.failures.isEmpty());
            members.stop("a");
            members.create("s", 1);
            members.stop("b", "c");

            members.start("b", "c");
            members.awaitAllVoting();
            try (RegistryLink link = new RegistryLink(given, null, new MembersFile(file))) {
                members.await("a boot", () -> link.ask(boot).join() instanceof RegistryReply.Booted);
            }
            try (RegistryLink link = new RegistryLink(given)) {
                assertThat(link.ask(boot).join())
                        .isInstanceOfSatisfying(
                                Unavailable.class,
                                reply -> assertThat(reply.reason()).contains("--registry"));
            }
        }
    }

    private static List<String> linesOf(Path file) {
        try {
            return Files.readAllLines(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Test
    void aLeaderStopsWhenANodeHasSeenMoreThanItsLogHolds() throws IOException {
        try (Members members = new Members(root, "a")) {
            var beat = new NodeRequest.Heartbeat(
                    members.node(),
                    1,
                    NodeList.EMPTY,
                    false,
                    true,
                    NodeHealth.FINE,
                    0,
                    1_000_000,
                    0,
                    0,
                    Traffic.NONE,
                    Activity.NONE);
            assertThat(members.link.ask(beat).join()).isInstanceOf(Unavailable.class);
            members.await("the alarm", () -> !members.failures.isEmpty());
            assertThat(members.failures.getFirst()).contains("has lost data");
        }
    }

    @Test
    void aLongListOfChangesIsAnsweredInOrderAndFollowersServeScans() throws IOException {
        try (Members members = three()) {
            List<RecordChange> changes = new ArrayList<>();
            Members.names("s", 2500).forEach(stream -> changes.add(new RecordChange.Create(stream)));
            changes.add(new RecordChange.Plan(StreamName.of("s7"), 1, NodeList.of(1)));
            List<StreamRecord> records =
                    ((Records) members.ask(new NodeRequest.Change(members.node(), changes))).records();
            assertThat(records).hasSize(2501);
            assertThat(records.getLast().epoch()).isEqualTo(2);

            List<Job> jobs = new ArrayList<>();
            members.await(
                    "a job",
                    () -> jobs.addAll(((Pulse) members.ask(new NodeRequest.Heartbeat(
                                    members.node(),
                                    1,
                                    NodeList.EMPTY,
                                    false,
                                    true,
                                    NodeHealth.FINE,
                                    0,
                                    0,
                                    0,
                                    0,
                                    Traffic.NONE,
                                    Activity.NONE)))
                            .jobs()));
            Work work = (Work)
                    members.ask(new NodeRequest.FindWork(1, jobs.getFirst().id(), null, 10, NodeList.EMPTY));
            assertThat(work.items()).extracting(WorkItem::stream).containsExactly(StreamName.of("s7"));
        }
    }

    @Test
    void linearizableReadsThatOverlapCommandsSeeThemAndNeverStallTheMember() throws IOException {
        try (Members members = new Members(root, "a")) {
            for (int round = 0; round < 40; round++) {
                String prefix = round + "-";
                List<RecordChange> changes = Members.names(prefix, 3000).stream()
                        .<RecordChange>map(RecordChange.Create::new)
                        .toList();
                CompletableFuture<RegistryReply> created = CompletableFuture.supplyAsync(
                        () -> members.ask(new NodeRequest.Change(members.node(), changes)));
                while (!created.isDone()) {
                    Stream.generate(() -> members.link.ask(new AdminRequest.ListWaves()))
                            .limit(20)
                            .toList()
                            .forEach(CompletableFuture::join);
                }
                members.assertExist(prefix, 3000);
            }
        }
    }

    @Test
    void theLinkGetsPastAMemberThatAcceptsConnectionsAndSaysNothing() throws IOException {
        try (Members members = new Members(root, "a");
                ServerSocket paused = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
                RegistryLink link =
                        new RegistryLink(List.of("127.0.0.1:" + paused.getLocalPort(), members.address("a")))) {
            members.await("an answer", () -> link.ask(new AdminRequest.Status()).join() instanceof Cluster);
            assertThat(link.leader()).contains(members.address("a"));
        }
    }

    @Test
    void rubbishClosesItsOwnConnectionOnly() throws IOException {
        try (Members members = new Members(root, "a");
                Socket socket = new Socket(
                        InetAddress.getLoopbackAddress(),
                        Addresses.parse(members.address("a")).getPort())) {
            socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
            members.create("s", 1);
        }
    }

    @Test
    void aNewDirectoryMayHoldHiddenEntries() throws IOException {
        Files.createDirectories(root.resolve("a/.snapshot"));

        try (MemberDirectory directory = MemberDirectory.open(root.resolve("a"), "a")) {
            assertThat(directory.membership()).isNull();
        }
    }

    @Test
    void aDirectoryThatIsInUseOrAnothersIsRefused() throws IOException {
        try (Members members = new Members(root, "a")) {
            RegistrySettings other = RegistrySettings.of(
                    "b", root.resolve("a"), members.address("b"), List.of(members.address("a")), false);
            assertThatThrownBy(() -> members.start(other)).hasMessageContaining("is in use");
            members.stop("a");
            assertThatThrownBy(() -> members.start(other)).hasMessageContaining("belongs to registry member 'a'");
            RegistrySettings occupied =
                    RegistrySettings.of("b", root, members.address("b"), List.of(members.address("a")), false);
            assertThatThrownBy(() -> members.start(occupied)).hasMessageContaining("is not empty");
        }
    }

    @Test
    void aNodeThatReachesOnlyAFollowerIsServedThroughIt() throws IOException {
        EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        try (Members members = three()) {
            MemberRpc caller = new MemberRpc(loops, null, List.of());
            String follower = members.address(members.followers().getFirst());
            Answer noLeader = new Answer.Directions(false, List.of());
            // A way to that follower alone, which tells of no other member.
            try (var _ = new Port(
                            members.address("gate"),
                            null,
                            loops,
                            call -> call instanceof Call.Locate
                                    ? CompletableFuture.completedFuture(noLeader)
                                    : caller.call(follower, call, 10_000)
                                            .thenApply(answer -> answer.orElse(noLeader)));
                    RegistryLink link = new RegistryLink(List.of(members.address("gate")))) {
                var create =
                        new NodeRequest.Change(members.node(), List.of(new RecordChange.Create(StreamName.of("s0"))));
                members.await("a creation", () -> link.ask(create).join() instanceof Records);
            }
            members.assertExist("s", 1);
        } finally {
            var _ = loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        }
    }

    @Test
    void aDirectoryWhoseLogWasWrittenUnderEarlierRulesIsRefused() throws IOException {
        try (Members members = new Members(root, "a")) {
            members.stop("a");
            Path note = root.resolve("a").resolve("member.properties");
            List<String> earlier = linesOf(note).stream()
                    .filter(line -> !line.startsWith("format="))
                    .toList();
            Files.write(note, earlier);
            assertThatThrownBy(() -> members.start("a")).hasMessageContaining("has format 1");
            assertThat(linesOf(note)).isEqualTo(earlier);
        }
    }
}
