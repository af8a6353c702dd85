package io.streamlift.local;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** Builds the command that runs a process, sized so that all of a cluster fits this machine beside its clients. */
final class Launcher {
    private static final Path SETSID = Path.of("/usr/bin/setsid");
    private static final String JAVA =
            Path.of(System.getProperty("java.home"), "bin", "java").toString();
    private static final String MAIN = "io.streamlift.cli.Main";
    private static final int MAX_LOOPS = 8;
    private static final int MIN_HEAP_MIB = 384;
    private static final int MAX_NODE_HEAP_MIB = 10_240;
    private static final int MAX_REGISTRY_HEAP_MIB = 1536;

    /** What bin/streamlift gives a node on a machine of 4 GiB. */
    private static final int SMALL_NODE_HEAP_MIB = 4096 * 2 / 5;

    private final Layout layout;
    private final ClusterOptions options;
    private final Keyring keyring;

    /** The kinds of start, which differ in one option. */
    enum Start {
        FIRST,
        LATER,
        KEEPING_OLD_DISK,
        TRUSTING_ITS_DIRECTORY
    }

    Launcher(Layout layout, Keyring keyring) {
        this.keyring = keyring;
        this.layout = layout;
        this.options = layout.options();
    }

    /** The argument by which a process is recognised, since a pid alone may have been given to another. */
    static String marker(Path home) {
        return "-Djava.io.tmpdir=" + home.resolve("tmp");
    }

