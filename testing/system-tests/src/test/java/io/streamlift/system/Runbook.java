package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Runs the commands in a page of the manual. */
final class Runbook {
    private Runbook() {}

    static void run(Predicate<String> chosen, Map<String, String> replacements) throws IOException {
        run("backup.md", chosen, replacements);
    }

    /** Each chosen command must succeed, once the keys in it have been replaced by their values. */
    static void run(String page, Predicate<String> chosen, Map<String, String> replacements) throws IOException {
        List<String> commands = Files.readAllLines(Path.of("../../docs/operations", page)).stream()
                .filter(line -> line.startsWith("bin/streamlift "))
                .filter(chosen)
                .toList();
        assertThat(commands).isNotEmpty();
        for (String command : commands) {
            String line = command.replace("bin/streamlift ", "");
            for (Map.Entry<String, String> replacement : replacements.entrySet()) {
                line = line.replace(replacement.getKey(), replacement.getValue());
            }
            Cli.run(line).succeeded();
        }
    }
}
