package io.streamlift.storage.sealed;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.stream.StreamName;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class NameIndexTest {
    /** This takes under a second, and many minutes if each name is compared with all before it. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void namesWithOneHashCodeCostNoMoreThanOthers() {
        assertThat(withTheSameHashCode(1)).hasSameHashCodeAs(withTheSameHashCode(2));
        NameIndex index = new NameIndex(0);
        for (int i = 0; i < 1 << 18; i++) {
            assertThat(index.add(withTheSameHashCode(i), 0)).isEqualTo(i);
        }
    }

    /** A CRC is linear, so either of these two blocks can stand anywhere in a name without changing the name's. */
    private static StreamName withTheSameHashCode(int number) {
        StringBuilder name = new StringBuilder();
        for (int bit = 0; bit < 18; bit++) {
            name.append((number >> bit & 1) == 0 ? "vrsvxkqp" : "edknxurb");
        }
        return StreamName.of(name.toString());
    }
}
