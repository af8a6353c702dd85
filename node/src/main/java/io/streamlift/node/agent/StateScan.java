package io.streamlift.node.agent;

import io.streamlift.node.loop.Recurring.Attempt;
import io.streamlift.node.loop.Recurring.Step;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.SealedState;
import io.streamlift.storage.ShardStorage;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Goes through a node's sealed states as part of a pass, with a step for each page.
 *
 * @param visitor sees to a page, and then runs the task. It may be shown a page twice
 * @param then the step that follows the last page
 */
record StateScan(
        Source source, int pageSize, long pauseMillis, BiConsumer<List<SealedState>, Runnable> visitor, Step then)
        implements Step {
    /** One of storage's listings. */
    interface Source {
        void scan(@Nullable StreamName after, int limit, Consumer<List<SealedState>> scanned);
    }

    /** Of all states, as quickly as appends can bear. */
    static StateScan of(ShardStorage storage, BiConsumer<List<SealedState>, Runnable> visitor, Step then) {
        return new StateScan(storage::scanStates, 512, 20, visitor, then);
    }

    @Override
    public void run(Attempt attempt) {
        page(null, attempt);
    }

    private void page(@Nullable StreamName after, Attempt attempt) {
        source.scan(after, pageSize, states -> {
            StreamName resumeAfter = SealedState.resumeAfter(states, pageSize);
            visitor.accept(states, () -> {
                if (resumeAfter == null) {
                    attempt.next(0, then);
                } else {
                    attempt.next(pauseMillis, next -> page(resumeAfter, next));
                }
            });
        });
    }
}
