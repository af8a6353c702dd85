package io.streamlift.cli.log;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.Appender;
import io.streamlift.server.loop.ProcessLog;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.LoggerFactory;
import org.slf4j.bridge.SLF4JBridgeHandler;

/**
 * Logback's queue in front of a server's standard error. A pipe whose reader has stalled, or a file on a stalled disk, then costs
 * lines and never a thread that serves. The lines that find no room are counted, and the next that does is preceded by their number.
 */
public final class LogQueue extends AsyncAppender implements ProcessLog.Queue {
    static final int MAX_LINES = 2_048;

    /** Logback looks for room before it offers a line, and does not say if the offer fails. So this much is kept for threads in between. */
    private static final int SPARE_LINES = 256;

    /** A node that must stop at once answers for this much longer, if its log is stalled too. */
    private static final int MAX_FLUSH_MILLIS = 500;

    private final Logger own;
    private final AtomicLong dropped = new AtomicLong();
    private final AtomicLong unreported = new AtomicLong();

    LogQueue(LoggerContext logback, Appender<ILoggingEvent> output) {
        own = logback.getLogger(LogQueue.class);
        setContext(logback);
        setName("log");
        setQueueSize(MAX_LINES + SPARE_LINES);
        setDiscardingThreshold(SPARE_LINES);
        setNeverBlock(true);
        setMaxFlushTime(MAX_FLUSH_MILLIS);
        addAppender(output);
        start();
    }

    /** Sends everything that this process logs from now on through a queue, also what the JDK's own loggers are given. */
    public static void install() {
        LoggerContext logback = (LoggerContext) LoggerFactory.getILoggerFactory();
        Logger root = logback.getLogger(Logger.ROOT_LOGGER_NAME);
        Appender<ILoggingEvent> standardError = root.getAppender(LogSetup.STANDARD_ERROR);
        LogQueue queue = new LogQueue(logback, standardError);
        root.addAppender(queue);
        root.detachAppender(standardError);
        SLF4JBridgeHandler.removeHandlersForRootLogger();
        SLF4JBridgeHandler.install();
        ProcessLog.use(queue);
    }

    @Override
    public long droppedLines() {
        return dropped.get();
    }

    /** A second thread that ends the process must wait for the first one's flush. */
    @Override
    public synchronized void flushAndClose() {
        stop();
    }

    @Override
    protected void append(ILoggingEvent line) {
        if (isQueueBelowDiscardingThreshold()) {
            dropped.incrementAndGet();
            unreported.incrementAndGet();
            return;
        }
        long missing = unreported.getAndSet(0);
        if (missing > 0) {
            String notice = "Dropped " + missing + " lines, because this log was not being read";
            super.append(new LoggingEvent(Logger.FQCN, own, Level.WARN, notice, null, null));
        }
        super.append(line);
    }

    /** Only {@link #append} drops lines, since it counts them. */
    @Override
    protected boolean isDiscardable(ILoggingEvent line) {
        return false;
    }
}
