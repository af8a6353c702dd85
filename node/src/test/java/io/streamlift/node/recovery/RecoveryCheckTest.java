package io.streamlift.node.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.node.log.Ballot;
import io.streamlift.node.log.Lineage;
import io.streamlift.node.log.Point;
import io.streamlift.protocol.registry.AdminRequest.Recover;
import io.streamlift.protocol.stream.StreamName;
import org.junit.jupiter.api.Test;

class RecoveryCheckTest {
    @Test
    void onlyAWholeCopyIsCertainBeyondItsCommitPoint() {
        Ballot ballot = new Ballot(1, false, 1, 1, 1);
        var end = Lineage.describe(new Point(ballot, 3), new Point(ballot, 2));
        Recover recovery = new Recover(StreamName.of("s"), 1, "n2", 7, 0, 2, 1, end, false);

        assertThat(RecoveryCheck.complete(recovery, 0).committedEnd()).isEqualTo(2);
        assertThat(RecoveryCheck.complete(recovery.asWhole(), 0).committedEnd()).isEqualTo(3);
    }
}
