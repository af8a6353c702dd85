package io.streamlift.registry.raft;

import io.streamlift.registry.wire.Peer;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;

/**
 * What one run of Ratis starts from.
 *
 * @param id under an id that its log does not name, it holds no election and only listens
 * @param founders the members to assume if the log names none
 * @param slowness what to multiply the election timeouts by
 * @param isAdmitted whether the member takes part. Until it does, sound files stay as an earlier release left them
 */
public record RaftSetup(
        Path directory,
        UUID group,
        String id,
        List<Peer> founders,
        VoteWatermark floor,
        long snapshotEntries,
        int slowness,
        boolean isAdmitted) {
    /** Where Ratis keeps its log and snapshots. */
    static Path logDirectory(Path directory) {
        return directory.resolve("raft");
    }

    /** Where Ratis keeps one group's log segments, vote and voters. */
    static Path currentDirectory(Path directory, UUID group) {
        return logDirectory(directory).resolve(group.toString()).resolve("current");
    }
}