    /** Starts an operator's command. Its standard error is added to {@code commands.log} in the cluster's directory. */
    static Process command(List<String> arguments, Path dir) throws IOException {
        List<String> command = new ArrayList<>(List.of(JAVA, "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", MAIN));
        command.addAll(arguments);
        command.addAll(List.of("--json", "--dir", dir.toString()));
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.appendTo(
                        dir.resolve("commands.log").toFile()));
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        return builder.start();
    }

    Process launch(Layout.Entry entry, Path home, Start start, List<String> moreFlags, Build build) throws IOException {
        // Native libraries that are not installed, as in tests, are unpacked here, and a killed process leaves them
        // behind.
        FileTrees.delete(home.resolve("tmp"));
        Files.createDirectories(home.resolve("tmp"));
        List<String> command = new ArrayList<>();
        if (options.detached()) {
            command.add(Files.isExecutable(SETSID) ? SETSID.toString() : "nohup");
        }
        if (isSmall(entry)) {
            command.addAll(List.of("taskset", "-c", Integer.toString(coreOf(entry))));
        }
        command.add(JAVA);
        command.add(marker(home));
        command.addAll(moreFlags);
        command.addAll(javaFlags(entry, home));
        command.add(MAIN);
        command.addAll(entry.registry() ? registryArguments(start == Start.FIRST) : nodeArguments(entry, start));
        command.addAll(List.of("--name", entry.name(), "--listen", entry.address(), "--http", entry.httpAddress()));
        command.addAll(List.of("--data-dir", home.resolve("data").toString(), "--registry", registryAddresses()));
        if (start == Start.TRUSTING_ITS_DIRECTORY) {
            command.add("--trust-this-directory");
        }
        if (options.faults()) {
            command.addAll(List.of("--fault-file", home.resolve(Faults.FILE).toString()));
        }
        if (keyring.exists()) {
            command.addAll(List.of("--tls", keyring.certificateOf(entry).toString()));
        }
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(
                        ProcessBuilder.Redirect.appendTo(home.resolve("log").toFile()));
        builder.environment().put("CLASSPATH", build.classpath());
        Process process = builder.start();
        process.getOutputStream().close();
        return process;
    }

    private List<String> nodeArguments(Layout.Entry entry, Start start) {
        List<String> arguments = new ArrayList<>(List.of("node", "run", "--zone", entry.zone()));
        arguments.addAll(List.of("--loops", Integer.toString(loops())));
        // A local cluster has no volumes to mount: a directory that is empty or old was made so on purpose.
        if (start != Start.KEEPING_OLD_DISK) {
            arguments.add("--replace-lost-disk");
        }
        // Nodes that are crowded together, or sized by a test, would spend more on warming up than on their work.
        if (options.loops() != 0 || cores() < (options.small() ? 1 : 2) * options.nodes()) {
            arguments.add("--no-warm-up");
        }
        return arguments;
    }

    private static List<String> registryArguments(boolean create) {
        return create ? List.of("registry", "run", "--create") : List.of("registry", "run");
    }

    private String registryAddresses() {
        return layout.entries().stream()
                .filter(Layout.Entry::registry)
                .map(Layout.Entry::address)
                .collect(Collectors.joining(","));
    }

    private List<String> javaFlags(Layout.Entry entry, Path home) {
        String fromEnvironment = System.getenv().getOrDefault("STREAMLIFT_SERVER_JAVA_OPTS", "");
        List<String> overrides = Arrays.stream(fromEnvironment.split("\\s+"))
                .filter(flag -> !flag.isEmpty())
                .toList();
        int heapMib = entry.registry() ? Math.min(heapShareMib(), MAX_REGISTRY_HEAP_MIB) : nodeHeapMib();
        // The JVM, Netty, Ratis and RocksDB all size their thread pools by this count.
        int processors = isSmall(entry) ? 1 : Math.min(cores(), entry.registry() ? 4 : 2 * loops() + 1);
        List<String> flags = new ArrayList<>(List.of(
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-Djava.library.path=" + System.getProperty("java.library.path"),
                "-XX:+UseCompactObjectHeaders",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:-UseDynamicNumberOfCompilerThreads",
                "-XX:ErrorFile=" + home.resolve("crash.log"),
                "-XX:ActiveProcessorCount=" + processors,
                "-Xmx" + heapMib + "m"));
        // These and the collector's are explained in bin/streamlift.
        flags.addAll(List.of("-XX:MaxInlineLevel=6", "-XX:FreqInlineSize=100", "-XX:InlineSmallCode=1000"));
        if (overrides.stream().noneMatch(flag -> flag.matches("-XX:\\+Use\\w+GC"))) {
            flags.addAll(List.of(
                    "-XX:+UseZGC",
                    "-XX:InitialRAMPercentage=0",
                    "-XX:ZCollectionIntervalMinor=15",
                    "-XX:-ZProactive",
                    "-XX:ZUncommitDelay=20"));
        }
        if (Boolean.getBoolean("streamlift.quickStart")) {
            flags.add("-Dstreamlift.quickStart=true"); // Only the tests' JVMs have it.
        }
        flags.addAll(overrides);
        return flags;
    }

    private boolean isSmall(Layout.Entry entry) {
        return options.small() && !entry.registry();
    }

    /** Nodes take the cores from the last one down, and share them only if there are too few. */
    int coreOf(Layout.Entry node) {
        List<Integer> cores = Os.allowedCores().reversed();
        return cores.get((layout.entries().indexOf(node) - options.registryMembers()) % cores.size());
    }

    /** As many as a node would choose on a machine with its share of the cores. */
    private int loops() {

        if (options.loops() != 0) {
            return options.loops();
        }
        return options.small() ? 1 : Math.clamp((cores() / options.nodes() - 4) * 2L / 3, 1, MAX_LOOPS);
    }

    private int nodeHeapMib() {
        if (options.heapMib() != 0) {
            return options.heapMib();
        }
        return options.small() ? SMALL_NODE_HEAP_MIB : heapShareMib();
    }

    /** Heaps take at most two fifths of the memory; RocksDB, the page cache and clients need the rest. */
    private int heapShareMib() {
        long totalMib =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
        long share = totalMib * 2 / 5 / (options.nodes() + options.registryMembers());
        return Math.clamp(share, MIN_HEAP_MIB, MAX_NODE_HEAP_MIB);
    }

    private static int cores() {
        return Runtime.getRuntime().availableProcessors();
    }
}
