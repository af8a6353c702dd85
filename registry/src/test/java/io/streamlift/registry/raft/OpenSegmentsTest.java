package io.streamlift.registry.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.registry.wire.Peer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class OpenSegmentsTest {
    private static final Peer ONLY = new Peer("a@1", "a:1");

    @TempDir
    Path root;

    /** No test can make the kernel abandon pages, so this shows that the member does not go on with the old file. */
    @Test
    void aMemberWritesItsOpenSegmentAnewBeforeItTrustsIt() throws Exception {
        leadAndStop();
        Path old = Files.createLink(
                root.resolve("old"),
                segments().stream()
                        .filter(file -> file.toString().contains("log_inprogress_"))
                        .findFirst()
                        .orElseThrow());
        byte[] entries = Files.readAllBytes(old);

        leadAndStop();

        assertThat(segments())
                .noneMatch(file -> isSameFile(file, old))
                .anySatisfy(file -> assertThat(Files.readAllBytes(file)).startsWith(entries));
    }

    @Test
    void oneWrongReadDoesNotGetIntoTheCopy() throws IOException {
        for (int wrong = 0; wrong < 2; wrong++) {
            AtomicInteger untilWrong = new AtomicInteger(wrong);

            byte[] copy =
                    OpenSegments.readAgreeing(() -> new byte[] {(byte) (untilWrong.getAndDecrement() == 0 ? 1 : 0)});

            assertThat(copy).containsExactly(0);
        }
    }

    private void leadAndStop() throws Exception {
        RaftSetup setup = new RaftSetup(
                root.resolve("a"), new UUID(1, 1), ONLY.id(), List.of(ONLY), VoteWatermark.NONE, 1000, 1, true);
        try (ReplicatedRegistry member = new ReplicatedRegistry(
                setup, (_, _) -> CompletableFuture.failedFuture(new IOException("alone")), (_, _) -> {})) {
            while (!member.raft().isLeader()) {
                Thread.sleep(10);
            }
        }
    }

    private List<Path> segments() throws IOException {
        try (Stream<Path> files = Files.walk(root.resolve("a"))) {
            return files.filter(file -> file.getFileName().toString().startsWith("log_"))
                    .toList();
        }
    }

    private static boolean isSameFile(Path one, Path other) {
        try {
            return Files.isSameFile(one, other);
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }
}
