package io.streamlift.workload.run;

import io.streamlift.client.Credentials;
import io.streamlift.workload.format.Share;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The cluster that a run is aimed at. */
public sealed interface Site {
    /**
     * One that the runner starts, and stops afterwards.
     *
     * @param dir where to make it, or null for a temporary directory
     * @param keep whether to leave its data and logs
     * @param profiles where to put a flight recording of each process, or null to make none
     * @param secured whether it speaks TLS, and checks a token
     * @param javaFlags more flags for its servers
     */
    record Own(
            @Nullable Path dir,
            boolean keep,
            boolean dropCaches,
            @Nullable Path profiles,
            boolean secured,
            List<String> javaFlags)
            implements Site {
        public Own(@Nullable Path dir, boolean keep, boolean dropCaches, @Nullable Path profiles, boolean secured) {
            this(dir, keep, dropCaches, profiles, secured, List.of());
        }

        public Own(@Nullable Path dir, boolean keep, boolean dropCaches, @Nullable Path profiles) {
            this(dir, keep, dropCaches, profiles, false);
        }
    }

    /**
     * One that is running already.
     *
     * @param startAt when the first phase begins, or null for as soon as this runner is ready
     * @param preloaded whether an earlier command has loaded it
     */
    record Running(
            List<String> seeds, Share share, @Nullable Instant startAt, boolean preloaded, Credentials credentials)
            implements Site {
        public Running(List<String> seeds, Share share, @Nullable Instant startAt, boolean preloaded) {
            this(seeds, share, startAt, preloaded, Credentials.NONE);
        }
    }
}
