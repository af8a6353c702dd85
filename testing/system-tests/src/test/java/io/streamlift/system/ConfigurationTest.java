package io.streamlift.system;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.cli.Main;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;

/** What is written about options, against the options themselves. */
class ConfigurationTest {
    private static final Path ROOT = Path.of("../..");
    private static final Path REFERENCE = ROOT.resolve("docs/reference/configuration.md");
    private static final Pattern TABLE = Pattern.compile("(?s)(<!-- options: ([a-z ]+) -->\n).*?(<!-- end -->)");
    private static final Pattern VARIABLE = Pattern.compile("STREAMLIFT_[A-Z_]+");

    @Test
    void theReferenceListsTheOptionsAsTheyAre() throws IOException {
        String current = TABLE.matcher(Files.readString(REFERENCE))
                .replaceAll(
                        table -> Matcher.quoteReplacement(table.group(1) + tableOf(table.group(2)) + table.group(3)));
        // Saves editing the tables by hand. Off, because the test would then always pass. Turn it on after changing an
        // option. Nothing was measured, and it has no journal entry.
        if (Boolean.getBoolean("regenerate")) {
            Files.writeString(REFERENCE, current);
        }

        assertThat(current).contains("`--data-dir DIR`");
        assertThat(REFERENCE)
                .as("to update it: bin/test -Dtest=ConfigurationTest -Dregenerate")
                .hasContent(current);
    }

    @Test
    void theReferenceListsEveryVariableThatIsRead() throws IOException {
        Set<String> read = new TreeSet<>();
        for (String place : List.of("bin", "cli/src/main", "tools/local-cluster/src/main", "server/src/main")) {
            try (Stream<Path> files = Files.walk(ROOT.resolve(place))) {
                for (Path file : files.filter(Files::isRegularFile).toList()) {
                    read.addAll(variablesIn(file));
                }
            }
        }

        assertThat(variablesIn(REFERENCE)).isEqualTo(read);
    }

    @ParameterizedTest
    @ValueSource(strings = {"node", "registry"})
    void theExampleUnitStartsItsServerWithOptionsThatExist(String server) throws IOException {
        Path examples = ROOT.resolve("deploy/systemd");
        Map<String, String> environment = Files.readAllLines(examples.resolve(server + ".env")).stream()
                .filter(line -> !line.startsWith("#"))
                .map(line -> line.split("=", 2))
                .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1]));
        String start = Files.readString(examples.resolve("streamlift-" + server + ".service"))
                .replace("\\\n", "")
                .replaceFirst("(?s).*\nExecStart=\\S+ ([^\n]*).*", "$1");
        String expanded =
                Pattern.compile("\\$\\{?([A-Z]+)}?").matcher(start).replaceAll(name -> environment.get(name.group(1)));

        List<CommandLine> parsed =
                Main.commandLine().parseArgs(expanded.split(" +", -1)).asCommandLineList();

        assertThat(parsed.getLast().getCommandSpec().qualifiedName()).isEqualTo("streamlift " + server + " run");
    }

    private static String tableOf(String words) {
        CommandLine command = Main.commandLine();
        for (String word : words.split(" ", -1)) {
            command = requireNonNull(command.getSubcommands().get(word));
        }
        List<String> lines = new ArrayList<>(List.of("| `streamlift " + words + "` | |", "|---|---|"));
        command.getCommandSpec().options().stream()
                .filter(option -> !option.usageHelp() && !option.hidden())
                .map(ConfigurationTest::rowOf)
                .forEach(lines::add);
        return String.join("\n", lines) + "\n";
    }

    private static String rowOf(OptionSpec option) {
        String value =
                option.arity().max() == 0 ? "" : " " + option.paramLabel() + (option.isMultiValue() ? ",..." : "");
        String text = (option.required() ? "**Required.** " : "") + String.join(" ", option.description());
        return "| `" + option.longestName() + value.replace("|", "\\|") + "` | " + text + " |";
    }

    private static Set<String> variablesIn(Path file) throws IOException {
        return VARIABLE.matcher(Files.readString(file))
                .results()
                .map(MatchResult::group)
                .collect(Collectors.toCollection(TreeSet::new));
    }
}
