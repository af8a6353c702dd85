package io.streamlift.system;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.streamlift.backup.s3.S3Access;
import io.streamlift.backup.s3.S3Clients;
import io.streamlift.local.Ports;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import software.amazon.awssdk.services.s3.S3Client;

/** SeaweedFS on the loopback interface, with a bucket named "backups". It takes the key "writer", and "reader", which cannot write. */
final class S3Server implements AutoCloseable {
    private static final String IDENTITIES = """
            {"identities": [
              {"name": "writer", "credentials": [{"accessKey": "writer", "secretKey": "secret"}], "actions": ["Admin", "Read", "Write", "List"]},
              {"name": "reader", "credentials": [{"accessKey": "reader", "secretKey": "secret"}], "actions": ["Read", "List"]}]}
            """;

    final int port = Ports.nextPair();
    private final Path dir;
    private final Process process;

    S3Server(Path dir) throws IOException, InterruptedException {
        this.dir = dir;
        List<String> command = new ArrayList<>(List.of(program().toString(), "server", "-s3"));
        command.addAll(List.of("-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-s3.port.iceberg=0"));
        command.addAll(List.of(
                "-volume.max=100", "-master.volumeSizeLimitMB=64", "-volume.minFreeSpace=100MiB", "-dir=" + dir));
        command.add("-s3.config=" + Files.writeString(dir.resolve("identities.json"), IDENTITIES));
        command.addAll(List.of(
                "-s3.localSocket=" + dir.resolve("s3.sock"), "-filer.localSocket=" + dir.resolve("filer.sock")));
        for (String service : List.of("s3", "master", "volume", "filer")) {
            int first = service.equals("s3") ? port : Ports.nextPair();
            command.addAll(List.of("-" + service + ".port=" + first, "-" + service + ".port.grpc=" + (first + 1)));
        }
        process = new ProcessBuilder(command)
                .directory(dir.toFile())
                .redirectErrorStream(true)
                .redirectOutput(dir.resolve("log").toFile())
                .start();
        try {
            TestCluster.eventually("SeaweedFS listens", () -> !process.isAlive() || isListening());
            try (S3Client client = connect()) {
                client.createBucket(bucket -> bucket.bucket("backups"));
            }
        } catch (RuntimeException | AssertionError e) {
            close();
            throw new AssertionError("SeaweedFS did not start: " + Files.readString(dir.resolve("log")), e);
        }
    }

    S3Client connect() {
        return S3Clients.connect(
                new S3Access(URI.create("http://127.0.0.1:" + port), "us-east-1", "writer", "secret", null));
    }

    /** The options of a command that reaches a server at that port with those keys. */
    String options(int through, String keyId, String secret) throws IOException {
        Path keys = Files.writeString(
                dir.resolve(keyId + "-" + secret),
                "[default]\naws_access_key_id = " + keyId + "\naws_secret_access_key = " + secret + "\n");
        return " --s3-endpoint http://127.0.0.1:" + through + " --s3-credentials " + keys;
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    private boolean isListening() {
        try (var _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    private static Path program() {
        Optional<Path> weed = Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
                .map(folder -> Path.of(folder, "weed"))
                .filter(Files::isExecutable)
                .findFirst();
        assumeTrue(
                weed.isPresent(),
                "it needs SeaweedFS's weed on the PATH (micromamba create -p DIR -c conda-forge seaweedfs)");
        return weed.orElseThrow().toAbsolutePath();
    }
}
