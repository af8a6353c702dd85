package io.streamlift.cli.log;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;

/**
 * Keeps one thread out of the log. The warm-up runs a node's own classes in a simulated cluster, so their loggers would report nodes
 * and faults that do not exist.
 */
public final class MutedLog extends TurboFilter {
    private final Thread muted = Thread.currentThread();

    private MutedLog() {}

    /** Runs the task on this thread, and drops what it logs. Other threads log as before. */
    public static void during(Runnable task) {
        LoggerContext logback = (LoggerContext) LoggerFactory.getILoggerFactory();
        MutedLog filter = new MutedLog();
        filter.start();
        logback.addTurboFilter(filter);
        try {
            task.run();
        } finally {
            logback.getTurboFilterList().remove(filter);
        }
    }

    @Override
    public FilterReply decide(
            Marker marker, Logger logger, Level level, String format, Object[] arguments, Throwable cause) {
        return Thread.currentThread().equals(muted) ? FilterReply.DENY : FilterReply.NEUTRAL;
    }
}
