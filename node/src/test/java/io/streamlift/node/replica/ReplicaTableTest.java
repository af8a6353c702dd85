package io.streamlift.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.node.log.ReplicaState;
import io.streamlift.protocol.stream.StreamName;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ReplicaTableTest {
    @Test
    void itAgreesWithAMapWhileItGrowsAndShrinks() {
        SplittableRandom random = new SplittableRandom(1);
        ReplicaTable table = new ReplicaTable();
        Map<StreamName, Replica> expected = new HashMap<>();
        for (int step = 0; step < 400_000; step++) {
            StreamName stream = StreamName.of("s/" + random.nextInt(5_000));
            Replica held = expected.get(stream);
            assertThat(table.get(stream)).isSameAs(held);
            boolean growing = step / 50_000 % 2 == 0;
            if (held == null && growing) {
                Replica replica = new Replica(ReplicaState.of(stream, null));
                expected.put(stream, replica);
                table.add(replica);
            } else if (held != null && (!growing || random.nextInt(4) == 0)) {
                expected.remove(stream);
                table.remove(held);
            }
            assertThat(table.size()).isEqualTo(expected.size());
        }
    }

    /** This takes under a second, and many minutes if each name is compared with all before it. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void namesWithOneHashCodeCostNoMoreThanOthers() {
        assertThat(withTheSameHashCode(1)).hasSameHashCodeAs(withTheSameHashCode(2));
        ReplicaTable table = new ReplicaTable();
        for (int i = 0; i < 1 << 18; i++) {
            StreamName stream = withTheSameHashCode(i);
            assertThat(table.get(stream)).isNull();
            table.add(new Replica(ReplicaState.of(stream, null)));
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
