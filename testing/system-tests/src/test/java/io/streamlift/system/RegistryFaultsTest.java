package io.streamlift.system;

import static io.streamlift.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Three real members under load meet each kind of fault, in an order and with a timing that a seed chooses. While a majority is unharmed it
 * must serve. After each fault all three must vote again, their logs must agree, and nothing that was acknowledged may be lost.
 *
 * <p>For a longer run, set {@code SEED}, {@code PASSES} through the faults, perhaps {@code FAULTS} to some of them, and on idle cores a
 * stricter {@code SERVE_SECONDS}.
 */
class RegistryFaultsTest {
    enum Fault {
        LATE_BATCH,
        PAUSE,
        CUT,
        LATE_LINK,
        KILL,
        STOP,
        KILL_ALL,
        WIPE,
        FULL_DISKS
    }

    private static final long SEED = Long.parseLong(setting("SEED", "1"));
    private static final int PASSES = Integer.parseInt(setting("PASSES", "1"));
    private static final Duration SERVE_LIMIT = Duration.ofSeconds(Long.parseLong(setting("SERVE_SECONDS", "60")));

    private final Random random = new Random(SEED);

    @TempDir
    Path root;

    @Test
    void theMembersAgreeLoseNothingAndServeAgain() throws Exception {
        try (RelayedRegistry registry = new RelayedRegistry(root)) {
            var _ = registry.awaitWhole();
            try (RegistryLoad load = new RegistryLoad(registry.link)) {
                for (Fault fault : schedule()) {
                    ShimmedServer leader = registry.awaitWhole();
                    Thread.sleep(random.nextInt(1_000));
                    System.out.println("seed " + SEED + ": " + fault + ", while " + leader + " leads");
                    cause(fault, registry, leader, load);

                    registry.links.healAll();
                    registry.startTheDead();
                    var _ = registry.awaitWhole();
                    var _ = load.awaitService(SERVE_LIMIT);
                    registry.assertLogsAgree();
                    load.assertNothingIsLost();
                }
                System.out.println("created, deleted and revoked " + load.counts() + ", and compared "
                        + registry.entriesCompared() + " entries");
                assertThat(load.counts()).allMatch(count -> count > 0);
                assertThat(registry.entriesCompared())
                        .isGreaterThan(load.counts().getFirst() / 2);
            }
            for (ShimmedServer member : registry.members) {
                assertThat(member.log().lines().filter(line -> line.contains("Stopping: ")))
                        .as("why %s has stopped itself", member)
                        .allMatch(line -> line.contains("No space left on device"));
            }
        }
    }

    private List<Fault> schedule() {
        String chosen = setting("FAULTS", "");
        List<Fault> faults = new ArrayList<>();
        for (int pass = 0; pass < PASSES; pass++) {
            Arrays.stream(Fault.values())
                    .filter(fault ->
                            chosen.isEmpty() || List.of(chosen.split(",", -1)).contains(fault.name()))
                    .forEach(faults::add);
        }
        Collections.shuffle(faults, random);
        return faults;
    }

    private void cause(Fault fault, RelayedRegistry registry, ShimmedServer leader, RegistryLoad load)
            throws Exception {
        List<ShimmedServer> followers = new ArrayList<>(registry.besides(leader));
        Collections.shuffle(followers, random);
        ShimmedServer victim = random.nextInt(4) > 0 ? leader : followers.getFirst();
        int lastingMillis = random.nextInt(3_000);
        switch (fault) {
            case LATE_BATCH -> deliverABatchLate(registry.links, leader, followers.getFirst(), followers.getLast());
            case PAUSE -> victim.signal("STOP");
            case CUT -> {
                for (ShimmedServer other : registry.besides(victim)) {
                    cut(registry.links, victim, other);
                }
            }
            case LATE_LINK -> {
                for (ShimmedServer other : registry.besides(victim)) {
                    registry.links.link(victim, other).holdsCalls = random.nextBoolean();
                    registry.links.link(victim, other).holdsAnswers = true;
                }
            }
            case KILL -> victim.kill();
            case STOP -> victim.stop();
            case WIPE -> {
                victim.kill();
                victim.wipe();
            }
            case KILL_ALL -> {
                registry.members.forEach(ShimmedServer::kill);
                return;
            }
            case FULL_DISKS -> {
                holdAnElectionOnFullDisks(
                        registry, leader, random.nextBoolean() ? registry.members : followers, lastingMillis);
                return;
            }
        }
        Duration outage = load.awaitService(SERVE_LIMIT);
        System.out.println("  a majority served after " + outage.toMillis() + " ms"
                + (victim.equals(leader) ? " without the leader" : ""));
        registry.assertLogsAgree();
        Thread.sleep(lastingMillis);
        victim.signal("CONT");
    }

    /** The heir gets the old leader's last batch when it is already a candidate, and only then reaches the member that can elect it. */
    private void deliverABatchLate(MemberLinks links, ShimmedServer old, ShimmedServer heir, ShimmedServer third)
            throws Exception {
        cut(links, old, third);
        cut(links, heir, third);
        int requests = links.link(heir, old).voteRequests.get();
        links.link(old, heir).holdsCalls = true;
        links.link(heir, old).holdsCalls = true;
        links.link(old, heir).holdsAnswers = true;
        eventually("the heir stands", () -> links.link(heir, old).voteRequests.get() > requests);
        links.link(old, heir).holdsCalls = false;
        Thread.sleep(10);
        links.link(old, heir).holdsCalls = true;
        links.link(heir, third).heal();
        Thread.sleep(500 + random.nextInt(1_000));
        links.link(third, heir).heal();
    }

    private static void holdAnElectionOnFullDisks(
            RelayedRegistry registry, ShimmedServer leader, List<ShimmedServer> full, int lastingMillis)
            throws Exception {
        for (ShimmedServer member : full) {
            member.fillDisk();
        }
        leader.signal("STOP");
        // The first entry of a term begins a segment of the log.
        eventually("a member has stopped for lack of room", () -> !full.stream().allMatch(ShimmedServer::isRunning));
        leader.signal("CONT");
        registry.startTheDead();
        Thread.sleep(lastingMillis);
        for (ShimmedServer member : full) {
            member.makeRoom();
            // It may have met the full disk, and be about to stop.
            member.kill();
        }
    }

    private static void cut(MemberLinks links, ShimmedServer one, ShimmedServer other) throws Exception {
        links.link(one, other).cut();
        links.link(other, one).cut();
    }

    private static String setting(String name, String usual) {
        return System.getenv().getOrDefault(name, usual);
    }
}
