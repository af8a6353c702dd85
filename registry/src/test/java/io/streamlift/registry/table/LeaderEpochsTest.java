package io.streamlift.registry.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.RegistryMark;
import io.streamlift.registry.command.Command;
import io.streamlift.registry.kv.MemoryStore;
import io.streamlift.registry.state.Registry;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class LeaderEpochsTest {
    private static final Command OF_FIRST_LEADER = Command.tick(new UUID(1, 1), 0);
    private static final Command OF_NEXT_LEADER = Command.tick(new UUID(2, 2), 0);

    @Test
    void aRegistryThatLacksOnlyItsLastCommandIsFoundToBeBehind() {
        Registry original = new Registry(new MemoryStore());
        original.apply(1, OF_FIRST_LEADER);
        original.apply(2, OF_FIRST_LEADER);
        RegistryMark oneAhead = original.history().latest();
        original.apply(3, OF_FIRST_LEADER);
        RegistryMark twoAhead = original.history().latest();

        Registry oldCopy = new Registry(new MemoryStore());
        oldCopy.apply(1, OF_FIRST_LEADER);
        // Position 2 goes to the entry with which Raft begins a term, and that is no command.
        oldCopy.apply(3, OF_NEXT_LEADER);
        assertThat(oldCopy.history().holds(twoAhead)).isFalse();
        assertThat(original.history().holds(oneAhead)).isTrue();
        assertThat(oldCopy.history().holds(oldCopy.history().latest())).isTrue();

        assertThat(oldCopy.history().holds(oneAhead))
                .withFailMessage("the old copy claims to hold a command that it lacks")
                .isFalse();
    }
}
