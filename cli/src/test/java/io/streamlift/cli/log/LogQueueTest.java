package io.streamlift.cli.log;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.util.LogbackMDCAdapter;
import ch.qos.logback.core.AppenderBase;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LogQueueTest {
    private static final int LINES = 5 * LogQueue.MAX_LINES;

    private final CompletableFuture<Boolean> isRead = new CompletableFuture<>();
    private final List<String> written = new CopyOnWriteArrayList<>();
    private final Logger log;
    private final LogQueue queue;

    LogQueueTest() {
        LoggerContext logback = new LoggerContext();
        logback.setMDCAdapter(new LogbackMDCAdapter());
        AppenderBase<ILoggingEvent> pipe = new AppenderBase<>() {
            @Override
            protected void append(ILoggingEvent line) {
                isRead.join();
                written.add(line.getFormattedMessage());
            }
        };
        pipe.setContext(logback);
        pipe.start();
        queue = new LogQueue(logback, pipe);
        log = logback.getLogger(Logger.ROOT_LOGGER_NAME);
        log.addAppender(queue);
    }

    @AfterEach
    void stop() {
        isRead.complete(true);
        queue.flushAndClose();
    }

    @Test
    void everyLineOfManyThreadsIsWrittenOrCountedAndNoneWaits() throws InterruptedException {
        IntStream.range(0, LINES).parallel().forEach(line -> log.error("line {}", line));
        long dropped = queue.droppedLines();
        assertThat(dropped).isGreaterThan(LINES / 2);

        isRead.complete(true);
        awaitWritten(LINES - dropped);
        log.info("afterwards");
        while (!written.contains("afterwards")) {
            Thread.sleep(1);
        }

        assertThat(written).filteredOn(line -> line.startsWith("line ")).hasSize(Math.toIntExact(LINES - dropped));
        assertThat(written.stream()
                        .filter(line -> line.startsWith("Dropped "))
                        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                        .sum())
                .isEqualTo(dropped);
    }

    @Test
    void aStalledLogDoesNotKeepAProcessFromEnding() {
        log.error("Stopping");

        queue.flushAndClose();

        assertThat(written).isEmpty();
    }

    private void awaitWritten(long lines) throws InterruptedException {
        while (written.size() < lines) {
            Thread.sleep(1);
        }
    }
}
