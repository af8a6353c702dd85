package io.streamlift.backup.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.backup.store.BackupStore;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.NoSuchFileException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An answer that is cut off, anywhere, must lead to a retry, and never pass for a short or missing file. */
class CutAnswersTest {
    private final BlockingQueue<String> answers = new LinkedBlockingQueue<>();
    private final List<String> warnings = new CopyOnWriteArrayList<>();
    private ServerSocket server;
    private BackupStore store;

    @BeforeEach
    void start() throws IOException {
        server = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
        Thread.startVirtualThread(this::serve);
        URI endpoint = URI.create("http://127.0.0.1:" + server.getLocalPort());
        store = S3Bucket.storeAt(
                S3Address.parse("s3://backups"), new S3Access(endpoint, "here", "id", "secret", null), warnings::add);
    }

    @AfterEach
    void stop() throws IOException {
        store.close();
        server.close();
    }

    @Test
    void aFileIsReadWhole() throws Throwable {
        withEachCut(
                "200 OK",
                "twelve bytes",
                () -> assertThat(store.read("file")).asString(UTF_8).isEqualTo("twelve bytes"));
    }

    @Test
    void aFileIsFoundWithItsSize() throws Throwable {
        withEachCut(
                "200 OK",
                "<ListBucketResult><Name>backups</Name><Contents><Key>file</Key><Size>12</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents></ListBucketResult>",
                () -> assertThat(store.find("file").map(BackupStore.Entry::sizeBytes))
                        .hasValue(12L));
    }

    @Test
    void aMissingFileIsKnownAsMissing() throws Throwable {
        withEachCut(
                "404 Not Found",
                "<Error><Code>NoSuchKey</Code></Error>",
                () -> assertThatThrownBy(() -> store.read("file")).isInstanceOf(NoSuchFileException.class));
    }

    @Test
    void aServerThatKeepsFailingIsReportedWhileItIsTriedAgain() throws IOException {
        String whole = "HTTP/1.1 %s\r\nETag: x\r\nConnection: close\r\nContent-Length: 1\r\n\r\nx";
        answers.addAll(Collections.nCopies(5, whole.formatted("503 Service Unavailable")));
        answers.add(whole.formatted("200 OK"));

        assertThat(store.read("file")).hasSize(1);

        assertThat(warnings).singleElement().asString().contains("Trying again", ":" + server.getLocalPort(), "503");
    }

    /** A web server gives a static page an ETag too. */
    @ParameterizedTest
    @ValueSource(strings = {"Content-Type: text/plain", "Content-Type: text/html\r\nETag: x"})
    void aProxysPagePassesForNoAnswerOfTheServer(String headers) throws IOException {
        String page = "HTTP/1.1 200 OK\r\nConnection: close\r\n" + headers + "\r\nContent-Length: 4\r\n\r\nsoon";
        String answer = "HTTP/1.1 200 OK\r\nConnection: close\r\nETag: \"x-1\"\r\nContent-Length: %d\r\n\r\n%s";

        answers.addAll(List.of(page, answer.formatted(4, "true")));
        assertThat(store.read("file")).asString(UTF_8).isEqualTo("true");
        answers.addAll(List.of(page, answer.formatted(0, "")));
        store.replace("file", new byte[0]);
        assertThat(answers).isEmpty();
        answers.addAll(List.of(page, "HTTP/1.1 204 No Content\r\nConnection: close\r\n\r\n"));
        store.delete("file");
        assertThat(answers).isEmpty();
    }

    private void withEachCut(String status, String body, ThrowingCallable check) throws Throwable {
        String whole = "HTTP/1.1 " + status + "\r\nETag: x\r\nConnection: close\r\nContent-Length: " + body.length()
                + "\r\n\r\n" + body;
        for (int length = 0; length < whole.length(); length += length < whole.length() - body.length() ? 2 : 13) {
            answers.clear();
            answers.add(whole.substring(0, length));
            answers.add(whole);
            check.call();
        }
    }

    private void serve() {
        try {
            while (true) {
                try (Socket client = server.accept()) {
                    var request = new BufferedReader(new InputStreamReader(client.getInputStream(), UTF_8));
                    request.lines().takeWhile(line -> !line.isEmpty()).forEach(_ -> {});
                    client.getOutputStream().write(answers.take().getBytes(UTF_8));
                }
            }
        } catch (IOException | InterruptedException closed) {
            // The test has ended.
        }
    }
}
