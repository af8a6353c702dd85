package io.streamlift.compare;

import io.streamlift.compare.drive.Ladder;
import io.streamlift.compare.drive.Stretch;
import io.streamlift.workload.report.Words;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The results as one Markdown table: a row for each figure, and a column for each contender. */
final class Table {
    private Table() {}

    private record Figure(String title, String stretch, Function<Stretch, String> cell) {}

    static String of(List<Result> results) {
        List<Contender> columns =
                results.stream().map(Result::contender).distinct().sorted().toList();
        List<List<String>> rows = new ArrayList<>();
        rows.add(row("", columns, Contender::title));
        rows.add(row("---", columns, _ -> "--:"));
        results.stream()
                .collect(Collectors.groupingBy(Result::part, TreeMap::new, Collectors.toList()))
                .forEach((part, own) -> {
                    rows.add(row(
                            "**" + part.label() + ", "
                                    + Words.count(own.getFirst().streams()) + " streams**",
                            columns,
                            _ -> ""));
                    for (Figure figure : figuresOf(part)) {
                        rows.add(row(
                                figure.title,
                                columns,
                                contender -> own.stream()
                                        .filter(result -> result.contender() == contender)
                                        .map(result -> cell(figure, result))
                                        .findFirst()
                                        .orElse("")));
                    }
                });
        return lineUp(rows);
    }

    private static List<Figure> figuresOf(Part part) {
        Function<Stretch, String> p99 = stretch -> Words.millis(stretch.p99Ms().doubleValue());
        return switch (part) {
            case STEADY, MANY ->
                List.of(
                        new Figure("p99 at 20,000 appends/s", Bout.LIGHT, p99),
                        new Figure(
                                "most appends/s with p99 within " + Ladder.LIMIT_MILLIS + " ms",
                                Bout.HOLD,
                                held -> Words.count(held.offeredPerSecond())),
                        new Figure("p99 there", Bout.HOLD, p99),
                        new Figure(
                                "appends per server CPU-second there",
                                Bout.HOLD,
                                held -> Words.count(held.appendsPerServerCpuSecond())));
            case CHANGE ->
                List.of(
                        new Figure("time from factor 1 to 3", Bout.DURING, during -> Words.seconds(during.seconds())),
                        new Figure("p99 before", Bout.BEFORE, p99),
                        new Figure("p99 during", Bout.DURING, p99),
                        new Figure("p99 after", Bout.AFTER, p99));
        };
    }

    private static String cell(Figure figure, Result result) {
        Stretch stretch = result.headline().get(figure.stretch);
        if (!result.passed()) {
            return "FAILED";
        }
        return stretch == null ? "none" : figure.cell.apply(stretch);
    }

    private static List<String> row(String title, List<Contender> columns, Function<Contender, String> cell) {
        List<String> row = new ArrayList<>(List.of(title));
        columns.stream().map(cell).forEach(row::add);
        return row;
    }

    private static String lineUp(List<List<String>> rows) {
        StringBuilder text = new StringBuilder();
        for (List<String> row : rows) {
            for (int i = 0; i < row.size(); i++) {
                int column = i;
                int width = rows.stream()
                        .mapToInt(any -> any.get(column).length())
                        .max()
                        .orElseThrow();
                String padding = " ".repeat(width - row.get(i).length());
                text.append("| ")
                        .append(i == 0 ? row.get(i) + padding : padding + row.get(i))
                        .append(' ');
            }
            text.append("|\n");
        }
        return text.toString();
    }
}
