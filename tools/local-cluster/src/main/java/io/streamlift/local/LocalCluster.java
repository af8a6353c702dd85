package io.streamlift.local;

import io.streamlift.client.Credentials;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Registry members ({@code registry-1}...) and nodes ({@code node-1}...), each a process of its own. They run from
 * this JVM's class path, which must hold the command line.
 *
 * <pre>{@code
 * try (LocalCluster cluster = LocalCluster.start(dir, ClusterOptions.of(5))) {
 *     cluster.process("node-1").kill();
 * }
 * }</pre>
 */
public final class LocalCluster implements AutoCloseable {
    private final Path dir;
    private final List<LocalProcess> processes = new CopyOnWriteArrayList<>();
    private final Faults faults;
    private final Keyring keyring;
    private final Probe probe;
    private final @Nullable Reaper reaper;
    private volatile Layout layout;
    private volatile List<String> javaFlags = List.of();

    private LocalCluster(Path dir, Layout layout) {
        this.dir = dir;
        this.layout = layout;
        this.keyring = new Keyring(dir);
        this.probe = keyring.probe();
        this.faults = new Faults(dir, this::processes);
        this.reaper = layout.options().detached() ? null : new Reaper();
    }

    /** Makes a new cluster in the directory, and returns once every process serves. */
    public static LocalCluster start(Path dir, ClusterOptions options) {
        return start(dir, options, false);
    }

    /**
     * As {@link #start}. If {@code secured}, every port speaks TLS: the certificates are put in {@code certs}, and a
     * token with every right in {@code admin.token}.
     */
    public static LocalCluster start(Path dir, ClusterOptions options, boolean secured) {
        return start(dir, options, secured, List.of());
    }

    /** As above, with more JVM flags for the servers that this object starts. They are not saved with the cluster. */
    public static LocalCluster start(Path dir, ClusterOptions options, boolean secured, List<String> javaFlags) {
        return start(dir, options, secured, javaFlags, Build.own());
    }

    /** As {@link #start}, with other code; see {@link LocalProcess#use}. */
    public static LocalCluster start(Path dir, ClusterOptions options, Build build) {
        return start(dir, options, false, List.of(), build);
    }

    private static LocalCluster start(
            Path dir, ClusterOptions options, boolean secured, List<String> javaFlags, Build build) {
        if (existsIn(dir)) {
            throw new IllegalStateException("there is already a cluster in " + dir);
        }
        Layout layout = Layout.of(options);
        if (secured) {
            new Keyring(dir).create();
        }
        layout.save(dir.toAbsolutePath());
        LocalCluster cluster = open(dir);
        cluster.javaFlags = javaFlags;
        cluster.processes.forEach(process -> process.use(build));
        try {
            cluster.processes.forEach(process -> process.launch(Launcher.Start.FIRST));
            cluster.processes.forEach(LocalProcess::awaitServing);
            if (secured) {
                cluster.keyring.makeToken(cluster.addresses());
            }
            return cluster;
        } catch (RuntimeException e) {
            cluster.close();
            throw e;
        }
    }

    public static boolean existsIn(Path dir) {
        return Layout.existsIn(dir);
    }

