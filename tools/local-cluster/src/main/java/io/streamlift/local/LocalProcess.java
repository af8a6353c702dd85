package io.streamlift.local;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A node or a registry member of a {@link LocalCluster}, across all of its starts. */
public final class LocalProcess {
    private static final Duration START_LIMIT = Duration.ofMinutes(3);
    private static final Duration STOP_LIMIT = Duration.ofSeconds(60);
    private static final int PROBE_MILLIS = 1000;
    private static final int LOG_LINES_SHOWN = 15;

    private final LocalCluster cluster;
    private final Layout.Entry entry;
    private final Path home;
    private final SharedMemory sharedMemory;
    private final AtomicReference<@Nullable ProcessHandle> handle = new AtomicReference<>();
    private volatile Build build = Build.own();
    private double earlierCpuSeconds;
    private double currentCpuSeconds;

    private record Health(boolean serving, boolean leader) {}

    LocalProcess(LocalCluster cluster, Layout.Entry entry) {
        this.cluster = cluster;
        this.entry = entry;
        this.home = cluster.dir().resolve(entry.name());
        this.sharedMemory = new SharedMemory(home);
        handle.set(findRunning(home));
    }

    public String name() {
        return entry.name();
    }

    public boolean isRegistryMember() {
        return entry.registry();
    }

    public String zone() {
        return entry.zone();
    }

    /** {@code host:port} of the native protocol. */
    public String address() {
        return entry.address();
    }

    /** The URL of its HTTP API, without a slash at the end. */
    public String http() {
        return (cluster.isSecured() ? "https://" : "http://") + entry.httpAddress();
    }

    /** {@code host:port} for stock KurrentDB clients, which a node serves on its HTTP port. */
    public String grpc() {
        return entry.httpAddress();
    }

    public Path dataDir() {
        return home.resolve("data");
    }

    public Path log() {
        return home.resolve("log");
    }

    /** Empty while it is not running. */
    public OptionalLong pid() {
        return running().map(process -> OptionalLong.of(process.pid())).orElse(OptionalLong.empty());
    }

    /** True while it is paused, too. */
    public boolean isRunning() {
        return running().isPresent();
    }

    public boolean isPaused() {
        return running().filter(Os::isPaused).isPresent();
    }

    public boolean isServing() {
        return health().filter(Health::serving).isPresent();
    }

    /** Whether it is a registry member that answers, and says that it leads. */
    public boolean isLeader() {
        return health().filter(Health::leader).isPresent();
    }

    /** Starts it at its old address on whatever its data directory holds; see {@link LocalCluster#start(List)}. */
    public void start() {
        cluster.start(List.of(this));
    }

    /** Has this object start the process with other code from now on. It is not saved with the cluster. */
    public void use(Build other) {
        build = other;
    }

    /** As {@link #start}, without waiting. */
    public void launch() {
        launch(Launcher.Start.LATER);
    }

    /** As {@link #launch}, but without {@code --replace-lost-disk}, as a node on a real machine starts. */
    public void launchKeepingOldDisk() {
        launch(Launcher.Start.KEEPING_OLD_DISK);
    }

    /** As {@link #launch}, for a registry member with {@code --create}. */
    public void launchCreating() {
        launch(Launcher.Start.FIRST);
    }

    /** As {@link #launch}, for a registry member with {@code --trust-this-directory}. */
    public void launchTrustingItsDirectory() {
        launch(Launcher.Start.TRUSTING_ITS_DIRECTORY);
    }

    /** Throws, with the end of its log, if it exits or takes minutes. */
    public void awaitServing() {
        await(this::isServing);
        running().ifPresent(sharedMemory::noteFilesOf);
    }

    /** Sends SIGKILL, and returns once it has ended. What it wrote without a flush survives in the page cache. */
    public void kill() {
        signalKill();
        awaitEnd();
    }

    /** Sends SIGTERM for a clean stop, and returns once it has ended. Kills it if that takes a minute. */
    public void stop() {
        signalStop();
        awaitEnd();
    }

    public void pause() {
        running().ifPresent(process -> Os.signal(process, "STOP"));
    }

    public void resume() {
        running().ifPresent(process -> Os.signal(process, "CONT"));
    }

