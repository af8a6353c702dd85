package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.access.Token;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The TypeScript client as its users get it. The cases are in typescript/test, and in the guides. */
class TypeScriptClientTest {
    @TempDir
    Path dir;

    @Test
    void itRetriesSafelyAndRefusesBadInput() throws Exception {
        TypeScriptProject.in(dir)
                .run(Map.of(), "node", "--test", "test/retries.test.js", "test/input.test.js", "test/sharing.test.js");
    }

    @Test
    void itGetsPastBadNodesStreamsAndReaders() throws Exception {
        TypeScriptProject.in(dir).run(Map.of(), "node", "--test", "test/nodes.test.js", "test/isolation.test.js");
    }

    @Test
    void itWorksOnASecuredCluster() throws Exception {
        TypeScriptProject project = TypeScriptProject.in(dir);
        try (SecuredCluster secured = new SecuredCluster("typescript")) {
            secured.cluster.cli("feed enable --partitions 2").succeeded();
            Token limited = secured.token(new Grant(Right.APPEND, "limited/"));
            secured.cluster
                    .cli("token limit " + limited.id() + " --requests 20")
                    .succeeded();
            project.run(
                    Map.of(
                            "NODES", TypeScriptProject.addressesOf(secured.cluster),
                            "CA", secured.certs("ca.pem").toString(),
                            "TOKEN", secured.token(Grant.EVERYTHING).text(),
                            "LIMITED_TOKEN", limited.text()),
                    "node",
                    "test/cluster.test.js");
        }
    }

    /** A guide's blocks are one program. The comment after each console.log is what that prints. */
    @Test
    void theGuidesExamplesCompileAndPrintWhatTheyShow() throws Exception {
        TypeScriptProject project = TypeScriptProject.in(dir);
        for (String guide : List.of("typescript", "chat")) {
            try (TestCluster cluster = new TestCluster("guide-" + guide, 1)) {
                cluster.cli("feed enable --partitions 2").succeeded();
                String program = Pattern.compile("(?s)```ts\n(.*?)```")
                        .matcher(Files.readString(TypeScriptProject.ROOT.resolve("docs/guide/" + guide + ".md")))
                        .results()
                        .map(block -> block.group(1))
                        .collect(Collectors.joining())
                        .replace("http://127.0.0.1:7407", TypeScriptProject.addressesOf(cluster));
                List<String> shown = Pattern.compile("console\\.log\\(.*\\); // (.*)")
                        .matcher(program)
                        .results()
                        .map(line -> line.group(1))
                        .toList();
                Files.writeString(dir.resolve(guide + ".ts"), program);

                project.compile(guide + ".ts");

                assertThat(project.run(Map.of(), "node", guide + ".js").lines())
                        .hasSizeGreaterThan(5)
                        .containsExactlyElementsOf(shown);
            }
        }
    }
}
