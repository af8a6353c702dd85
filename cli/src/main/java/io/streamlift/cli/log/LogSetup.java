package io.streamlift.cli.log;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.spi.ContextAwareBase;

/** What is logged, and how a line looks. Logback finds this as a service, which starts sooner than its XML would. */
public final class LogSetup extends ContextAwareBase implements Configurator {
    static final String STANDARD_ERROR = "standard-error";

    @Override
    public ExecutionStatus configure(LoggerContext logback) {
        PatternLayoutEncoder lines = new PatternLayoutEncoder();
        lines.setContext(logback);
        lines.setPattern("%d{yyyy-MM-dd'T'HH:mm:ss.SSSXXX} %level %logger{0} - %msg%n");
        lines.start();
        ConsoleAppender<ILoggingEvent> standardError = new ConsoleAppender<>();
        standardError.setContext(logback);
        standardError.setName(STANDARD_ERROR);
        standardError.setTarget("System.err");
        standardError.setEncoder(lines);
        standardError.start();

        Logger root = logback.getLogger(Logger.ROOT_LOGGER_NAME);
        root.addAppender(standardError);
        root.setLevel(Level.WARN);
        logback.getLogger("io.streamlift").setLevel(Level.INFO);
        logback.getLogger("org.apache.ratis").setLevel(Level.ERROR);
        logback.getLogger("io.netty.handler.ssl").setLevel(Level.ERROR);
        return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
    }
}
