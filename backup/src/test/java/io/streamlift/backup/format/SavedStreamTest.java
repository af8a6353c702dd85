package io.streamlift.backup.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.GoneIds;
import io.streamlift.protocol.stream.StreamName;
import org.junit.jupiter.api.Test;

class SavedStreamTest {
    @Test
    void aStandbysStreamIsRestoredWithItsCutAtItsEnd() {
        ForcedRecovery standby = ForcedRecovery.NONE.thenRestored(1_000, ForcedRecovery.STANDBY_CUT, GoneIds.NONE);
        var record = new StreamRecord(1_000, NodeList.of(1), NodeList.EMPTY, Retention.EVERYTHING.from(7), standby);

        SavedStream saved = SavedStream.of(StreamName.of("s"), 1, record).asIfPromoted();

        assertThat(saved.recovery()).isEqualTo(ForcedRecovery.NONE.thenRestored(1_000, 7, GoneIds.NONE));
    }
}
