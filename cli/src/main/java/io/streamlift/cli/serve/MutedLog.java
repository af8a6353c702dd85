package io.streamlift.cli.serve;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.PrintStream;

/**
 * Keeps one thread out of the log, which is standard error. The warm-up runs a node's own classes in a simulated cluster, so their
 * loggers would report nodes and faults that do not exist.
 */
final class MutedLog extends FilterOutputStream {
    private final Thread muted = Thread.currentThread();

    private MutedLog(PrintStream log) {
        super(log);
    }

    /** Runs the task on this thread, and drops what it logs. Other threads log as before. */
    static void during(Runnable task) {
        PrintStream log = System.err;
        System.setErr(new PrintStream(new MutedLog(log), true, log.charset()));
        try {
            task.run();
        } finally {
            System.setErr(log);
        }
    }

    @Override
    public void write(int oneByte) throws IOException {
        write(new byte[] {(byte) oneByte}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        if (!Thread.currentThread().equals(muted)) {
            out.write(bytes, offset, length);
        }
    }
}
