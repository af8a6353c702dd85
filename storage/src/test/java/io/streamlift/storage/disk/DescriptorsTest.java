package io.streamlift.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class DescriptorsTest {
    @TempDir
    Path directory;

    @Test
    void storageWaitsUntilItsProcessHasADescriptorAgain() throws Exception {
        Process process = new ProcessBuilder(
                        "sh",
                        "-c",
                        "ulimit -n 256 && exec \"$@\"",
                        "sh",
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Starved.class.getName(),
                        directory.toString())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(process.waitFor()).as(output).isZero();
        assertThat(directory.resolve("written")).hasBinaryContent(new byte[] {2});
    }

    /** Takes every descriptor of its process, and gives them back once storage has either failed or begun to wait. */
    static final class Starved {
        private Starved() {}

        static void main(String[] arguments) throws Exception {
            DiskFolder folder = new DiskFolder(Path.of(arguments[0]), true);
            // Loading a class from a directory takes a descriptor too.
            folder.replace("written", new byte[] {1});
            List<Runnable> steps = List.of(
                    folder::list, () -> folder.replace("written", new byte[] {2}), () -> folder.delete("other"));
            for (Runnable step : steps) {
                FutureTask<?> task = new FutureTask<>(step, null);
                Thread thread = new Thread(task);
                List<FileChannel> taken = takeAll();
                thread.start();
                while (thread.isAlive() && thread.getState() != Thread.State.TIMED_WAITING) {
                    Thread.sleep(1);
                }
                for (FileChannel channel : taken) {
                    channel.close();
                }
                task.get();
            }
        }

        private static List<FileChannel> takeAll() throws IOException {
            List<FileChannel> taken = new ArrayList<>();
            try {
                while (true) {
                    taken.add(FileChannel.open(Path.of("/dev/null")));
                }
            } catch (FileSystemException noneLeft) {
                return taken;
            }
        }
    }
}
