package io.streamlift.server.memory;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Also notices a JDK whose collector keeps its heap in another way. */
@EnabledOnOs(OS.LINUX)
class HeapPagerTest {
    @Test
    void theReserveFollowsAHeapThatGrowsAndShrinksAndNoObjectChanges() throws Exception {
        Process jvm = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-XX:+UseZGC",
                        "-Xms16m",
                        "-Xmx2g",
                        "-XX:ZUncommitDelay=1",
                        "-cp",
                        System.getProperty("java.class.path"),
                        GrowAndShrink.class.getName())
                .redirectErrorStream(true)
                .start();
        String output = outputOf(jvm);
        assertEquals(0, jvm.waitFor(), output);
    }

    private static String outputOf(Process process) throws IOException {
        return new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }

    static final class GrowAndShrink {
        private GrowAndShrink() {}

        public static void main(String[] args) throws Exception {
            HeapPager.start();
            // Each peak is lower, so a reserve that was left behind would stay.
            for (int peakMib : new int[] {300, 150}) {
                List<long[]> arrays = new ArrayList<>();
                for (int index = 0; index < peakMib; index++) {
                    arrays.add(new long[(1 << 20) / Long.BYTES]);
                    Arrays.fill(arrays.getLast(), index + 1L);
                    Thread.sleep(10);
                }
                awaitReserve(Long.MAX_VALUE);
                for (int index = 0; index < peakMib; index++) {
                    long written = index + 1L;
                    assertTrue(Arrays.stream(arrays.get(index)).allMatch(read -> read == written));
                }
                arrays.clear();
                System.gc();
                awaitReserve(80);
            }
        }

        private static void awaitReserve(long mostHeapMib) throws Exception {
            long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(90);
            while (true) {
                long heapMib = Runtime.getRuntime().totalMemory() >> 20;
                long reserveMib = fileMib() - heapMib;
                long wantedMib = 2L * HeapPager.reserveBeside((int) heapMib / 2);
                if (heapMib <= mostHeapMib && Math.abs(reserveMib - wantedMib) <= wantedMib / 4) {
                    return;
                }
                assertTrue(System.nanoTime() - deadline < 0, reserveMib + " MiB are in reserve, beside " + heapMib);
                Thread.sleep(100);
            }
        }

        /** By the kernel's count. */
        private static long fileMib() throws IOException {
            String descriptors = "/proc/" + ProcessHandle.current().pid() + "/fd";
            Process blocks = new ProcessBuilder(
                            "find", descriptors, "-lname", "*java_heap*", "-exec", "stat", "-Lc%b", "{}", ";", "-quit")
                    .start();
            return (Long.parseLong(outputOf(blocks).strip()) * 512) >> 20;
        }
    }
}
