package io.streamlift.registry.raft;

import io.streamlift.registry.command.Pipeline;
import java.util.OptionalLong;

/**
 * Lets a leader add one command for every two that a straggling follower takes. Members apply commands equally fast, so behind a leader at
 * full work that follower would never catch up.
 */
final class CatchUpBudget {
    private static final int ENTRIES_FOR_A_COMMAND = 2;

    /** A follower acknowledges a batch at a time. */
    private static final int MOST_ENTRIES = 2 * ENTRIES_FOR_A_COMMAND * Pipeline.MOST_DEPTH;

    private OptionalLong lastIndex = OptionalLong.empty();
    private long entries;

    /** Takes the straggler's next index, if there is one. */
    boolean allowsCommand(OptionalLong stragglerIndex) {
        if (stragglerIndex.isPresent() && lastIndex.isPresent()) {
            entries = Math.clamp(entries + stragglerIndex.getAsLong() - lastIndex.getAsLong(), 0, MOST_ENTRIES);
        }
        lastIndex = stragglerIndex;
        return stragglerIndex.isEmpty() || entries >= ENTRIES_FOR_A_COMMAND;
    }

    void spend() {
        entries = Math.max(0, entries - ENTRIES_FOR_A_COMMAND);
    }
}
