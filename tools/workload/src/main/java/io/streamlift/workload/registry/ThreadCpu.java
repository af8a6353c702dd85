package io.streamlift.workload.registry;

import io.streamlift.local.LocalProcess;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** The processor time of one thread of another process. */
final class ThreadCpu {
    private ThreadCpu() {}

    /** Zero if there is no such thread, or the system is not Linux. */
    static double seconds(LocalProcess process, String thread) {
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
