package io.streamlift.workload.registry;

import io.streamlift.local.LocalProcess;
import io.streamlift.registry.raft.ReplicatedRegistry;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** What a member of the registry has used. The bytes went to its files or its sockets. The last two are zero if the system is not Linux. */
record MemberUsage(LocalProcess member, double cpuSeconds, double applySeconds, double writtenBytes) {
    private static final String WRITTEN = "wchar:";

    /** Since its start. */
    static MemberUsage of(LocalProcess member) {
        return new MemberUsage(
                member, member.cpuSeconds(), threadSeconds(member, ReplicatedRegistry.APPLY_THREAD), writtenBy(member));
    }

    /** What it has used since this was measured. */
    MemberUsage since() {
        MemberUsage now = of(member);
        return new MemberUsage(
                member, now.cpuSeconds - cpuSeconds, now.applySeconds - applySeconds, now.writtenBytes - writtenBytes);
    }

    private static double writtenBy(LocalProcess process) {
        try {
            return Files.readAllLines(
                            Path.of("/proc", Long.toString(process.pid().orElseThrow()), "io"))
                    .stream()
                    .filter(line -> line.startsWith(WRITTEN))
                    .mapToDouble(line -> Double.parseDouble(line.substring(WRITTEN.length())))
                    .sum();
        } catch (IOException noProc) {
            return 0;
        }
    }

    private static double threadSeconds(LocalProcess process, String thread) {
        Path tasks = Path.of("/proc", Long.toString(process.pid().orElseThrow()), "task");
        try (DirectoryStream<Path> all = Files.newDirectoryStream(tasks)) {
            for (Path task : all) {
                if (isNamed(task, thread)) {
                    return Long.parseLong(
                                    Files.readString(task.resolve("schedstat")).split(" ", 2)[0])
                            / 1e9;
                }
            }
            return 0;
        } catch (IOException noProc) {
            return 0;
        }
    }

    private static boolean isNamed(Path task, String thread) throws IOException {
        try {
            return Files.readString(task.resolve("comm")).strip().equals(thread);
        } catch (NoSuchFileException ended) {
            return false;
        }
    }
}
