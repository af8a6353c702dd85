package io.streamlift.system;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.streamlift.client.ClientHooks;
import io.streamlift.client.core.Consent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
    private static final JavaClasses CODE = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("io.streamlift");

    /** What the simulator runs, and must be able to replay from a seed. */
    private static final String[] CORE = {
        "io.streamlift.node..",
        "io.streamlift.client.core..",
        "io.streamlift.feed.core..",
        "io.streamlift.registry.activity..",
        "io.streamlift.registry.state..",
        "io.streamlift.registry.command..",
        "io.streamlift.registry.nodes..",
        "io.streamlift.registry.replay..",
        "io.streamlift.registry.rebuild..",
        "io.streamlift.registry.table..",
        "io.streamlift.registry.work..",
        "io.streamlift.registry.placement.."
    };

    private static final String THREADS_AND_IO = "java\\.lang\\.(Thread.*|Runtime|Process.*)|java\\.util\\.Timer.*"
            + "|java\\.util\\.concurrent\\.(locks\\..*|.*Pool.*|Executors|.*ExecutorService|.*Future|.*Blocking.*|.*Latch|Semaphore)"
            + "|java\\.(net|nio\\.file|nio\\.channels)\\..*|java\\.io\\.(File|RandomAccessFile|Print).*"
            + "|(io\\.netty|org\\.rocksdb|org\\.apache\\.ratis)\\..*";

    private static final String CLOCKS_AND_CHANCE =
            "java\\.lang\\.System\\.(nanoTime|currentTimeMillis|identityHashCode|getenv)\\(.*"
                    + "|java\\.time\\.\\w+\\.(now|system\\w*)\\(.*|java\\.lang\\.Math\\.random\\(\\)|java\\.util\\.UUID\\.randomUUID\\(\\)"
                    + "|java\\.util\\.(Splittable)?Random\\.<init>\\(\\)|java\\.util\\.Collections\\.shuffle\\(java\\.util\\.List\\)"
                    + "|java\\.util\\.concurrent\\.ThreadLocalRandom\\..*|java\\.security\\.SecureRandom\\..*|.*\\.parallel(Stream)?\\(\\)";

    private static final String HIDES_ERRORS = "java\\.nio\\.file\\.Files\\.(exists|isRegularFile)\\(.*"
            + "|java\\.io\\.File\\.(exists|isFile)\\(.*|org\\.rocksdb\\.RocksDB\\.(multiGetAsList|keyMayExist|keyExists)\\(.*";

    @Test
    void modulesDependOnlyTowardTheCore() {
        mayUse("protocol");
        mayUse("client", "protocol");
        mayUse("storage", "protocol");
        mayUse("registry", "protocol", "storage");
        mayUse("node", "protocol", "storage");
        mayUse("feed", "protocol", "client");
        mayUse("gateway", "protocol", "client");
        mayUse("kurrent", "gateway", "protocol", "client");
        mayUse("server", "feed", "kurrent", "gateway", "protocol", "client", "storage", "registry", "node");
        mayUse("sim", "feed", "protocol", "client", "storage", "registry", "node");
        mayUse("backup", "protocol", "client", "feed");
        mayUse("authority", "protocol");
        mayUse("local", "protocol", "client", "authority");
        mayUse("workload", "protocol", "client", "feed", "local", "registry\\.link");
        mayUse("faults", "protocol", "client", "feed", "local");
        mayUse(
                "cli",
                "protocol",
                "client",
                "storage",
                "registry",
                "node",
                "gateway",
                "kurrent",
                "server",
                "backup",
                "feed",
                "authority",
                "local",
                "workload");
    }

    /** A dependency that no class names would still put its jar into the archive. */
    @Test
    void noModuleOutsideTestingDependsOnOneInside() throws IOException {
        Path root = Path.of("../..");
        List<String> modules = matches("<module>(.*)</module>", root);
        List<String> ofTesting = new ArrayList<>();
        List<String> dependencies = new ArrayList<>();
        for (String module : modules) {
            if (module.startsWith("testing/")) {
                ofTesting.addAll(matches("</parent>\\s*<artifactId>(.*)</artifactId>", root.resolve(module)));
            } else {
                dependencies.addAll(matches("<artifactId>(.*)</artifactId>", root.resolve(module)));
            }
        }

        assertThat(ofTesting).contains("streamlift-sim", "streamlift-fault-run");
        assertThat(dependencies).contains("streamlift-server").doesNotContainAnyElementsOf(ofTesting);
    }

    @Test
    void onlyTheGatewayTheFeedTheMirrorAndTheNodesProcessUseTheClientsHooks() {
        noClasses()
                .that()
                .resideOutsideOfPackages(
                        "io.streamlift.client..",
                        "io.streamlift.gateway..",
                        "io.streamlift.feed",
                        "io.streamlift.backup.mirror",
                        "io.streamlift.server")
                .should()
                .dependOnClassesThat()
                .belongToAnyOf(ClientHooks.class, Consent.class)
                .check(CODE);
    }

    /** So whatever they ask of the cluster has passed {@code Gateway.admit}. */
    @Test
    void theApisMakeNoClientOfTheirOwn() {
        noClasses()
                .that()
                .resideInAnyPackage("io.streamlift.kurrent..", "io.streamlift.server.http..")
                .should()
                .accessTargetWhere(DescribedPredicate.describe(
                        "it connects",
                        access -> access.getTarget().getFullName().contains("StreamliftClient.connect(")))
                .check(CODE);
    }

    @Test
    void noPackagesDependOnEachOther() {
        slices().matching("io.streamlift.(**)").should().beFreeOfCycles().check(CODE);
    }

    @Test
    void thePackagesThatWorkOnStreamsSeeOnlyTheirOwnContext() {
        noClasses()
                .that()
                .resideOutsideOfPackages(
                        "io.streamlift.node",
                        "io.streamlift.node.agent",
                        "io.streamlift.node.rejoin",
                        "io.streamlift.node.shard",
                        "io.streamlift.node.replica")
                .and()
                .areNotAssignableTo("io.streamlift.node.replica.LoopContext")
                .should()
                .dependOnClassesThat()
                .haveFullyQualifiedName("io.streamlift.node.replica.ShardContext")
                .check(CODE);
    }

    @Test
    void theCoreHasNoThreadsAndDoesNoIo() {
        noClasses()
                .that()
                .resideInAnyPackage(CORE)
                .should()
                .dependOnClassesThat()
                .haveNameMatching(THREADS_AND_IO)
                .check(CODE);
    }

    @Test
    void theCoreReadsNoClockAndDrawsNoUnseededNumbers() {
        DescribedPredicate<JavaAccess<?>> unrepeatable = DescribedPredicate.describe(
                "it differs between runs",
                access -> access.getTarget().getFullName().matches(CLOCKS_AND_CHANCE));
        noClasses()
                .that()
                .resideInAnyPackage(CORE)
                .should()
                .accessTargetWhere(unrepeatable)
                .check(CODE);
        // The same pattern does find the server's clock, so it can fail.
        assertThat(noClasses()
                        .that()
                        .resideInAPackage("io.streamlift.server")
                        .should()
                        .accessTargetWhere(unrepeatable)
                        .evaluate(CODE)
                        .hasViolation())
                .isTrue();
    }

    /** Each of these answers "absent" when the disk fails. {@code Files.notExists} and RocksDB's {@code get} do not. */
    @Test
    void noStoreUsesACallThatTakesAFailedReadForAbsence() {
        noClasses()
                .that()
                .resideInAnyPackage("io.streamlift.storage..", "io.streamlift.registry..")
                .should()
                .accessTargetWhere(DescribedPredicate.describe(
                        "it hides errors",
                        access -> access.getTarget().getFullName().matches(HIDES_ERRORS)))
                .check(CODE);
    }

    private static List<String> matches(String pattern, Path module) throws IOException {
        return Pattern.compile(pattern)
                .matcher(Files.readString(module.resolve("pom.xml")))
                .results()
                .map(match -> match.group(1))
                .toList();
    }

    private static void mayUse(String module, String... others) {
        String allowed = "io\\.streamlift\\.(" + module + "|" + String.join("|", others) + ")(\\..*)?";
        DescribedPredicate<JavaClass> forbidden = DescribedPredicate.describe(
                "are in modules other than " + List.of(others),
                used -> used.getPackageName().startsWith("io.streamlift.")
                        && !used.getPackageName().matches(allowed));
        noClasses()
                .that()
                .resideInAPackage("io.streamlift." + module + "..")
                .should()
                .dependOnClassesThat(forbidden)
                .check(CODE);
    }
}
