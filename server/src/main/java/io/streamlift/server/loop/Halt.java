package io.streamlift.server.loop;

import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends the process at once. A node in an unknown state must not answer again, nor claim a clean stop. */
public final class Halt {
    private static final Logger LOG = LoggerFactory.getLogger(Halt.class);
    private static final int EXIT_CODE = 70;

    private Halt() {}

    public static void now(String reason, @Nullable Throwable cause) {
        try {
            LOG.error("Stopping: {}", reason, cause);
            ProcessLog.flushAndClose();
        } finally {
            Runtime.getRuntime().halt(EXIT_CODE);
        }
    }
}
