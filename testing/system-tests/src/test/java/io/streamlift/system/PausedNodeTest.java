package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.local.LocalProcess;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class PausedNodeTest {
    @Test
    void deletionsThatLayInItsSocketsDoNotTakeLaterEvents() throws Exception {
        List<String> streams = List.of("hung-up", "behind-a-proxy", "grpc");
        try (TestCluster cluster = new TestCluster("paused-node", 3)) {
            cluster.appendToEach(streams);
            cluster.wave("", 3);
            LocalProcess sleeper = cluster.local.nodes().getFirst();
            try (RawCaller caller = new RawCaller(sleeper, null, "")) {
                assertThat(statusOf(caller.http("GET /v1/streams/grpc", "\r\n")))
                        .contains("HTTP/1.1");
                sleeper.pause();
                TestCluster.eventually("the node is paused", sleeper::isPaused);
                // They name the end that the streams will have when the node wakes, so only their age can stop them.
                caller.http("DELETE /v1/streams/hung-up?expected_position=2", "\r\n")
                        .close();
                Socket open = caller.http("DELETE /v1/streams/behind-a-proxy?expected_position=2", "\r\n");
                caller.grpc(caller.delete(1, "grpc")).shutdownOutput();
                Thread.sleep(2_500);
                streams.forEach(
                        stream -> cluster.client.retention(stream).delete().join());
                cluster.appendToEach(streams);

                sleeper.resume();

                // After a pause of over 20 s, as on a very slow machine, the connection is closed instead.
                assertThat(statusOf(open)).doesNotContain("200");
                Thread.sleep(2_000);
            }
            for (String stream : streams) {
                assertThat(cluster.blocking.read(stream, 0, 10)).as(stream).hasSize(1);
            }
        }
    }

    private static String statusOf(Socket socket) throws IOException {
        var in = new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.ISO_8859_1));
        return String.valueOf(in.readLine());
    }
}
