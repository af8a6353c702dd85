package io.streamlift.workload.display;

import java.io.Console;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Sentences that stay, above a few lines of status that are replaced. Any thread may write. */
public final class Display {
    private static final long LOG_PERIOD_NANOS = 5_000_000_000L;
    private static final int BAR_CELLS = 30;
    private static final String CSI = "\033[";

    private final PrintWriter out;
    private final boolean terminal;
    private final boolean unicode;
    private final long startNanos = System.nanoTime();
    private List<String> drawn = List.of();
    private long loggedNanos = startNanos;

    private Display(PrintWriter out, boolean terminal, boolean unicode) {
        this.out = out;
        this.terminal = terminal;
        this.unicode = unicode;
    }

    /** Redraws in place if this process has a terminal. */
    public static Display on(PrintWriter out) {
        boolean terminal = Optional.ofNullable(System.console())
                        .filter(Console::isTerminal)
                        .isPresent()
                && !System.getenv().getOrDefault("TERM", "dumb").equals("dumb");
        return new Display(out, terminal, terminal && System.out.charset().equals(StandardCharsets.UTF_8));
    }

    /** Says something, with the time since the start. */
    public synchronized void say(String sentence) {
        long seconds = (System.nanoTime() - startNanos) / 1_000_000_000;
        String time = String.format(Locale.ROOT, "%2d:%02d", seconds / 60, seconds % 60);
        erase();
        out.println((terminal ? CSI + "2m" + time + CSI + "0m" : time) + "  " + sentence);
        draw();
    }

    /** Whether a status would be shown now. Away from a terminal, that is only every few seconds. */
    public synchronized boolean wantsStatus() {
        return terminal || System.nanoTime() - loggedNanos >= LOG_PERIOD_NANOS;
    }

    /** Replaces the status, or with no lines removes it. */
    public synchronized void status(List<String> lines) {
        if (terminal) {
            erase();
            drawn = lines;
            draw();
        } else if (!lines.isEmpty()) {
            loggedNanos = System.nanoTime();
            out.println("       " + String.join(" | ", lines));
            out.flush();
        }
    }

    /** A line of status that shows how far something has come. */
    public String bar(String label, double share, String detail) {
        double done = Double.isNaN(share) ? 0 : Math.clamp(share, 0, 1);
        if (!terminal) {
            return label + " " + (int) (100 * done) + "%, " + detail;
        }
        int cells = (int) (done * BAR_CELLS);
        String full = CSI + "32m" + (unicode ? "━" : "#").repeat(cells) + CSI + "0m";
        String empty = CSI + "2m" + (unicode ? "━" : ".").repeat(BAR_CELLS - cells) + CSI + "0m";
        return String.format(Locale.ROOT, "%-10s %s%s %3d%%  %s", label, full, empty, (int) (100 * done), detail);
    }

    /** A line of status that lines up with the bars, for something whose end is not known. */
    public String text(String label, String detail) {
        return terminal
                ? String.format(Locale.ROOT, "%-10s %s       %s", label, " ".repeat(BAR_CELLS), detail)
                : label + ", " + detail;
    }

    /** A line of status that shows the last latencies, from 0.5 ms at the bottom to 64 ms and over at the top. */
    public String history(String label, List<Double> millis, String detail) {
        if (!terminal) {
            return detail;
        }
        String levels = unicode ? "▁▂▃▄▅▆▇█" : "_.-~=+*#";
        StringBuilder chart = new StringBuilder();
        for (double value : millis.subList(Math.max(0, millis.size() - BAR_CELLS), millis.size())) {
            chart.append(levels.charAt(Math.clamp(Math.getExponent(value) + 1, 0, levels.length() - 1)));
        }
        chart.repeat(' ', BAR_CELLS - chart.length());
        return String.format(Locale.ROOT, "%-10s %s36m%s%s0m %s", label, CSI, chart, CSI, detail);
    }

    private void erase() {
        if (!drawn.isEmpty()) {
            out.print(CSI + (drawn.size() + 1) + "F" + CSI + "J");
        }
    }

    /** Wrapping is turned off meanwhile, or a narrow window would spoil the count of lines to erase. */
    private void draw() {
        if (!drawn.isEmpty()) {
            out.println(CSI + "?7l");
            drawn.forEach(line -> out.println(" " + line));
            out.print(CSI + "?7h");
        }
        out.flush();
    }
}
