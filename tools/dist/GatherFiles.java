import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Copies all that the archive holds besides programs from a checkout into a directory. A page's link to a file that stays behind, such
 * as an entry of the journal, becomes text that says where the file is. Maven runs this with the two directories as its arguments.
 */
final class GatherFiles {
    private static final List<String> SHIPPED = List.of(
            "README.md",
            "CHANGELOG.md",
            "LICENSE",
            "deploy",
            "docs",
            "examples",
            "workloads",
            "typescript/.npmrc",
            "typescript/README.md",
            "typescript/package.json",
            "typescript/package-lock.json",
            "typescript/tsconfig.json",
            "typescript/tsconfig.build.json",
            "typescript/src",
            "kurrent/src/main/protobuf/kurrent.proto",
            "server/src/main/resources/openapi.yaml");

    private static final Pattern RELATIVE_LINK = Pattern.compile("\\[([^\\[\\]]*)]\\(([^):#\\s]+)(?:#[^)\\s]+)?\\)");

    private GatherFiles() {}

    static void main(String[] arguments) throws IOException {
        Path checkout = Path.of(arguments[0]);
        Path out = Path.of(arguments[1]);
        empty(out);
        Set<Path> files = shippedFiles(checkout);
        for (Path file : files) {
            Path copy = out.resolve(file);
            Files.createDirectories(copy.getParent());
            if (file.toString().endsWith(".md")) {
                Files.writeString(
                        copy,
                        RELATIVE_LINK
                                .matcher(Files.readString(checkout.resolve(file)))
                                .replaceAll(link -> Matcher.quoteReplacement(asShipped(link, file, files))));
            } else {
                Files.copy(checkout.resolve(file), copy, StandardCopyOption.COPY_ATTRIBUTES);
            }
        }
    }

    private static String asShipped(MatchResult link, Path page, Set<Path> files) {
        Path target = page.resolveSibling(link.group(2)).normalize();
        if (files.stream().anyMatch(file -> file.startsWith(target))) {
            return link.group();
        }
        String text = link.group(1);
        return text.contains(target.toString())
                ? text + " (in the sources)"
                : text + " (`" + target + "` in the sources)";
    }

    /** The paths are relative to the checkout. */
    private static Set<Path> shippedFiles(Path checkout) throws IOException {
        Set<Path> files = new TreeSet<>();
        for (String name : SHIPPED) {
            try (Stream<Path> found = Files.walk(checkout.resolve(name))) {
                found.filter(Files::isRegularFile)
                        .map(checkout::relativize)
                        .filter(file -> !file.toString().contains("node_modules"))
                        .forEach(files::add);
            }
        }
        return files;
    }

    private static void empty(Path directory) throws IOException {
        try (Stream<Path> old = Files.walk(Files.createDirectories(directory))) {
            for (Path path : old.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(path);
            }
        }
    }
}
