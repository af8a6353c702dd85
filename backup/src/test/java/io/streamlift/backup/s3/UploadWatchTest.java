package io.streamlift.backup.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.services.s3.S3Client;

class UploadWatchTest {
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    /** Far more than the sockets' buffers hold. */
    private static final int MEBIBYTES = 48;

    private final CountDownLatch ended = new CountDownLatch(1);
    private ServerSocket server;
    private S3Client client;

    @BeforeEach
    void listen() throws IOException {
        server = new ServerSocket();
        server.setReceiveBufferSize(64 << 10);
        server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        URI endpoint = URI.create("http://127.0.0.1:" + server.getLocalPort());
        client = S3Clients.connect(new S3Access(endpoint, "us-east-1", "dummy", "dummy", null));
    }

    @AfterEach
    void close() throws IOException {
        client.close();
        server.close();
    }

    @Test
    void anUploadThatTheServerStopsTakingIsBrokenOff() throws InterruptedException {
        assertThatThrownBy(this::upload).hasMessageContaining("stood still");

        assertThat(ended.await(20, TimeUnit.SECONDS)).as("its thread has ended").isTrue();
    }

    @Test
    void aSlowUploadMayTakeLongerThanThat() throws Exception {
        var stored = CompletableFuture.supplyAsync(this::upload);
        try (Socket socket = server.accept()) {
            InputStream in = socket.getInputStream();
            for (int i = 0; i < MEBIBYTES; i++) {
                in.skipNBytes(1 << 20);
                Thread.sleep(90);
            }
            socket.getOutputStream()
                    .write("HTTP/1.1 200 OK\r\nETag: tag\r\nContent-Length: 0\r\n\r\n"
                            .getBytes(StandardCharsets.UTF_8));

            assertThat(stored.get()).isEqualTo("tag");
        }
    }

    private String upload() {
        return UploadWatch.run(new byte[MEBIBYTES << 20], PATIENCE, body -> {
            try {
                return client.putObject(put -> put.bucket("bucket").key("key"), body)
                        .eTag();
            } finally {
                ended.countDown();
            }
        });
    }
}
