package io.streamlift.compare.kafka;

import io.streamlift.local.FileTrees;
import io.streamlift.local.Ports;
import io.streamlift.local.Reaper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;

/** Brokers numbered from 0, and as many dedicated controllers as Streamlift has registry members. */
final class KafkaCluster implements AutoCloseable {
    private static final int CONTROLLERS = 3;
    private static final int FIRST_CONTROLLER_ID = 100;
    private static final int LOG_LINES_SHOWN = 15;
    private static final int PARTITION_DEPTH = 3;

    private final Path dir;
    private final Tuning tuning;
    private final List<Server> servers;
    private final Reaper reaper = new Reaper();
    private final List<Process> processes = new CopyOnWriteArrayList<>();
    private final Thread onInterrupt = new Thread(this::destroy);

    private record Server(int id, int port) {
        boolean isController() {
            return id >= FIRST_CONTROLLER_ID;
        }

        String address() {
            return "127.0.0.1:" + port;
        }
    }

    /** Takes an empty directory, which it deletes when it is closed. */
    KafkaCluster(Path dir, int brokers, Tuning tuning) {
        this.dir = dir;
        this.tuning = tuning;
        this.servers = IntStream.concat(
                        IntStream.range(FIRST_CONTROLLER_ID, FIRST_CONTROLLER_ID + CONTROLLERS),
                        IntStream.range(0, brokers))
                .mapToObj(id -> new Server(id, Ports.nextPair()))
                .toList();
        Runtime.getRuntime().addShutdownHook(onInterrupt);
    }

    /** Formats and launches the servers, and does not wait for them to serve. */
    void start() throws IOException {
        String cluster = "--cluster-id=" + Uuid.randomUuid();
        List<Process> formatting = new ArrayList<>();
        for (Server server : servers) {
            Files.createDirectories(home(server));
            Files.write(
                    config(server),
                    settings(server).entrySet().stream().map(Object::toString).toList());
            formatting.add(java(
                    server,
                    List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"),
                    "kafka.tools.StorageTool",
                    "format",
                    cluster,
                    "--config",
                    config(server).toString()));
        }
        for (int i = 0; i < servers.size(); i++) {
            if (formatting.get(i).onExit().join().exitValue() != 0) {
                throw exited(servers.get(i));
            }
        }
        for (Server server : servers) {
            processes.add(java(
                    server,
                    tuning.words(server.isController() ? "controller-jvm" : "broker-jvm"),
                    "kafka.Kafka",
                    config(server).toString()));
        }
    }

    String addresses() {
        return servers.stream()
                .filter(server -> !server.isController())
                .map(Server::address)
                .collect(Collectors.joining(","));
    }

    /** Read as {@code LocalProcess} reads Streamlift's. Throws if a server has exited. */
    double cpuSeconds() {
        requireRunning();
        return processes.stream()
                .mapToDouble(process ->
                        process.info().totalCpuDuration().orElseThrow().toNanos() / 1e9)
                .sum();
    }

    void requireRunning() {
        for (int i = 0; i < processes.size(); i++) {
            if (!processes.get(i).isAlive()) {
                throw exited(servers.get(i));
            }
        }
    }

    @Override
    public void close() {
        try {
            Runtime.getRuntime().removeShutdownHook(onInterrupt);
        } catch (IllegalStateException shuttingDown) {
            return; // The hook is at work.
        }
        destroy();
    }

    private void destroy() {
        reaper.close();
        processes.forEach(Process::destroyForcibly);
        processes.forEach(process -> process.onExit().join());
        // Each partition is a directory, and removing one can wait milliseconds for the disk.
        try (Stream<Path> paths = Files.walk(dir, PARTITION_DEPTH)) {
            paths.filter(path -> path.getNameCount() == dir.getNameCount() + PARTITION_DEPTH).toList().parallelStream()
                    .forEach(FileTrees::delete);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        FileTrees.delete(dir);
    }

    private Map<String, String> settings(Server server) {
        Map<String, String> settings = server.isController() ? new TreeMap<>() : tuning.under("broker.");
        settings.put("node.id", Integer.toString(server.id));
        settings.put("process.roles", server.isController() ? "controller" : "broker");
        settings.put("listeners", (server.isController() ? "CONTROLLER://" : "PLAINTEXT://") + server.address());
        settings.put("controller.listener.names", "CONTROLLER");
        settings.put(
                "controller.quorum.voters",
                servers.stream()
                        .filter(Server::isController)
                        .map(voter -> voter.id + "@" + voter.address())
                        .collect(Collectors.joining(",")));
        settings.put("log.dirs", home(server).resolve("data").toString());
        return settings;
    }

    private Process java(Server server, List<String> flags, String... mainAndArguments) throws IOException {
        List<String> launcher = List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djava.io.tmpdir=" + home(server),
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn");
        ProcessBuilder builder = new ProcessBuilder(Stream.of(launcher, flags, List.of(mainAndArguments))
                        .flatMap(List::stream)
                        .toList())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(log(server).toFile()));
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        Process process = builder.start();
        reaper.watch(process);
        return process;
    }

    private IllegalStateException exited(Server server) {
        try {
            List<String> lines = Files.readAllLines(log(server), StandardCharsets.ISO_8859_1);
            return new IllegalStateException("Kafka server " + server.id + " exited. The end of its log:\n"
                    + String.join("\n", lines.subList(Math.max(0, lines.size() - LOG_LINES_SHOWN), lines.size())));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path home(Server server) {
        return dir.resolve("server-" + server.id);
    }

    private Path config(Server server) {
        return home(server).resolve("server.properties");
    }

    private Path log(Server server) {
        return home(server).resolve("log");
    }
}
