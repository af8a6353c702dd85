package io.streamlift.cli.trial.interfaces;

import io.streamlift.local.LocalCluster;
import io.streamlift.local.LocalProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** The processor time of a cluster's nodes and registry. On Linux it leaves out their compilers, which a short run would mostly measure. */
final class ServerCpu {
    private static final double TICKS_A_SECOND = 100;

    /** Where user and system time are in a thread's {@code stat}, counted from the field after its name. */
    private static final int USER_TICKS = 11;

    private ServerCpu() {}

    static double seconds(LocalCluster cluster) {
        return cluster.cpuSeconds() - secondsOf(" Compiler", cluster);
    }

    /** That of the nodes' event loops alone, or 0 if the system does not tell. */
    static double loopSeconds(LocalCluster cluster) {
        return secondsOf("(shard-", cluster);
    }

    private static double secondsOf(String inName, LocalCluster cluster) {
        return cluster.processes().stream()
                .mapToDouble(process -> secondsOf(inName, process))
                .sum();
    }

    private static double secondsOf(String inName, LocalProcess process) {
        Path threads = Path.of("/proc", Long.toString(process.pid().orElseThrow()), "task");
        if (!Files.isDirectory(threads)) {
            return 0;
        }
        try (Stream<Path> all = Files.list(threads)) {
            return all.mapToLong(thread -> ticksIfNamed(inName, thread)).sum() / TICKS_A_SECOND;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static long ticksIfNamed(String inName, Path thread) {
        try {
            String stat = Files.readString(thread.resolve("stat"));
            String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
            return stat.contains(inName)
                    ? Long.parseLong(fields[USER_TICKS]) + Long.parseLong(fields[USER_TICKS + 1])
                    : 0;
        } catch (IOException ended) {
            return 0;
        }
    }
}
