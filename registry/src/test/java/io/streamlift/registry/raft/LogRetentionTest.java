package io.streamlift.registry.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LogRetentionTest {
    private final LogRetention retention = new LogRetention();

    @Test
    void theLogIsKeptForAMemberThatIsBehindButNotFarBeyondTheSizeOfASnapshot() {
        assertThat(snapshotAt(10, false)).isEqualTo(10);

        assertThat(snapshotAt(20, true)).isNegative();
        assertThat(snapshotAt(30, true)).isNegative();
        assertThat(snapshotAt(40, true)).isNegative();
        assertThat(snapshotAt(50, true)).isEqualTo(20);
        assertThat(snapshotAt(60, true)).isEqualTo(30);

        assertThat(snapshotAt(70, false)).isEqualTo(70);
    }

    private long snapshotAt(long index, boolean isAnyMemberBehind) {
        retention.applied(100);
        return retention.purgeIndexAfter(index, 250, isAnyMemberBehind);
    }
}
