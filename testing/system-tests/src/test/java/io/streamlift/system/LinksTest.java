package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The links within the manual lead to files and headings that exist. */
class LinksTest {
    private static final Path ROOT = Path.of("../..");
    private static final Pattern RELATIVE_LINK = Pattern.compile("]\\(([^):#\\s]*)(?:#([^)\\s]+))?\\)");

    @Test
    void everyLinkHasItsTarget() throws IOException {
        try (Stream<Path> top = Files.list(ROOT);
                Stream<Path> manual = Files.walk(ROOT.resolve("docs"))) {
            assertNoDeadLink(ROOT, Stream.concat(top, manual));
        }
    }

    @Test
    void soHasEveryLinkInTheArchive(@TempDir Path home) throws Exception {
        new Installation(home).bash("tar xzf '" + Installation.PLAIN_ARCHIVE + "' --strip-components 1");

        try (Stream<Path> files = Files.walk(home)) {
            assertNoDeadLink(home, files);
        }
    }

    private static void assertNoDeadLink(Path root, Stream<Path> files) throws IOException {
        List<String> broken = new ArrayList<>();
        int checked = 0;
        for (Path page : files.filter(path -> path.toString().endsWith(".md")).toList()) {
            Matcher link = RELATIVE_LINK.matcher(Files.readString(page));
            while (link.find()) {
                checked++;
                Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
                String anchor = link.group(2);
                if (!Files.exists(target) || (anchor != null && !anchors(target).contains(anchor))) {
                    broken.add(root.relativize(page) + ": " + link.group());
                }
            }
        }
        assertThat(checked).isGreaterThan(100);
        assertThat(broken).isEmpty();
    }

    private static List<String> anchors(Path page) throws IOException {
        return Files.readAllLines(page).stream()
                .filter(line -> line.matches("#+ .*"))
                .map(line -> line.replaceFirst("#+ ", "")
                        .toLowerCase(Locale.ROOT)
                        .replaceAll("[^\\w\\- ]", "")
                        .replace(' ', '-'))
                .toList();
    }
}
