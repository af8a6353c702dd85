package io.streamlift.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.sim.known.ExpectedToFail;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** The first release's client takes a change in a recovery's bytes for a new recovery, and ends a tail that has no event to compare. */
@ExtendWith(ExpectedToFail.class)
class OldClientIssues {
    private static final String HOLD_UNTIL_100 = "000064";
    private static final String EPOCH_2_FROM_SOURCE_7 = "020000000000000007";

    @Test
    void aRecoveryWithAHoldOnRetriesKeepsItsBytesThroughTheUpgrade() {
        byte[] stored = HexFormat.of().parseHex(HOLD_UNTIL_100 + EPOCH_2_FROM_SOURCE_7);
        WireWriter shown = new WireWriter();

        ForcedRecovery.read(new WireReader(stored)).write(shown);

        assertThat(shown.toByteArray()).isEqualTo(stored);
    }
}
