package io.streamlift.node.host;

import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import java.util.function.Consumer;

/** Where a node keeps, for its operator, the events that a stream has gone on without. Only the operator deletes them. Any thread may call. */
public interface SavedCopies {
    /** For a node with no disk. Every write fails, so it keeps its copies. */
    SavedCopies NOWHERE = new SavedCopies() {
        @Override
        public void write(Part part, Consumer<Boolean> done) {
            done.accept(false);
        }

        @Override
        public String describe(Name name) {
            return "no file";
        }

        @Override
        public int count() {
            return 0;
        }
    };

    /** Names the file of one copy. The epoch is the first in which the stream did without it. */
    record Name(StreamName stream, int epoch) {}

    /** Some of a copy's events. The first part begins the file afresh, and the last makes it durable and gives it its name. */
    record Part(Name name, long firstPosition, EventBlock events, boolean isFirst, boolean isLast) {}

    /** Says, later and on any thread, whether the part was written. */
    void write(Part part, Consumer<Boolean> done);

    /** The file as the operator finds it. */
    String describe(Name name);

    /** How many files there are, as of some seconds ago. */
    int count();

    /** The same, with those that were begun and not finished. They hold events too. */
    default int countWithDrafts() {
        return count();
    }
}
