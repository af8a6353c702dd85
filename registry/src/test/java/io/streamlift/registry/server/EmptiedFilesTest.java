package io.streamlift.registry.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Members start on the files that a full disk has emptied, as it did in 0.4.0 and as it still does to Ratis's list of voters. */
class EmptiedFilesTest {
    @TempDir
    Path root;

    @Test
    void aMajorityThatHasLostItsVotesServesAgain() throws IOException {
        servesAgainWithout("raft-meta");
    }

    @Test
    void aMajorityThatHasLostItsIdentitiesServesAgain() throws IOException {
        servesAgainWithout("member.properties");
    }

    @Test
    void membersThatHaveLostTheirVotersHaveThemBackBeforeThereIsALeader() throws IOException {
        try (Members members = new Members(root, "a", "b", "c")) {
            members.create("s", 20);
            members.await("a to have applied that", () -> members.committedPosition("a") > 20);
            members.stop("a", "b", "c");
            empty("a", "raft-meta.conf");

            members.start("a");

            assertThat(members.standing("a").settledVoters()).hasSize(3);
        }
    }

    private void servesAgainWithout(String file) throws IOException {
        try (Members members = new Members(root, "a", "b", "c")) {
            members.create("s", 60);
            for (String name : List.of("a", "b")) {
                members.await(name + " to have applied that", () -> members.committedPosition(name) > 60);
            }
            members.stop("a", "b", "c");
            empty("a", file);
            empty("b", file);

            members.start("a", "b", "c");

            members.awaitAllVoting();
            members.assertExist("s", 60);
            members.create("t", 1);
            assertThat(members.failures).isEmpty();
        }
    }

    private void empty(String member, String name) throws IOException {
        try (Stream<Path> files = Files.walk(root.resolve(member))) {
            Files.write(files.filter(file -> file.endsWith(name)).findAny().orElseThrow(), new byte[0]);
        }
    }
}
