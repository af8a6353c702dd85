package io.streamlift.backup.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.GoneIds;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class SavedStreamTest {
    @Test
    void anEntryKeepsWhatWasTruncatedApartFromWhatHadExpired() {
        var record = new StreamRecord(3, NodeList.of(1), NodeList.EMPTY, new Retention(5, 0, 3, false, 2));
        SavedStream saved = SavedStream.of(StreamName.of("s"), 1, record).withEvents(7, List.of(), List.of());
        WireWriter out = new WireWriter();
        SavedStream.writeAll(List.of(saved), out);

        SavedStream read =
                SavedStream.readAll(new WireReader(out.toByteArray())).getFirst();

        assertThat(read.retention()).isEqualTo(new Retention(7, 0, 3, false, 2));
    }

    @Test
    void aStandbysStreamIsRestoredWithItsCutAtItsEnd() {
        ForcedRecovery standby = ForcedRecovery.NONE.thenRestored(1_000, ForcedRecovery.STANDBY_CUT, GoneIds.NONE);
        var record = new StreamRecord(1_000, NodeList.of(1), NodeList.EMPTY, Retention.EVERYTHING.from(7), standby);

        SavedStream saved = SavedStream.of(StreamName.of("s"), 1, record).asIfPromoted();

        assertThat(saved.recovery()).isEqualTo(ForcedRecovery.NONE.thenRestored(1_000, 7, GoneIds.NONE));
    }
}
