package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.local.LocalCluster;
import io.streamlift.local.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Does what the README tells a newcomer to do, in the unpacked archive, with only its ports and directory changed. */
class ReadmeTest {
    private static final Path ROOT = Path.of("../..").toAbsolutePath();
    private static final int README_BASE_PORT = 7400;
    private static final String EXPECTED = "#> ";

    private final String tour =
            Files.readString(ROOT.resolve("README.md")).replaceFirst("(?s).*\n## In five minutes\n(.*?)\n## .*", "$1");

    @TempDir
    Path home;

    ReadmeTest() throws IOException {}

    @Test
    void theCodeThatItShowsIsTheCodeThatItRuns() throws IOException {
        assertThat(Files.readString(ROOT.resolve("examples/Chat.java"))).containsIgnoringWhitespaces(blocks("java"));
        assertThat(Files.readString(ROOT.resolve("examples/chat.js"))).containsIgnoringWhitespaces(blocks("js"));
    }

    @Test
    void everyCommandWorksAndPrintsWhatIsShown() throws Exception {
        NodeJs.install();
        Path cluster = home.resolve("cluster");
        int base = Ports.nextBlock();
        String commands = Pattern.compile("\\b74[0-9]{2}\\b")
                .matcher(blocks("sh"))
                .replaceAll(port -> Integer.toString(Integer.parseInt(port.group()) - README_BASE_PORT + base))
                .replace("/tmp/c", cluster.toString());
        String unpack = "tar xzf '" + Installation.PLAIN_ARCHIVE + "' --strip-components 1\n";
        try {
            String output = bash(unpack + commands.replaceAll("(?m)^" + EXPECTED + ".*", "echo; echo '<next>'"));

            List<String> shown =
                    commands.lines().filter(line -> line.startsWith(EXPECTED)).toList();
            String[] printed = output.split("<next>", -1);
            assertThat(printed).hasSize(shown.size() + 1).hasSizeGreaterThan(5);
            for (int i = 0; i < shown.size(); i++) {
                assertThat(printed[i]).contains(shown.get(i).substring(EXPECTED.length()));
            }
            assertThat(printed[0]).contains("console, as at http://127.0.0.1:" + (base + 7));
            assertThat(home.resolve("deploy/systemd/streamlift-node.service")).exists();
        } finally {
            if (LocalCluster.existsIn(cluster)) {
                LocalCluster.open(cluster).close();
            }
        }
    }

    private String blocks(String language) {
        String code = Pattern.compile("(?s)```" + language + "\n(.*?)```")
                .matcher(tour)
                .results()
                .map(block -> block.group(1))
                .collect(Collectors.joining());
        assertThat(code).as("the README's " + language).isNotBlank();
        return code;
    }

    private String bash(String script) throws IOException, InterruptedException {
        Path log = home.resolve("output");
        ProcessBuilder builder = new ProcessBuilder("bash", "-euc", script)
                .directory(home.toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile());
        String jdk = System.getProperty("java.home");
        builder.environment().put("JAVA_HOME", jdk);
        builder.environment().put("PATH", System.getenv("PATH") + ":" + jdk + "/bin");
        builder.environment().put("STREAMLIFT_SERVER_JAVA_OPTS", "-Xmx512m");
        builder.environment().put("npm_config_prefer_offline", "true");
        builder.environment().put("npm_config_audit", "false");
        Process process = builder.start();
        try {
            boolean passed = process.waitFor(4, TimeUnit.MINUTES) && process.exitValue() == 0;
            assertThat(passed)
                    .as("the commands, which printed:%n%s", Files.readString(log))
                    .isTrue();
            return Files.readString(log);
        } finally {
            process.destroyForcibly();
        }
    }
}
