package io.streamlift.protocol.rebuild;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StreamRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SkippedEpochsTest {
    private static final Retention TRUNCATED = Retention.EVERYTHING.from(7);

    /** A restored stream begins in a high epoch. */
    @ParameterizedTest
    @ValueSource(ints = {1, 999_999, 3_000_000})
    void onlyARecordThatIsLaterThanTheRebuildsCountsAfterAnyNumberOfRebuilds(int epoch) {
        StreamRecord older = new StreamRecord(epoch, NodeList.of(3), NodeList.EMPTY);
        StreamRecord known = older.retaining(new Retention(0, Retention.UNLIMITED, 3, false));
        StreamRecord later = known.retaining(TRUNCATED);
        StreamRecord once = SkippedEpochs.skip(known);

        for (StreamRecord lost : new StreamRecord[] {once, SkippedEpochs.skip(once)}) {
            StreamRecord merged = SkippedEpochs.merge(lost, later);

            assertThat(merged.retention()).isEqualTo(TRUNCATED);
            assertThat(merged.epoch()).isEqualTo(lost.epoch() + 1);
            assertThat(SkippedEpochs.merge(merged, later)).isEqualTo(merged);
            assertThat(SkippedEpochs.merge(merged, known)).isEqualTo(merged);
            assertThat(SkippedEpochs.merge(lost, older)).isEqualTo(lost);
        }
    }

    @Test
    void aStreamThatWasLostOnlyLaterOrHasBeenRecoveredKeepsItsRecord() {
        StreamRecord known = new StreamRecord(1, NodeList.of(3), NodeList.EMPTY);
        StreamRecord found = known.retaining(TRUNCATED).retaining(TRUNCATED).retaining(TRUNCATED);
        int epoch = SkippedEpochs.skip(known).epoch() + 1;
        StreamRecord recovered = new StreamRecord(
                epoch, NodeList.of(1), NodeList.EMPTY, Retention.EVERYTHING, new ForcedRecovery(epoch, 5));

        assertThat(SkippedEpochs.merge(known, found)).isEqualTo(known);
        assertThat(SkippedEpochs.merge(recovered, found)).isEqualTo(recovered);
    }
}
