package io.streamlift.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.faults.nemesis.Episode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 7})
    void thePartsTogetherPlayTheWholeDeck(int parts) {
        assertThat(Part.all(parts).stream().flatMap(part -> part.shareOf(Episode.fullDeck(), parts).stream()))
                .containsExactlyInAnyOrderElementsOf(Episode.fullDeck());
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void eachOfFourPartsLosesFiveOrSixDisksAndInEveryWay(long seed) {
        for (Part part : Part.all(4)) {
            List<Episode> share = part.shareOf(Episode.fullDeck(), seed);

            assertThat(share).filteredOn(Episode::mayLoseStreams).hasSizeBetween(5, 6);
            assertThat(share)
                    .contains(Episode.EMPTY_DISK, Episode.OLD_DISK, Episode.SLIGHTLY_OLD_DISK, Episode.FLIPPED_BITS);
        }
    }

    @Test
    void eachPartHasItsOwnSeedAndCores() {
        List<Integer> cores = IntStream.range(2, 32).boxed().toList();

        assertThat(Part.all(4).stream().map(part -> part.seedFrom(7))).doesNotHaveDuplicates();
        assertThat(Part.all(4).stream().flatMap(part -> part.coresOf(cores).stream()))
                .isEqualTo(cores);
    }

    @Test
    void aWholeRunKeepsItsSeedAndItsDeck() {
        assertThat(Part.WHOLE.seedFrom(7)).isEqualTo(7);
        assertThat(Part.WHOLE.shareOf(Episode.fullDeck(), 7)).isEqualTo(Episode.fullDeck());
    }
}
