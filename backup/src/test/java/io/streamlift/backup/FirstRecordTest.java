package io.streamlift.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.backup.StreamRestore.Origin;
import io.streamlift.backup.format.SavedStream;
import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StreamMode;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.GoneIds;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FirstRecordTest {
    @ParameterizedTest
    @EnumSource
    void aStreamWhoseEventsHaveAllExpiredTakesNoAppendUntilItHasItsStandIn(Origin origin) {
        StreamRecord record = new StreamRecord(1, NodeList.of(1), NodeList.EMPTY)
                .retaining(new Retention(0, 1_000, Retention.UNLIMITED, false));
        SavedStream saved = SavedStream.of(StreamName.of("s"), 1, record).withEvents(3, List.of(), List.of());

        ForcedRecovery recovery = new FirstRecord(saved, 3, origin).recovery(GoneIds.NONE, 1_000);

        assertThat(recovery.modeAt(StreamRestore.retentionFor(saved, ClusterVersion.CURRENT)
                        .firstPosition()))
                .isEqualTo(new StreamMode.Restoring(3));
        assertThat(recovery.isUnfinishedAt(3)).isFalse();
    }
}
