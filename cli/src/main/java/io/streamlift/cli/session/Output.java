package io.streamlift.cli.session;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** Gives a command {@code --json}, and prints each result for a person or as one line of JSON. */
public final class Output {
    private static final String CLEAR_LINE = "\r\033[K";

    /** Apart, since it is slow to make and most commands never use it. */
    private static final class Json {
        static final JsonMapper MAPPER = JsonMapper.builder()
                .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .build();
    }

    // Gives output that a script can parse. Off, because people read text more easily. Turn it on in scripts. Nothing
    // was measured, and it has no journal entry.
    @Option(names = "--json", description = "Print JSON, one line for each result.")
    boolean json;

    @Spec(Spec.Target.MIXEE)
    CommandSpec command;

    private boolean progressShown;

    public boolean isJson() {
        return json;
    }

    public void print(Object value, String text) {
        PrintWriter out = command.commandLine().getOut();
        out.println(json ? Json.MAPPER.writeValueAsString(value) : (progressShown ? CLEAR_LINE : "") + text);
        out.flush();
    }

    /** Prints a line for each, all in one write. */
    public <T> void printEach(List<T> items, Function<T, Object> value, Function<T, String> text) {
        StringBuilder lines = new StringBuilder();
        for (T item : items) {
            lines.append(json ? Json.MAPPER.writeValueAsString(value.apply(item)) : text.apply(item))
                    .append(System.lineSeparator());
        }
        command.commandLine().getOut().append(lines).flush();
    }

    /** Prints a name and its value on each line. */
    public void figures(Map<String, Object> figures) {
        print(
                figures,
                figures.entrySet().stream()
                        .map(figure -> figure.getKey() + " " + figure.getValue())
                        .collect(Collectors.joining("\n")));
    }

    /** Standard error, for news of a long command's progress. */
    public PrintWriter err() {
        return command.commandLine().getErr();
    }

    /** Prints to standard error, where it does not disturb JSON. */
    public void warn(String text) {
        PrintWriter err = err();
        err.println(text);
        err.flush();
    }

    /** Prints a line that, on a terminal, the next one replaces. */
    public void progress(Object value, String text) {
        if (json || !CommandLine.Help.Ansi.AUTO.enabled()) {
            print(value, text);
            return;
        }
        progressShown = true;
        command.commandLine().getOut().append(CLEAR_LINE).append(text).flush();
    }

    /** Fails if something could not be written: the disk is full, or the reader has gone, as {@code head} does. */
    public void requireOpen() {
        if (hasFailed(command.commandLine().getOut())) {
            throw new IllegalStateException("the output cannot be written");
        }
    }

    /** Both the writer and the stream beneath it swallow errors. */
    public static boolean hasFailed(PrintWriter out) {
        return out.checkError() || System.out.checkError();
    }

    /** Lines the cells up under the headings, which are given separated by commas. */
    public static <T> String table(String headings, List<T> items, Function<T, List<?>> cells) {
        List<List<?>> rows = new ArrayList<>();
        rows.add(List.of(headings.split(",", -1)));
        items.forEach(item -> rows.add(cells.apply(item)));
        int[] widths = new int[rows.getFirst().size()];
        for (List<?> row : rows) {
            Arrays.setAll(widths, i -> Math.max(widths[i], row.get(i).toString().length()));
        }
        return rows.stream()
                .map(row -> IntStream.range(0, widths.length)
                        .mapToObj(i -> row.get(i)
                                + " ".repeat(widths[i] - row.get(i).toString().length()))
                        .collect(Collectors.joining("  "))
                        .stripTrailing())
                .collect(Collectors.joining("\n"));
    }

    public static String word(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    public static String duration(long seconds) {
        if (seconds < 120) {
            return seconds + " s";
        }
        if (seconds >= 2 * 86_400) {
            return seconds / 86_400 + " days" + (seconds % 86_400 < 3600 ? "" : " " + seconds % 86_400 / 3600 + " h");
        }
        return seconds < 7200 ? seconds / 60 + " min" : seconds / 3600 + " h " + seconds % 3600 / 60 + " min";
    }

    public static String bytes(long count) {
        int power = count < 1024 ? 0 : Math.min(4, (63 - Long.numberOfLeadingZeros(count)) / 10);
        return power == 0
                ? count + " B"
                : String.format(Locale.ROOT, "%.1f %ciB", count / Math.pow(1024, power), " KMGT".charAt(power));
    }
}
