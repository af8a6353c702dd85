package io.streamlift.local;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Kills a cluster's processes when this JVM ends, however it ends. A shutdown hook does not run after kill -9, and a
 * paused process cannot watch its parent, so a shell does the watching: it remembers the last line of pids it was sent
 * and acts when the pipe closes.
 */
public final class Reaper implements AutoCloseable {
    private static final String SCRIPT =
            "trap '' INT TERM HUP; pids=; while read -r line; do pids=$line; done; [ -z \"$pids\" ] || kill -9 $pids";

    private final Set<Long> pids = new TreeSet<>();
    private final Writer shell;
    private boolean closed;

    public Reaper() {
        try {
            shell = new ProcessBuilder("sh", "-c", SCRIPT)
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .redirectError(ProcessBuilder.Redirect.DISCARD)
                    .start()
                    .outputWriter(StandardCharsets.US_ASCII);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public synchronized void watch(Process process) {
        if (closed) {
            process.destroyForcibly();
            throw new IllegalStateException("the cluster has been closed");
        }
        pids.add(process.pid());
        tellShell();
        var _ = process.onExit().thenRun(() -> forget(process.pid()));
    }

    @Override
    public synchronized void close() {
        closed = true;
        try {
            shell.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private synchronized void forget(long pid) {
        if (pids.remove(pid) && !closed) {
            tellShell();
        }
    }

    private void tellShell() {
        try {
            shell.write(pids.stream().map(String::valueOf).collect(Collectors.joining(" ", "", "\n")));
            shell.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
