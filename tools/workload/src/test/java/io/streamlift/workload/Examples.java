package io.streamlift.workload;

import io.streamlift.workload.format.Workload;
import io.streamlift.workload.format.WorkloadFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/** Workloads for tests. */
public final class Examples {
    /** 100 streams of 3 events, and one phase in which nothing happens. */
    public static final String QUIET = """
            {"name": "quiet", "seed": 7, "nodes": 3, "factor": 1, "streams": 100, "stream_name": "q/{i}/log",
             "history": 3, "giants": [], "event_bytes": [[0, 16], [1, 100]],
             "phases": [{"name": "first", "seconds": 20, "append_rate": 0, "zipf": 0, "active_share": 1,
               "rank_shift": 0, "conditional_share": 0, "racers": 2, "create_share": 0, "read_rate": 0,
               "read_pages": 1, "cold_read_share": 0, "subscriptions": 0, "hot": []}],
             "actions": [], "faults": []}
            """;

    private Examples() {}

    /** The quiet workload with more phases, given as JSON objects. */
    public static Workload quietThen(String... phases) {
        return WorkloadFile.parse(QUIET.replace("\"hot\": []}", "\"hot\": []}, " + String.join(", ", phases)));
    }

    public static Workload file(String name) {
        try {
            return WorkloadFile.read(Path.of("../../workloads/" + name + ".json"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
