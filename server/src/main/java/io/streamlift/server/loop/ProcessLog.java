package io.streamlift.server.loop;

import org.jspecify.annotations.Nullable;

/** What a server needs of the queue in front of its log. The command that runs it chooses the logging library, and installs the queue. */
public final class ProcessLog {
    public interface Queue {
        /** How many lines have found no room. */
        long droppedLines();

        /** Gives the waiting lines a moment to be written. Later ones are not. */
        void flushAndClose();
    }

    private static volatile @Nullable Queue queue;

    private ProcessLog() {}

    public static void use(Queue installed) {
        queue = installed;
    }

    public static long droppedLines() {
        Queue installed = queue;
        return installed == null ? 0 : installed.droppedLines();
    }

    /** The last thing that a process does. */
    public static void flushAndClose() {
        Queue installed = queue;
        if (installed != null) {
            installed.flushAndClose();
        }
    }
}
