package io.streamlift.cli.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

class MutedLogTest {
    private static final Logger LOG = LoggerFactory.getLogger(MutedLogTest.class);

    @Test
    void onlyTheWarmUpsOwnLinesAreDropped() {
        PrintStream real = System.err;
        ByteArrayOutputStream log = new ByteArrayOutputStream();
        System.setErr(new PrintStream(log, true, StandardCharsets.UTF_8));
        try {
            MutedLog.during(() -> {
                LOG.warn("a phantom");
                CompletableFuture.runAsync(() -> LOG.warn("the node"), Thread::startVirtualThread)
                        .join();
            });
            LOG.warn("afterwards");
        } finally {
            System.setErr(real);
        }

        assertThat(log.toString(StandardCharsets.UTF_8))
                .contains("the node", "afterwards")
                .doesNotContain("phantom");
    }
}
