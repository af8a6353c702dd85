package io.streamlift.cli.serve;

import io.streamlift.cli.log.MutedLog;
import io.streamlift.cli.session.Durations;
import io.streamlift.cli.stream.ReturnedDisk;
import io.streamlift.protocol.budget.HeapPlan;
import io.streamlift.protocol.tls.Role;
import io.streamlift.protocol.tls.Tls;
import io.streamlift.server.NodeOptions;
import io.streamlift.server.NodeServer;
import io.streamlift.server.warmup.Rehearsal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "run",
        header = "Run a storage node in the foreground.",
        description = "An empty directory joins the cluster as a new node, and retires any stopped node of the same"
                + " name. If streams depend on that node's disk, it exits instead. SIGTERM hands leadership over and"
                + " stops cleanly. STREAMLIFT_JAVA_OPTS adds JVM flags.",
        footer = {
            "%nExample:",
            "  streamlift node run --name n1 --zone a --data-dir /var/lib/streamlift --listen 10.0.0.11:7400 \\",
            "    --registry 10.0.0.1:7300,10.0.0.2:7300,10.0.0.3:7300 --tls certs/n1"
        })
public final class RunNodeCommand implements Callable<Integer> {
    private static final int MAX_LOOPS = 64;

    // A system property by which a start waits for no warm-up. That saves a second of processor time, and 20 s on a new
    // node with one core. Off, because the first requests and the first wave then take seconds on busy cores. Turn it
    // on for tests, which start thousands of nodes. See journal/warming-up.md.
    private static final String QUICK_START = "streamlift.quickStart";

    @Mixin
    ServerOptions options;

    @Option(
            names = "--zone",
            paramLabel = "ZONE",
            description = "Nodes that may fail together. Replicas go to different zones. Default: one for all.")
    String zone = "default";

    @Option(
            names = "--listen",
            paramLabel = "HOST:PORT",
            description = "For clients and peers. Default: ${DEFAULT-VALUE}.")
    String listen = "127.0.0.1:7400";

    @Option(
            names = "--http",
            paramLabel = "HOST:PORT",
            description = "For HTTP, gRPC, the console and metrics. Default: the port after --listen.")
    @Nullable
    String http;

    @Option(
            names = "--advertise-http",
            paramLabel = "HOST:PORT",
            description = "Where clients reach the HTTP port. Default: --http, or else the port after --advertise.")
    @Nullable
    String advertiseHttp;

    @Option(
            names = "--loops",
            paramLabel = "N",
            description = "Event loops. Default: two for every three cores beyond the first four, from 1 to 16,"
                    + " and at most one for each 256 MiB of heap. No node runs more than one for each 120 MiB.")
    int loops = Math.clamp(
            (Runtime.getRuntime().availableProcessors() - 4) * 2 / 3,
            1,
            Math.min(16, HeapPlan.ofThisProcess().mostLoops()));

    @Option(
            names = "--cache-mib",
            paramLabel = "MIB",
            description = "How much of the heap storage may take. Default: an eighth, and at most 384.")
    long cacheMib = HeapPlan.ofThisProcess().storageBytes() >> 20;

    @Option(
            names = "--wipe-within",
            paramLabel = "TIME",
            description =
                    "How soon erased, truncated and deleted events must have left its files: 1h or more. Default: ${DEFAULT-VALUE}.")
    String wipeWithin = "30d";

    // Lets a node whose disk is gone rejoin with no operator. Off, because a volume that failed to mount looks the
    // same, and its streams at factor 1 or 2 would be given up. Turn it on where disks are disposable, as in a local
    // cluster. The gain was not measured. See journal/bugs/unmounted-volume-retires-its-node.md.
    @Option(
            names = "--replace-lost-disk",
            description = "If the directory is empty, old or damaged, join as a new node even though that loses the"
                    + " streams that this node held at factor 1 or 2. Unsafe where a volume may fail to mount.")
    boolean replacesLostDisk;

    // Lets a test cause faults inside the process. Off, because whoever can write the file can cut the server off.
    // Turn it on only for fault tests. The gain was not measured. For their use, see journal/fault-runs.md.
    @Option(
            names = "--fault-file",
            paramLabel = "FILE",
            description = "For tests: lose messages, slow the disk and step the clock as it says.")
    @Nullable
    Path faultFile;

    // Saves about five seconds of one core at each start. Off, because the warm-up took the append p99 of a wave's
    // worst 5 s from 27 to 15 ms, in one run each. Turn it on for nodes that are started often and meet no wave under
    // load, as in tests. See journal/warming-up.md.
    @Option(
            names = "--no-warm-up",
            description =
                    "Save the 10 to 20 seconds of processor time that it takes to prepare the JVM for a first wave."
                            + " A new node with one core does that before it joins.")
    boolean noWarmUp;

    @Mixin
    ServerSecurity security;

    @Override
    public Integer call() throws InterruptedException {
        if (loops < 1 || loops > MAX_LOOPS || cacheMib < 16) {
            throw new IllegalArgumentException("a node needs 1 to " + MAX_LOOPS + " loops and 16 MiB of cache or more");
        }
        if (zone.isBlank()) {
            // As from a variable that was never set. Every replica of a stream could then be in one zone, unnoticed.
            throw new IllegalArgumentException("--zone is empty; name the zone, or leave the option out");
        }
        long wipeWithinMillis = Durations.millis("--wipe-within", wipeWithin);
        if (wipeWithinMillis < Duration.ofHours(1).toMillis()) {
            throw new IllegalArgumentException(
                    "--wipe-within must be 1h or more; `streamlift cluster wiped --now` wipes at once");
        }
        options.takeOverProcess();
        String advertised = options.advertised(listen);
        HttpAddress httpAddress = HttpAddress.of(listen, advertised, http, advertiseHttp);
        String httpListen = httpAddress.listen();
        Tls tls = security.load(Role.NODE, listen, httpListen);
        String url = (tls == null ? "http://" : "https://") + httpAddress.advertised();
        NodeServer server = new NodeServer(new NodeOptions(
                options.name,
                zone,
                options.dataDir,
                listen,
                advertised,
                httpListen,
                url,
                options.registry,
                HeapPlan.ofThisProcess().limitLoops(loops),
                cacheMib << 20,
                replacesLostDisk,
                wipeWithinMillis,
                tls,
                faultFile));
        boolean mayWait = !Boolean.getBoolean(QUICK_START);
        if (!noWarmUp) {
            server.warmUps().forWaves(mayWait, giveWay -> MutedLog.during(() -> Rehearsal.play(giveWay)));
        }
        if (mayWait) {
            server.warmUps().forApis();
        }
        server.endStartWith(client -> ReturnedDisk.recoverFrom(options.dataDir, client));
        server.start();
        options.untilSignalled(server::stop);
        return 0;
    }
}
