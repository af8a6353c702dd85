package io.streamlift.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.stream.GoneIds;
import io.streamlift.sim.known.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** What a record does not take from a later generation that is restored onto its stream. Tails and retries are judged by the record. */
@ExtendWith(ExpectedToFail.class)
class RestoreIssues {
    private static final ForcedRecovery UP_TO_FIVE =
            ForcedRecovery.NONE.thenRestored(9, 5, GoneIds.ANY.seenAt(1_000)).restoredInPlace();

    @Test
    void theCutMovesToTheLaterEndOnceTheFirstResetIsConfirmed() {
        ForcedRecovery confirmed =
                ForcedRecovery.NONE.thenRestored(9, 2, GoneIds.NONE).withCuts(2, ForcedRecovery.NO_CUT);

        assertThat(confirmed.taking(UP_TO_FIVE).cut()).isEqualTo(5);
    }

    @Test
    void aStreamThatWasRecoveredByForceLearnsTheIdsThatHaveGone() {
        assertThat(new ForcedRecovery(9, 7).taking(UP_TO_FIVE).goneIds().isEmpty())
                .isFalse();
    }
}
