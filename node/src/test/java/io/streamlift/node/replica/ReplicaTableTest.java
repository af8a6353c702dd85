package io.streamlift.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.node.log.ReplicaState;
import io.streamlift.protocol.stream.StreamName;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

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
}
