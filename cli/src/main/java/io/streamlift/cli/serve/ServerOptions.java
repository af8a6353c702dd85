package io.streamlift.cli.serve;

import io.streamlift.cli.log.LogQueue;
import io.streamlift.protocol.net.Addresses;
import io.streamlift.server.ThreadPriorities;
import io.streamlift.server.loop.Halt;
import io.streamlift.server.loop.ProcessLog;
import io.streamlift.server.memory.HeapPager;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Gives a command that runs a server, of either kind, the options and steps that they share. */
final class ServerOptions {
    @Option(
            names = "--name",
            required = true,
            paramLabel = "NAME",
            description = "Unique among the nodes, or among the registry's members.")
    String name;

    @Option(names = "--data-dir", required = true, paramLabel = "DIR", description = "For this server alone.")
    Path dataDir;

    @Option(
            names = "--registry",
            required = true,
            split = ",",
            paramLabel = "HOST:PORT",
            description = "Every member of the registry.")
    List<String> registry;

    @Option(names = "--advertise", paramLabel = "HOST:PORT", description = "Where others reach it. Default: --listen.")
    @Nullable
    String advertise;

    private volatile Stop cleanStop = () -> {};

    /** A clean stop. */
    interface Stop {
        void run() throws Exception;
    }

    /** The address to give to others. */
    String advertised(String listen) {
        InetAddress host = Addresses.resolve(listen).getAddress();
        if (advertise == null && host.isAnyLocalAddress()) {
            throw new IllegalArgumentException("nobody can connect to " + listen + "; give --advertise too");
        }
        String address = Objects.requireNonNullElse(advertise, listen);
        // It is not looked up: a pod's name appears in DNS only some time after its start.
        Addresses.parse(address);
        return address;
    }

    static String hostOf(String address) {
        return address.substring(0, address.lastIndexOf(':'));
    }

    static int portOf(String address) {
        return Addresses.parse(address).getPort();
    }

    /** Gives this process to a server. From here on its log is queued, and is flushed however the process ends. */
    void takeOverProcess() {
        LogQueue.install();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            try {
                cleanStop.run();
            } catch (Exception e) {
                Halt.now("the clean stop failed", e);
            }
            ProcessLog.flushAndClose();
        }));
        ThreadPriorities.keep();
        HeapPager.start();
    }

    /** Never returns. SIGTERM or an interrupt from the terminal stops the server cleanly. */
    void untilSignalled(Stop stop) throws InterruptedException {
        Thread.setDefaultUncaughtExceptionHandler((thread, cause) -> Halt.now(thread.getName() + " died", cause));
        cleanStop = stop;
        new CountDownLatch(1).await();
    }
}
