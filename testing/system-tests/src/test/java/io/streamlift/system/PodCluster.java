package io.streamlift.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.authority.Authority;
import io.streamlift.authority.Holder;
import io.streamlift.cli.Main;
import io.streamlift.client.ClientOptions;
import io.streamlift.client.Credentials;
import io.streamlift.client.StreamliftClient;
import io.streamlift.local.Ports;
import io.streamlift.local.Probe;
import io.streamlift.local.Reaper;
import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.tls.Role;
import io.streamlift.protocol.tls.Tls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A secured cluster whose servers know each other only by host names, on a {@link PodNetwork}. This JVM is the host "client". */
final class PodCluster implements AutoCloseable {
    static final String CLIENT = "client";
    static final List<String> MEMBERS = List.of("r1", "r2", "r3");

    final PodNetwork network;
    final List<String> nodes;
    final StreamliftClient operator;

    private final Path dir;
    private final int port = Ports.nextPair();
    private final Reaper reaper = new Reaper();
    private final Map<String, Process> processes = new HashMap<>();
    private final Map<String, Integer> httpPorts = new HashMap<>();
    private final Probe probe;

    PodCluster(Path dir, List<String> nodes) throws IOException, InterruptedException {
        this.dir = dir;
        this.nodes = nodes;
        List<String> servers = Stream.concat(MEMBERS.stream(), nodes.stream()).toList();
        network = new PodNetwork(
                dir, port, Stream.concat(servers.stream(), Stream.of(CLIENT)).toList());
        Authority authority = Authority.create(dir.resolve("certs"));
        for (String server : servers) {
            authority.issue(
                    new Holder(MEMBERS.contains(server) ? Role.REGISTRY : Role.NODE, server, List.of()),
                    Duration.ofDays(90));
            httpPorts.put(server, Ports.nextPair());
            launch(server, true);
        }
        probe = Probe.trusting(authorityFile());
        for (String server : servers) {
            awaitReady(server);
        }
        operator = connect(Credentials.ofCertificate(
                authority.issue(new Holder(Role.OPERATOR, "operator", List.of()), Duration.ofDays(90))));
    }

    /** A JVM on the class path of this one, which resolves names as that host does. */
    static ProcessBuilder java(Path dir, String host, Class<?> main, List<String> arguments) {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-Xmx384m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-Djava.io.tmpdir=" + dir,
                "-Djdk.net.hosts.file=" + PodNetwork.hostsFile(dir, host),
                main.getName()));
        command.addAll(arguments);
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        dir.resolve(host + ".log").toFile()));
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        return builder;
    }

    StreamliftClient connect(Credentials credentials) {
        return StreamliftClient.connect(
                ClientOptions.of(nodes.stream().map(network::nameOf).toList()).withCredentials(credentials));
    }

    Credentials tokenFor(Grant... grants) {
        return Credentials.ofToken(
                authorityFile(),
                operator.admin().createToken("test", List.of(grants)).join().text());
    }

    String http(String server) {
        return "https://127.0.0.1:" + httpPorts.get(server);
    }

    /** Ends the server, and starts it at a new address with the same disk and no shared memory. Returns once it is ready. */
    void replace(String server, boolean kill) throws IOException, InterruptedException {
        end(server, kill);
        network.abandonAddress(server);
        // The others look the name up meanwhile, and find the old address.
        Thread.sleep(500);
        network.assignAddress(server);
        launch(server, false);
        awaitReady(server);
    }

    @Override
    public void close() throws IOException {
        try (reaper;
                operator) {
            for (String server : List.copyOf(processes.keySet())) {
                end(server, true);
            }
        }
    }

    private void launch(String server, boolean first) throws IOException {
        List<String> arguments = new ArrayList<>(
                MEMBERS.contains(server)
                        ? List.of("registry", "run")
                        : List.of("node", "run", "--loops=1", "--no-warm-up"));
        if (first && MEMBERS.contains(server)) {
            arguments.add("--create");
        }
        arguments.addAll(List.of(
                "--name=" + server,
                "--data-dir=" + dir.resolve(server),
                "--tls=" + dir.resolve("certs").resolve(server),
                "--listen=" + network.ipOf(server) + ":" + port,
                "--advertise=" + network.nameOf(server),
                "--http=127.0.0.1:" + httpPorts.get(server),
                "--registry=" + MEMBERS.stream().map(network::nameOf).collect(Collectors.joining(","))));
        Process process = java(dir, server, Main.class, arguments).start();
        reaper.watch(process);
        processes.put(server, process);
    }

    private void awaitReady(String server) throws InterruptedException {
        TestCluster.eventually(server + " is ready", () -> {
            assertThat(processes.get(server)).as(server).matches(Process::isAlive);
            return probe.get(http(server) + "/readyz", 1_000)
                    .filter(Probe.Page::ok)
                    .isPresent();
        });
    }

    private void end(String server, boolean kill) throws IOException {
        Process process = Objects.requireNonNull(processes.remove(server));
        List<Path> sharedMemory = process.isAlive() ? sharedMemoryOf(process) : List.of();
        if (kill) {
            process.destroyForcibly();
        } else {
            process.destroy();
        }
        process.onExit().join();
        for (Path file : sharedMemory) {
            Files.deleteIfExists(file);
        }
    }

    private static List<Path> sharedMemoryOf(Process process) throws IOException {
        List<Path> files = new ArrayList<>();
        try (Stream<Path> descriptors = Files.list(Path.of("/proc/" + process.pid() + "/fd"))) {
            for (Path descriptor : descriptors.toList()) {
                files.add(descriptor.toFile().getCanonicalFile().toPath());
            }
        }
        return files.stream()
                .filter(file -> file.toString().startsWith("/dev/shm/streamlift-"))
                .toList();
    }

    private Path authorityFile() {
        return dir.resolve("certs").resolve(Tls.AUTHORITY_FILE);
    }
}
