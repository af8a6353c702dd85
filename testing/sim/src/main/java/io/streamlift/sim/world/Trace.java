package io.streamlift.sim.world;

import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Where the story of a run is written. Tracing never changes what happens. */
public final class Trace {
    public static final Trace OFF = new Trace(null, null);

    /** Stands in for a stream on routine lines that are only worth reading when no stream was singled out. */
    public static final String NO_STREAM = "-";

    private final @Nullable Consumer<String> lines;
    private final @Nullable String onlyStream;

    /** With {@code onlyStream}, lines about other streams are left out; faults, starts and stops are kept. */
    public Trace(@Nullable Consumer<String> lines, @Nullable String onlyStream) {
        this.lines = lines;
        this.onlyStream = onlyStream;
    }

    boolean isOn() {
        return lines != null;
    }

    void write(long nowNanos, Object actor, @Nullable String stream, String what) {
        if (lines != null && (stream == null || onlyStream == null || onlyStream.equals(stream))) {
            String subject = stream == null ? "***" : stream;
            lines.accept(String.format(Locale.ROOT, "%11.6f %-10s %-6s %s", nowNanos / 1e9, actor, subject, what));
        }
    }
}
