package io.streamlift.registry.raft;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class BoundedCloseTest {
    @Test
    void aCloseThatHangsIsGivenUp() {
        CompletableFuture<Void> deadlock = new CompletableFuture<>();

        assertThatThrownBy(() -> BoundedClose.within(Duration.ofSeconds(1), "the log", deadlock::join))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("the log did not close within 1 s");
        deadlock.complete(null);
    }

    @Test
    void aCloseThatFailsSaysWhy() {
        assertThatThrownBy(() -> BoundedClose.within(Duration.ofSeconds(20), "the log", () -> {
                    throw new IOException("no room");
                }))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("no room");
    }
}