    /** Finds a cluster that was made earlier, and starts nothing. */
    public static LocalCluster open(Path dir) {
        Layout layout = Layout.load(dir);
        try {
            LocalCluster cluster = new LocalCluster(dir.toRealPath(), layout);
            layout.entries().forEach(entry -> cluster.processes.add(new LocalProcess(cluster, entry)));
            return cluster;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public Path dir() {
        return dir;
    }

    public List<LocalProcess> processes() {
        return List.copyOf(processes);
    }

    /** In the order they were added, stopped ones included. */
    public List<LocalProcess> nodes() {
        return processes.stream().filter(process -> !process.isRegistryMember()).toList();
    }

    public List<LocalProcess> registry() {
        return processes.stream().filter(LocalProcess::isRegistryMember).toList();
    }

    public LocalProcess process(String name) {
        return processes.stream()
                .filter(process -> process.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("no process is named " + name + " in " + processes));
    }

    /** Every node's {@code host:port}, to give to a client. */
    public List<String> addresses() {
        return nodes().stream().map(LocalProcess::address).toList();
    }

    public boolean isSecured() {
        return keyring.exists();
    }

    /** The operator's certificate, which cannot be revoked; or none, if the cluster is plain. */
    public Credentials operator() {
        return keyring.operator();
    }

    /** The directory of a node's certificate, with which a command may call the registry's members; or null, if the cluster is plain. */
    public @Nullable Path nodeCertificate() {
        return isSecured() ? keyring.certificateOf(nodes().getFirst().entry()) : null;
    }

    /** The token in {@code admin.token}, which HTTP takes too; or none, if the cluster is plain. */
    public Credentials admin() {
        return keyring.admin();
    }

    /** Empty during an election, or while the registry has no majority. */
    public Optional<LocalProcess> registryLeader() {
        return registry().stream().filter(LocalProcess::isLeader).findFirst();
    }

    public Faults faults() {
        if (!layout.options().faults()) {
            throw new IllegalStateException("this cluster was not started with faults");
        }
        return faults;
    }

    /** Of all nodes and registry members together. */
    public double cpuSeconds() {
        return processes.stream().mapToDouble(LocalProcess::cpuSeconds).sum();
    }

    /** Starts processes that spin on the core of a {@link ClusterOptions#small small} node. Closing the result kills them. */
    public Reaper startBusyLoops(LocalProcess node, int count) {
        String core = Integer.toString(new Launcher(layout, keyring).coreOf(node.entry()));
        Reaper loops = new Reaper();
        try {
            for (int i = 0; i < count; i++) {
                loops.watch(new ProcessBuilder("taskset", "-c", core, "sh", "-c", "while :; do :; done").start());
            }
            return loops;
        } catch (IOException e) {
            loops.close();
            throw new UncheckedIOException(e);
        }
    }

    /** Starts that many empty nodes, and returns them once they serve. */
    public List<LocalProcess> addNodes(int count) {
        List<LocalProcess> added = extend(count, false);
        if (layout.options().faults()) {
            faults.publish();
        }
        start(added);
        return added;
    }

    /** Gives a registry member of a new name an address. It is not started, since the registry must admit it first. */
    public LocalProcess addRegistryMember() {
        return extend(1, true).getFirst();
    }

    /** Deletes the data of a process that has been stopped, and leaves it out of the cluster from now on. */
    public synchronized void remove(LocalProcess process) {
        process.wipe();
        process.clearSharedMemory();
        layout = layout.without(process.name());
        layout.save(dir);
        processes.remove(process);
    }

    /** Runs a command such as {@code node list} against this cluster, and returns the lines of JSON that it printed. */
    public List<String> command(List<String> arguments) throws IOException, InterruptedException {
        Process process = Launcher.command(arguments, dir);
        try (BufferedReader output = process.inputReader()) {
            List<String> lines = output.lines().toList();
            process.waitFor();
            return lines;
        }
    }

    /** Starts those of the processes that are not running, all at once, and returns when all serve. While
     * the registry lacks the members it needs, none can; then it returns when they have started and are waiting. */
    public void start(List<LocalProcess> some) {
        some.stream().filter(process -> !process.isRunning()).forEach(LocalProcess::launch);
        some.forEach(registryCanServe() ? LocalProcess::awaitServing : LocalProcess::awaitListening);
    }

    /** Sends SIGKILL to all of them before waiting for any. */
    public void kill(List<LocalProcess> some) {
        kill(some, () -> {});
    }

    /** The same, and says when they have been signalled: a large process can take a second more to end. */
    public void kill(List<LocalProcess> some, Runnable signalled) {
        some.forEach(LocalProcess::signalKill);
        signalled.run();
        some.forEach(LocalProcess::awaitEnd);
    }

    /** Stops every process cleanly: nodes first, since they take leave of the registry. */
    public void stop() {
        for (List<LocalProcess> group : List.of(nodes(), registry())) {
            group.forEach(LocalProcess::signalStop);
            group.forEach(LocalProcess::awaitEnd);
        }
    }

    /** Kills every process, as a reboot would, and keeps the files. */
    @Override
    public void close() {
        kill(processes);
        if (reaper != null) {
            reaper.close();
        }
        processes.stream().filter(process -> !process.isRunning()).forEach(LocalProcess::clearSharedMemory);
    }

    /** Kills every process, and deletes the directory with everything in it. */
    public void destroy() {
        close();
        FileTrees.delete(dir);
    }

    Process launch(Layout.Entry entry, Path home, Launcher.Start start, Build build) {
        try {
            Files.createDirectories(home);
            Process process = new Launcher(layout, keyring).launch(entry, home, start, javaFlags, build);
            if (reaper != null) {
                reaper.watch(process);
            }
            return process;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot start " + entry.name() + ": " + e.getMessage(), e);
        }
    }

    Probe probe() {
        return probe;
    }

    /** A majority that votes will elect a leader. Without one, a registry starts only when every member is there. */
    private boolean registryCanServe() {
        List<LocalProcess> members = registry();
        return members.stream().allMatch(member -> member.isRunning() && !member.isPaused())
                || members.stream().filter(LocalProcess::isServing).count() > members.size() / 2;
    }

    private synchronized List<LocalProcess> extend(int count, boolean registry) {
        if (count < 1) {
            throw new IllegalArgumentException("the number of nodes to add must be at least 1");
        }
        Layout extended = layout.adding(count, registry);
        extended.save(dir);
        layout = extended;
        List<LocalProcess> added = extended.entries().stream()
                .skip(processes.size())
                .map(entry -> new LocalProcess(this, entry))
                .toList();
        processes.addAll(added);
        return added;
    }
}
