package io.streamlift.system;

import static io.streamlift.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.net.Addresses;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A forced recovery gives up only what the operator was shown, and does not begin while the old nodes may still serve. */
@Timeout(300)
class RecoveryConsentTest {
    @Test
    void anOldCopyIsCalledOldAndEmptiesNoStreamUnasked() throws Exception {
        try (TestCluster cluster = new TestCluster("recovery-old-copy", 1)) {
            LocalProcess node = cluster.local.process("node-1");
            List<String> streams = List.of("whole", "at-its-end", "past-its-end");
            cluster.appendToEach(streams);
            node.stop();
            Path copy = cluster.local.dir().resolve("copy");
            node.copyDataTo(copy);
            node.start();
            cluster.appendToEach(streams);
            cluster.appendToEach(streams);
            cluster.client.retention("at-its-end").truncateBefore(1).join();
            cluster.client.retention("past-its-end").truncateBefore(2).join();
            node.stop();
            SalvageTest.setAside(cluster, node, 3);

            String fromCopy = " --from-dir " + copy.resolve("node");
            cluster.cli("stream recover whole" + fromCopy).failedSaying("is older than the disks that were lost");
            cluster.cli("stream recover at-its-end --accept-data-loss" + fromCopy)
                    .failedSaying("--allow-empty");
            cluster.cli("stream recover past-its-end --accept-data-loss" + fromCopy)
                    .failedSaying("--allow-empty");

            String fromLast = " --accept-data-loss --from-dir " + node.dataDir().resolve("set-aside-1");
            assertThat(cluster.json("stream recover whole" + fromCopy + fromLast)
                            .get("note")
                            .asString())
                    .doesNotContain("given up");
            assertThat(cluster.readAll("whole")).hasSize(3);
        }
    }

    @Test
    void aStreamStaysLostWhileItsRetiredMajorityMayStillRun() throws Exception {
        try (TestCluster cluster = new TestCluster("recovery-unfenced", 3)) {
            cluster.appendToEach(List.of("s"));
            cluster.wave("", 3);
            eventually(
                    "node-3 has the event",
                    () -> cluster.client.inspect("node-3", "s").join().end() == 1);
            List<LocalProcess> silent = List.of(cluster.local.process("node-1"), cluster.local.process("node-2"));
            silent.forEach(LocalProcess::pause);
            cluster.cli("node retire node-1 --force").succeeded();
            cluster.cli("node retire node-2 --force").succeeded();

            cluster.cli("stream recover s --accept-data-loss").failedSaying("node confirm-stopped");

            cluster.local.kill(silent);
            // Ports that are taken and yet refuse connections, like those of running nodes behind a firewall.
            try (Socket one = takePortOf(silent.getFirst());
                    Socket other = takePortOf(silent.getLast())) {
                assertThat(List.of(one, other)).allMatch(Socket::isBound);
                cluster.cli("stream recover s --accept-data-loss").failedSaying("node confirm-stopped");
            }

            cluster.cli("stream recover s").failedSaying("--accept-data-loss");
            try (Socket one = takePortOf(silent.getFirst());
                    Socket other = takePortOf(silent.getLast())) {
                assertThat(List.of(one, other)).allMatch(Socket::isBound);
                // The dry run has recorded nothing.
                cluster.cli("stream recover s --accept-data-loss").failedSaying("node confirm-stopped");
            }

            cluster.cli("stream recover s --accept-data-loss").succeeded();
            assertThat(cluster.readAll("s")).hasSize(1);
        }
    }

    @Test
    void aRunningMemberWhoseDiskIsUnprovenMayHaveLagged() throws Exception {
        try (TestCluster cluster = new TestCluster("recovery-unproven", 2)) {
            cluster.appendToEach(List.of("s"));
            cluster.wave("", 2);
            LocalProcess survivor = cluster.local.process("node-1");
            cluster.local.kill(cluster.local.nodes());
            survivor.clearSharedMemory();
            survivor.start();
            cluster.cli("node retire node-2 --force").succeeded();

            cluster.cli("stream recover s").failedSaying("may have lagged");
        }
    }

    /** Reuse lets it bind beside the dead process's closing connections, and is then turned off to keep others out. */
    private static Socket takePortOf(LocalProcess node) throws IOException {
        Socket socket = new Socket();
        socket.setReuseAddress(true);
        socket.bind(Addresses.resolve(node.address()));
        socket.setReuseAddress(false);
        return socket;
    }
}
