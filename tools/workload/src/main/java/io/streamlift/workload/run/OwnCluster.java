package io.streamlift.workload.run;

import io.streamlift.local.ClusterOptions;
import io.streamlift.local.LocalCluster;
import io.streamlift.local.LocalProcess;
import io.streamlift.workload.display.Display;
import io.streamlift.workload.format.Fault;
import io.streamlift.workload.format.Workload;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A local cluster that lives for one run, and what is done to the machine around it. */
public final class OwnCluster implements AutoCloseable {
    private static final Set<Fault.Kind> INSIDE_NODES =
            EnumSet.of(Fault.Kind.PARTITION, Fault.Kind.CUT_REGISTRY, Fault.Kind.SLOW_DISK);

    private final LocalCluster cluster;
    private final Site.Own site;
    private final Display display;

    /** A run may leave many gigabytes. One that was interrupted has not failed, so not even its logs are kept. */
    private final Thread onInterrupt = new Thread(() -> tidy(false));

    private final CompletableFuture<@Nullable LocalCluster> started = new CompletableFuture<>();

    private volatile boolean keepLogs = true;

    private OwnCluster(Path dir, ClusterOptions options, Site.Own site, Display display) {
        this.site = site;
        this.display = display;
        Runtime.getRuntime().addShutdownHook(onInterrupt);
        try {
            cluster = LocalCluster.start(dir, options, site.secured(), site.javaFlags());
            started.complete(cluster);
        } finally {
            started.complete(null);
        }
    }

    static OwnCluster start(Workload workload, Site.Own site, Display display) throws IOException {
        ClusterOptions options = ClusterOptions.of(workload.nodes());
        if (workload.faults().stream().anyMatch(fault -> INSIDE_NODES.contains(fault.kind()))) {
            options = options.withFaults();
        }
        return start(options, site, display);
    }

    public static OwnCluster start(ClusterOptions options, Site.Own site, Display display) throws IOException {
        // Always a new directory, because it is deleted afterwards.
        Path dir = site.dir() == null
                ? Files.createTempDirectory("streamlift-")
                : Files.createTempDirectory(Files.createDirectories(site.dir()), "streamlift-");
        display.say("Starting " + options.nodes() + " nodes and a registry of " + options.registryMembers() + " in "
                + dir + ".");
        return new OwnCluster(dir, options, site, display);
    }

    public LocalCluster processes() {
        return cluster;
    }

    /** Empties the machine's page cache, and says whether it was allowed to. */
    boolean dropCaches() {
        try {
            execute(List.of("sync"));
            Files.writeString(Path.of("/proc/sys/vm/drop_caches"), "3");
            display.say("Dropped the page cache.");
            return true;
        } catch (IOException e) {
            display.say("The page cache stays warm, since it may not be dropped: " + e.getMessage());
            return false;
        }
    }

    void startProfiles() throws IOException {
        if (site.profiles() != null) {
            Files.createDirectories(site.profiles());
            jcmd(_ -> List.of("JFR.start", "name=workload", "settings=profile"));
        }
    }

    /** A process that was started during the run has no recording. */
    void saveProfiles() {
        Path dir = site.profiles();
        if (dir != null) {
            jcmd(process -> List.of(
                    "JFR.stop",
                    "name=workload",
                    "filename=" + dir.toAbsolutePath().resolve(process.name() + ".jfr")));
            display.say("Flight recordings are in " + dir + ".");
        }
    }

    public void keepLogsIf(boolean wanted) {
        keepLogs = wanted;
    }

    @Override
    public void close() {
        try {
            Runtime.getRuntime().removeShutdownHook(onInterrupt);
        } catch (IllegalStateException shuttingDown) {
            return; // The hook is at work.
        }
        tidy(keepLogs);
    }

    /** Waits for a start that is under way, which would otherwise go on making files. One that failed keeps its logs. */
    private void tidy(boolean keepingLogs) {
        if (started.join() == null) {
            return;
        }
        cluster.close();
        if (site.keep()) {
            display.say("The data and logs are in " + cluster.dir() + ".");
        } else if (keepingLogs) {
            cluster.processes().forEach(LocalProcess::wipe);
            display.say("The logs are in " + cluster.dir() + ".");
        } else {
            cluster.destroy();
        }
    }

    private void jcmd(Function<LocalProcess, List<String>> arguments) {
        String tool = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        cluster.processes().parallelStream()
                .forEach(process -> process.pid().ifPresent(pid -> {
                    List<String> command = new ArrayList<>(List.of(tool, Long.toString(pid)));
                    command.addAll(arguments.apply(process));
                    try {
                        execute(command);
                    } catch (IOException e) {
                        display.say("Cannot profile " + process.name() + ": " + e.getMessage());
                    }
                }));
    }

    private static void execute(List<String> command) throws IOException {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (process.onExit().join().exitValue() != 0) {
            throw new IOException(output.strip());
        }
    }
}
