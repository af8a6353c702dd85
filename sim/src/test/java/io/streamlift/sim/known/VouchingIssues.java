package io.streamlift.sim.known;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryRequest;
import io.streamlift.registry.link.RegistryLink;
import io.streamlift.registry.server.RegistryServer;
import io.streamlift.registry.server.RegistrySettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** A registry of real members in this process. Its grace period stands for any record. */
@ExtendWith(ExpectedToFail.class)
class VouchingIssues {
    private static final List<String> NAMES = List.of("a", "b", "c");
    private static final long FIRST_GRACE_MILLIS = 60_000;
    private static final long NEWEST_GRACE_MILLIS = 123_000;
    private static final long OTHER_GRACE_MILLIS = 456_000;
    private static final int SNAPSHOT_ENTRIES = 40;

    /** Long enough that a slow machine costs no member its vote. */
    private static final long SUSPEND_MILLIS = 60_000;

    private final Map<String, String> addresses = new TreeMap<>();
    private final Map<String, RegistryServer> running = new TreeMap<>();

    @TempDir
    Path root;

    @Test
    void oldCopiesThatAreVouchedForDoNotOverwriteANewerMemberThatWasOutOfReach() throws IOException {
        found();
        stopAll();
        copy("a", "a.old");
        copy("b", "b.old");
        for (String name : NAMES) {
            start(name, name, false, false);
        }
        awaitVoting();
        setGracePeriod(NEWEST_GRACE_MILLIS, 3);
        pause(Duration.ofSeconds(2));
        stop("a");
        stop("b");

        AtomicBoolean cutOff = new AtomicBoolean(true);
        requireNonNull(running.get("c")).cutOffWhile(cutOff::get);
        start("a", "a.old", false, true);
        start("b", "b.old", false, true);
        awaitVoting("a", "b");
        // Raft refuses to cut committed entries from c's log. It does take a snapshot, once the leader's log begins
        // later.
        for (int terms = 0; terms < 3; terms++) {
            setGracePeriod(OTHER_GRACE_MILLIS, 2 * SNAPSHOT_ENTRIES);
            String leader = requireNonNull(running.get("a")).isLeader() ? "a" : "b";
            stop(leader);
            start(leader, leader + ".old", false, true);
            awaitVoting("a", "b");
        }
        setGracePeriod(OTHER_GRACE_MILLIS, 2 * SNAPSHOT_ENTRIES);
        cutOff.set(false);
        pause(Duration.ofSeconds(8));

        stopAll();
        addresses.keySet().retainAll(List.of("c"));
        start("c", "c", false, true);
        awaitVoting();
        try (var link = link("c")) {
            var reply = (RegistryReply.Cluster) ask(link, new AdminRequest.Status());
            long kept = reply.status().graceMillis();
            assumeTrue(kept != FIRST_GRACE_MILLIS, "c had the newest setting");
            assertThat(kept).as("the setting in c's directory").isEqualTo(NEWEST_GRACE_MILLIS);
        }
    }

    @AfterEach
    void stopAll() throws IOException {
        for (String name : List.copyOf(running.keySet())) {
            stop(name);
        }
    }

    private void found() throws IOException {
        for (String name : NAMES) {
            try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
                addresses.put(name, "127.0.0.1:" + socket.getLocalPort());
            }
        }
        for (String name : NAMES) {
            start(name, name, true, false);
        }
        setGracePeriod(FIRST_GRACE_MILLIS, 1);
        awaitVoting();
    }

    private void start(String name, String directory, boolean create, boolean vouched) throws IOException {
        String address = requireNonNull(addresses.get(name));
        var settings = new RegistrySettings(
                name,
                root.resolve(directory),
                address,
                address,
                List.copyOf(addresses.values()),
                create,
                vouched,
                SNAPSHOT_ENTRIES,
                SUSPEND_MILLIS,
                null);
        running.put(name, RegistryServer.start(settings, _ -> {}));
    }

    private void stop(String name) throws IOException {
        requireNonNull(running.remove(name)).close();
    }

    private void copy(String from, String to) throws IOException {
        Path source = root.resolve(from);
        try (Stream<Path> files = Files.walk(source)) {
            for (Path file : files.toList()) {
                Files.copy(file, root.resolve(to).resolve(source.relativize(file)));
            }
        }
    }

    private RegistryLink link(String name) {
        return new RegistryLink(List.of(requireNonNull(addresses.get(name))));
    }

    private void setGracePeriod(long millis, int times) {
        try (var link = link("a")) {
            for (int i = 0; i < times; i++) {
                assumeTrue(ask(link, new AdminRequest.SetGracePeriod(millis)) instanceof RegistryReply.Done);
            }
        }
    }

    private static RegistryReply ask(RegistryLink link, RegistryRequest request) {
        RegistryReply reply = link.ask(request).join();
        for (int tries = 0; tries < 10 && reply instanceof RegistryReply.Unavailable; tries++) {
            reply = link.ask(request).join();
        }
        return reply;
    }

    /** With no names, it waits for all that run. */
    private void awaitVoting(String... names) {
        for (String name : names.length == 0 ? running.keySet() : List.of(names)) {
            RegistryServer member = requireNonNull(running.get(name));
            BooleanSupplier votes = () -> member.obstacle().isEmpty();
            for (int tries = 0; tries < 300 && !votes.getAsBoolean(); tries++) {
                pause(Duration.ofMillis(100));
            }
            assumeTrue(votes, () -> name + " does not vote: " + member.obstacle());
        }
    }

    private static void pause(Duration duration) {
        long end = System.nanoTime() + duration.toNanos();
        while (System.nanoTime() - end < 0) {
            LockSupport.parkNanos(end - System.nanoTime());
        }
    }
}
