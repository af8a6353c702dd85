package io.streamlift.system;

import io.streamlift.local.LocalProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A project outside the checkout that has installed the TypeScript client from its packed file. It has copies of the examples and of the client's tests. */
record TypeScriptProject(Path dir) {
    static final Path ROOT = Path.of("../..").toAbsolutePath().normalize();

    private static final Path SOURCES = ROOT.resolve("typescript");
    private static final Path BUILT = Path.of("target", "typescript").toAbsolutePath();
    private static final Path PACKED = BUILT.resolve("client.tgz");

    static TypeScriptProject in(Path dir) throws IOException, InterruptedException {
        build();
        Files.writeString(dir.resolve("package.json"), "{\"private\": true, \"type\": \"module\"}");
        var project = new TypeScriptProject(dir);
        project.run(Map.of(), "npm", "install", "--offline", "--no-audit", "--no-fund", PACKED.toString());
        project.run(
                Map.of(),
                "cp",
                "-r",
                ROOT + "/examples/chat-gateway",
                ROOT + "/examples/indexer",
                BUILT + "/typescript/test",
                ".");
        return project;
    }

    /** Compiles the tests and packs the client, unless no source has changed since. */
    static void build() throws IOException, InterruptedException {
        NodeJs.installIn(SOURCES);
        NodeJs.inTurn(() -> {
            if (!Files.exists(PACKED) || PACKED.toFile().lastModified() < lastChangeMillis()) {
                String script = """
                        rm -rf dist "$0" && npx tsc --noEmit false --noCheck --rootDir .. --outDir "$0" &&
                        npm pack --pack-destination "$0" && mv "$0"/streamlift-client-*.tgz "$1"
                        """;
                NodeJs.run(SOURCES, List.of("sh", "-c", script, BUILT.toString(), PACKED.toString()), Map.of());
            }
        });
    }

    static String addressesOf(TestCluster cluster) {
        return cluster.local.nodes().stream().map(LocalProcess::http).collect(Collectors.joining(","));
    }

    /** Fails unless the command exits with 0, and gives what it printed. */
    String run(Map<String, String> environment, String... command) throws IOException, InterruptedException {
        return NodeJs.run(dir, List.of(command), environment);
    }

    /** Checks the file against the installed package's types, and writes it as JavaScript. */
    void compile(String file) throws IOException, InterruptedException {
        String modules = SOURCES + "/node_modules/";
        run(
                Map.of(),
                modules + ".bin/tsc",
                "--strict",
                "--noUncheckedIndexedAccess",
                "--module",
                "nodenext",
                "--typeRoots",
                modules + "@types",
                "--types",
                "node",
                file);
    }

    private static long lastChangeMillis() throws IOException {
        try (Stream<Path> source = Files.walk(SOURCES.resolve("src"));
                Stream<Path> tests = Files.walk(SOURCES.resolve("test"))) {
            Stream<Path> settings = Stream.of("package.json", "tsconfig.json", "tsconfig.build.json")
                    .map(SOURCES::resolve);
            return Stream.concat(Stream.concat(source, tests), settings)
                    .mapToLong(file -> file.toFile().lastModified())
                    .max()
                    .orElseThrow();
        }
    }
}