    /** Deletes what it kept in {@code /dev/shm}, as a reboot would. The page cache still survives. It must not be running. */
    public void clearSharedMemory() {
        requireStopped();
        sharedMemory.clear();
    }

    /** Deletes its data directory. It must not be running. */
    public void wipe() {
        requireStopped();
        FileTrees.delete(dataDir());
    }

    /** Copies its data directory to an empty place. It must be stopped or paused, or the copy would be of no moment. */
    public void copyDataTo(Path copy) {
        if (!Os.await(Duration.ofSeconds(5), () -> !isRunning() || isPaused())) {
            throw new IllegalStateException(name() + " must be stopped or paused to be copied");
        }
        FileTrees.copy(dataDir(), copy);
    }

    /** Replaces its data directory with a copy. It must not be running. */
    public void restoreDataFrom(Path copy) {
        wipe();
        FileTrees.copy(copy, dataDir());
    }

    /** User and system time, over all the starts that this object has seen. Never falls. */
    public synchronized double cpuSeconds() {
        running()
                .flatMap(process -> process.info().totalCpuDuration())
                .ifPresent(used -> currentCpuSeconds = Math.max(currentCpuSeconds, used.toNanos() / 1e9));
        return earlierCpuSeconds + currentCpuSeconds;
    }

    /** Zero while it is not running. */
    public long residentBytes() {
        return running().map(Os::residentBytes).orElse(0L);
    }

    @Override
    public String toString() {
        return name();
    }

    Layout.Entry entry() {
        return entry;
    }

    synchronized void launch(Launcher.Start start) {
        requireStopped();
        earlierCpuSeconds += currentCpuSeconds;
        currentCpuSeconds = 0;
        Process process = cluster.launch(entry, home, start, build);
        handle.set(process.toHandle());
        FileTrees.replace(home.resolve("pid"), process.pid() + "\n");
    }

    void awaitListening() {
        await(() -> health().isPresent());
    }

    void signalKill() {
        running().ifPresent(sharedMemory::noteFilesOf);
        cpuSeconds();
        running().ifPresent(ProcessHandle::destroyForcibly);
    }

    void signalStop() {
        running().ifPresent(sharedMemory::noteFilesOf);
        cpuSeconds();
        running().ifPresent(ProcessHandle::destroy);
        if (isPaused()) {
            resume();
        }
    }

    void awaitEnd() {
        if (!Os.await(STOP_LIMIT, () -> !isRunning())) {
            signalKill();
            Os.await(STOP_LIMIT, () -> !isRunning());
        }
    }

    /** Forgets a process that has ended, so that no later answer can contradict this one. */
    private Optional<ProcessHandle> running() {
        return Optional.ofNullable(
                handle.updateAndGet(process -> process == null || Os.hasEnded(process) ? null : process));
    }

    private void requireStopped() {
        if (isRunning()) {
            throw new IllegalStateException(name() + " is already running");
        }
    }

    /** Empty if /healthz does not answer. */
    private Optional<Health> health() {
        if (!isRunning() || isPaused()) {
            return Optional.empty();
        }
        return cluster.probe()
                .get(http() + "/healthz", PROBE_MILLIS)
                .map(page -> new Health(page.ok(), page.text().contains("\"leader\":true")));
    }

    private void await(BooleanSupplier ready) {
        boolean inTime = Os.await(START_LIMIT, () -> !isRunning() || ready.getAsBoolean());
        if (!inTime || !isRunning()) {
            String what = inTime ? " exited" : " is not serving after " + START_LIMIT.toSeconds() + " s";
            throw new IllegalStateException(name() + what + ". The end of " + log() + ":\n" + endOfLog());
        }
    }

    private String endOfLog() {
        try {
            List<String> lines = Files.readAllLines(log(), StandardCharsets.ISO_8859_1);
            return String.join("\n", lines.subList(Math.max(0, lines.size() - LOG_LINES_SHOWN), lines.size()));
        } catch (IOException e) {
            return e.toString();
        }
    }

    private static @Nullable ProcessHandle findRunning(Path home) {
        Path file = home.resolve("pid");
        if (!Files.exists(file)) {
            return null;
        }
        try {
            return ProcessHandle.of(Long.parseLong(Files.readString(file).strip()))
                    .filter(process -> process.info().commandLine().orElse("").contains(Launcher.marker(home)))
                    .orElse(null);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
