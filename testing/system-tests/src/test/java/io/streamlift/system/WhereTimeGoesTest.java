package io.streamlift.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WhereTimeGoesTest {
    @TempDir
    Path dir;

    @Test
    void aNodeThatRestartsKeepsTheMovesThatItHadMade() throws Exception {
        log("registry-1", 0, 0, 0, 0, 0);
        log("machine-1", 5_000, 5_300, 5_600, 0, 100);

        Process script = new ProcessBuilder(
                        "../../bin/where-time-goes", dir.toString(), "--start-at", "0", "--span", "wave:0:8")
                .redirectErrorStream(true)
                .start();
        String table = new String(script.getInputStream().readAllBytes(), UTF_8);

        assertThat(script.waitFor()).as(table).isZero();
        assertThat(table).contains("| moves; GB copied | 700; 0 |").doesNotContainPattern(" -\\d");
    }

    /** Writes what a machine logs, with one reading of its moves every two seconds. */
    private void log(String machine, long... moves) throws IOException {
        var counters = new StringBuilder();
        var metrics = new StringBuilder();
        for (int i = 0; i < moves.length; i++) {
            counters.append("at %1$d\ncpu %1$d 0 0 %1$d 0 0 0 0\n254 0 vda 1 0 0 0 0 0 0 0 0 0\n".formatted(2 * i));
            metrics.append("# at %d threads\n".formatted(2 * i));
            if (!machine.startsWith("registry")) {
                metrics.append("streamlift_appends_total 1\nstreamlift_moves_promoted_total %d\n".formatted(moves[i]));
            }
        }
        Files.writeString(dir.resolve(machine + ".machine"), counters);
        Files.writeString(dir.resolve(machine + ".metrics.txt"), metrics);
    }
}
