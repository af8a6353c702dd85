package io.streamlift.node.log;

import static io.streamlift.node.log.Logs.accept;
import static io.streamlift.node.log.Logs.authors;
import static io.streamlift.node.log.Logs.lead;
import static io.streamlift.node.log.Logs.term;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.storage.Chunk;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class StreamLogTest {
    private final StreamLog leader = new StreamLog();
    private final StreamLog follower = new StreamLog();

    @Test
    void aFollowerCutsOnlyWhatConflicts() {
        lead(follower, 1, 5, 10);
        lead(leader, 1, 3, 10);
        lead(leader, 2, 1, 10);

        accept(follower, leader.pieceAfter(Point.START, 1000));

        assertThat(authors(follower)).containsExactly(1L, 1L, 1L, 2L);
        assertThat(follower.last()).isEqualTo(leader.last());
    }

    @Test
    void aLateMessageDoesNotShortenTheLog() {
        lead(leader, 1, 2, 10);
        LogSlice early = leader.pieceAfter(Point.START, 1000);
        lead(leader, 1, 2, 10);
        accept(follower, leader.pieceAfter(Point.START, 1000));

        accept(follower, early);

        assertThat(follower.last().position()).isEqualTo(4);
    }

    @Test
    void theCommitPointIsTakenOnlyAsFarAsTheLogsMatch() {
        lead(follower, 1, 5, 10);
        lead(leader, 1, 2, 10);
        Point shared = leader.last();
        lead(leader, 2, 3, 10);
        leader.commit(leader.last());

        accept(follower, new LogSlice(shared, List.of(), leader.committed()));

        assertThat(follower.committed()).isEqualTo(shared);
    }

    @Test
    void committedEntriesAreNeverCut() {
        lead(follower, 1, 2, 10);
        follower.commit(follower.last());

        assertThatThrownBy(() -> follower.write(new LogSlice(Point.START, List.of(Run.mark(term(2), 0)), Point.START)))
                .hasMessageContaining("never cut");
    }

    @Test
    void aSmallHistoryStaysInTheStateAndALargeOneIsChunked() {
        lead(leader, 1, 2, 100);
        leader.commit(leader.last());
        assertThat(leader.takeChunks()).isEmpty();

        lead(leader, 2, 100, 1000);
        leader.commit(leader.last());
        lead(leader, 2, 1, 10);
        List<Chunk> chunks = leader.takeChunks();

        assertThat(chunks).allMatch(chunk -> chunk.events().sizeBytes() <= Run.MERGED_BYTES);
        assertThat(chunks.stream().mapToInt(chunk -> chunk.events().count()).sum())
                .isEqualTo(102);
        leader.release(leader.sealed());
        assertThat(leader.memoryStart()).isEqualTo(102);
    }

    @Test
    void noPieceEndsInsideAnAppendThatIsNotCommitted() {
        lead(leader, 1, 50, 1000);
        leader.commit(leader.last());
        lead(leader, 1, 50, 1000);
        lead(leader, 1, 50, 1000);

        for (Point sent = Point.START; leader.last().isAfter(sent); ) {
            sent = leader.pieceAfter(sent, 1).end();
            assertThat(sent.position() <= 50 || sent.position() % 50 == 0)
                    .as("a piece ends at %s", sent)
                    .isTrue();
        }
    }

    @Test
    void aMarkThatWasSealedAwayIsStillSent() {
        lead(leader, 1, 10, 200);
        leader.commit(leader.last());
        accept(follower, leader.pieceAfter(Point.START, 10_000));
        lead(leader, 2, 0, 0);
        leader.commit(leader.last());
        leader.takeChunks();
        leader.release(leader.sealed());

        accept(follower, leader.pieceAfter(follower.last(), 1000));

        assertThat(follower.last()).isEqualTo(leader.last());
    }

    @Test
    void aFollowerOnAnyBranchEndsUpWithTheLeadersLog() {
        for (int seed = 0; seed < 2000; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            StreamLog source = new StreamLog();
            StreamLog branch = new StreamLog();
            int term = 1;
            for (int steps = random.nextInt(4); steps > 0; steps--, term++) {
                int count = random.nextInt(3);
                lead(source, term, count, 1);
                lead(branch, term, count + (steps == 1 ? random.nextInt(3) : 0), 1);
            }
            branch.commit(random.nextBoolean() ? source.last() : Point.START);
            if (random.nextBoolean()) {
                lead(branch, term + 2 * random.nextInt(2), random.nextInt(3), 1);
            }
            lead(source, term + 1, random.nextInt(3), 1);
            lead(source, term + 3, random.nextInt(3), 1);
            if (random.nextBoolean()) {
                source.commit(source.last());
                source.takeChunks();
            }

            Point sent = source.commonPoint(branch.last(), branch.committed());
            while (source.last().isAfter(sent)) {
                LogSlice slice = source.pieceAfter(sent, 1);
                assertThat(branch.holds(slice.after())).as("seed %d", seed).isTrue();
                accept(branch, slice);
                sent = slice.end();
            }

            assertThat(authors(branch)).as("seed %d", seed).isEqualTo(authors(source));
            assertThat(branch.last()).isEqualTo(source.last());
        }
    }
}
