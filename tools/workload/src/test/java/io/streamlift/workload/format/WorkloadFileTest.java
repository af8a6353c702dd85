package io.streamlift.workload.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.workload.Examples;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WorkloadFileTest {
    @Test
    void aSyntaxErrorHasItsLineAndAByteOrderMarkIsNone(@TempDir Path dir) throws IOException {
        Path file = Files.writeString(dir.resolve("w.json"), "\uFEFF{\n  \"seed\": 7,\n}\n");

        assertThatThrownBy(() -> WorkloadFile.read(file)).hasMessageContaining("not JSON at line 3, column 1");
        assertThatThrownBy(() -> WorkloadFile.parse("{\n\"seed\": [7"))
                .hasMessageContaining("at line 2")
                .hasMessageNotContaining("Source");
    }

    @ParameterizedTest
    @ValueSource(strings = {"hearthline", "hearthline-brief", "hearthline-faults", "saturate", "short-streams"})
    void theProjectsFilesParse(String name) {
        assertThat(Examples.file(name).name()).isEqualTo(name);
    }

    @Test
    void laterPhasesInheritAllButTheReconnect() {
        List<Phase> phases = Examples.quietThen("""
                {"name": "storm", "seconds": 1, "append_rate": 5, "reconnect_share": 0.5, "hot": [{"stream": 0.5}]}
                """, """
                {"name": "calm", "seconds": 2, "racers": 6}
                """).phases();
        Phase calm = phases.get(2);
        assertThat(phases.get(1).reconnectShare()).isEqualTo(0.5);
        assertThat(calm.reconnectShare()).isZero();
        assertThat(calm.appendRate()).isEqualTo(5);
        assertThat(calm.racersOf(calm.hot().getFirst())).isEqualTo(6);
    }

    @Test
    void aKillWithoutSecondsIsForGood() {
        String faults = "\"faults\": [{\"at\": 1, \"do\": \"kill\", \"target\": \"added\", \"count\": 2}]";
        assertThat(WorkloadFile.parse(Examples.QUIET.replace("\"faults\": []", faults))
                        .faults())
                .containsExactly(new Fault(1, Fault.Kind.KILL, Target.ADDED, Fault.FOR_GOOD, 2, 0));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "seed": 7           | "seed": 7, "sede": 7       | sede is not a known key
            "seed": 7           | "seed": 7.5                | seed must be an integer
            "seed": 7           | "seed": 7, "seed": 8       | not JSON
            "zipf": 0,          | ''                         | phases[0].zipf is missing
            "active_share": 1   | "active_share": 2          | phases[0].active_share must be from 0 to 1
            "hot": []           | "hot": [{"stream": 1}]     | phases[0].hot[0].stream must be a place
            "hot": []           | "hot": [{"stream": 0, "zipf": 1}] | hot[0].zipf is not a known key
            {i}/log             | {i}/{i}                    | stream_name must hold {i} once
            [0, 16]             | [0, 15]                    | event_bytes must be at least 16
            [1, 100]            | [0.9, 100]                 | event_bytes is not a distribution
            [1, 100]            | [0.5, 99], [1, 98]         | values must never fall
            "faults": []        | "faults": [{"at": 1, "do": "wipe", "target": "random"}] | faults[0].seconds is missing
            "actions": []       | "actions": [{"at": 1, "do": "drain", "target": "original_owner"}] | must be one of
            "actions": []       | "actions": [{"at": 2, "do": "add_nodes", "count": 1}, {"at": 1, "do": "add_nodes", "count": 1}] | sorted
            """)
    void aMistakeIsNamed(String right, String wrong, String complaint) {
        assertThatThrownBy(() -> WorkloadFile.parse(Examples.QUIET.replace(right, wrong)))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(complaint);
    }
}
