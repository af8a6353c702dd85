package io.streamlift.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.streamlift.local.Ports;
import io.streamlift.local.Reaper;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A real server with {@code full-disk.c} preloaded, which can fill its disk and gives it a source address of its own. It needs no root. */
final class ShimmedServer implements AutoCloseable {
    static final int ANY_PARITY = -1;

    private static final int FULL = 0;
    private static final int ARMED = 8;
    private static final int VICTIM = 16;
    private static final int CONTROL_BYTES = 256;
    private static final int HTTP_MILLIS = 3_000;

    final String name;
    final int port = Ports.nextPair();
    final String source;
    final Path data;
    private final Path home;
    private final Path shim;
    private final Reaper reaper = new Reaper();
    private @Nullable Process process;
    private List<String> spared = List.of();
    private int parity = ANY_PARITY;

    ShimmedServer(Path root, String name, int number) throws IOException, InterruptedException {
        this.name = name;
        source = "127.0.0." + (10 + number);
        shim = compileShim(root);
        home = Files.createDirectories(root.resolve(name)).toRealPath();
        data = home.resolve("data");
        makeRoom();
    }

    /** The arguments are those besides its name, its directory and where it listens. */
    void start(List<String> arguments) throws IOException {
        // A killed process leaves the native libraries that it has unpacked.
        delete(home.resolve("tmp"));
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx400m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-Djava.net.preferIPv4Stack=true",
                "-Djava.io.tmpdir=" + Files.createDirectories(home.resolve("tmp")),
                "io.streamlift.cli.Main"));
        command.addAll(arguments);
        command.addAll(List.of("--name", name, "--data-dir", data.toString(), "--listen", "127.0.0.1:" + port));
        command.addAll(List.of("--http", "127.0.0.1:" + (port + 1)));
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(
                        ProcessBuilder.Redirect.appendTo(home.resolve("log").toFile()));
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        builder.environment().put("LD_PRELOAD", shim.toString());
        builder.environment().put("SHIM_CONTROL", home.resolve("control").toString());
        builder.environment().put("SHIM_DISK", data + "/");
        builder.environment().put("SHIM_SOURCE", source);
        builder.environment().put("SHIM_SPARED", "/" + String.join("/", spared) + "/");
        builder.environment().put("SHIM_PARITY", Integer.toString(parity));
        process = builder.start();
        reaper.watch(process);
    }

    boolean isRunning() {
        return process != null && process.isAlive();
    }

    void signal(String signal) throws IOException, InterruptedException {
        if (process != null && process.isAlive()) {
            new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid())
                    .start()
                    .waitFor();
        }
    }

    void kill() {
        if (process != null) {
            process.destroyForcibly().onExit().join();
        }
    }

    void stop() throws InterruptedException {
        if (process != null) {
            process.destroy();
            assertThat(process.waitFor(TestCluster.PATIENCE.toSeconds(), TimeUnit.SECONDS))
                    .as(name + " stops")
                    .isTrue();
        }
    }

    void wipe() throws IOException {
        delete(data);
    }

    void fillDisk() throws IOException {
        control(FULL, numberOf(1));
    }

    /** The disk fills when the next process first writes to a kind of file that is not one of these, and whose name's length has that parity. */
    void fillDiskAtAKindBesides(List<String> kinds, int lengthParity) throws IOException {
        parity = lengthParity;
        spared = List.copyOf(kinds);
        control(ARMED, numberOf(1));
    }

    /** The kind of file at which the disk has filled, if it has. */
    Optional<String> victim() {
        String text = read(home.resolve("control")).substring(VICTIM).replace("\0", "");
        return Optional.of(text).filter(kind -> !kind.isEmpty());
    }

    void makeRoom() throws IOException {
        control(0, new byte[CONTROL_BYTES]);
    }

    /** Empty unless the answer is 200. */
    Optional<String> get(String path) {
        try {
            var connection = (HttpURLConnection)
                    URI.create("http://127.0.0.1:" + (port + 1) + path).toURL().openConnection();
            connection.setConnectTimeout(HTTP_MILLIS);
            connection.setReadTimeout(HTTP_MILLIS);
            try (InputStream in = connection.getInputStream()) {
                return Optional.of(new String(in.readAllBytes(), ISO_8859_1));
            }
        } catch (IOException refusedOrUnwell) {
            return Optional.empty();
        }
    }

    String log() {
        return read(home.resolve("log"));
    }

    @Override
    public void close() {
        kill();
        reaper.close();
    }

    @Override
    public String toString() {
        return name;
    }

    private void control(int offset, byte[] bytes) throws IOException {
        try (RandomAccessFile file =
                new RandomAccessFile(home.resolve("control").toFile(), "rw")) {
            file.seek(offset);
            file.write(bytes);
        }
    }

    private static byte[] numberOf(long value) {
        return ByteBuffer.allocate(Long.BYTES)
                .order(ByteOrder.nativeOrder())
                .putLong(value)
                .array();
    }

    private static String read(Path file) {
        try {
            return Files.readString(file, ISO_8859_1);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void delete(Path tree) throws IOException {
        if (Files.exists(tree)) {
            try (Stream<Path> paths = Files.walk(tree)) {
                paths.map(Path::toFile).toList().reversed().forEach(File::delete);
            }
        }
    }

    private static Path compileShim(Path root) throws IOException, InterruptedException {
        assumeTrue(System.getProperty("os.name").equals("Linux"), "it needs Linux");
        NodeJs.require("gcc");
        Path shim = root.resolve("full-disk.so");
        if (Files.notExists(shim)) {
            Process compiler = new ProcessBuilder(
                            "gcc", "-shared", "-fPIC", "-O1", "-o", shim.toString(), "src/test/resources/full-disk.c")
                    .inheritIO()
                    .start();
            assertThat(compiler.waitFor()).as("the compiler's exit code").isZero();
        }
        return shim;
    }
}
