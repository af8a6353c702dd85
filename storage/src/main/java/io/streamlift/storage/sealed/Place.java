package io.streamlift.storage.sealed;

import io.streamlift.storage.Chunk;
import io.streamlift.storage.table.Entry;
import io.streamlift.storage.table.SortedRun;

/** Where a chunk is. */
sealed interface Place {
    long first();

    long end();

    int sizeBytes();

    record Buffered(Chunk chunk) implements Place {
        @Override
        public long first() {
            return chunk.firstPosition();
        }

        @Override
        public long end() {
            return chunk.endPosition();
        }

        @Override
        public int sizeBytes() {
            return chunk.events().sizeBytes();
        }
    }

    record Stored(SortedRun run, Entry entry) implements Place {
        @Override
        public long first() {
            return entry.first();
        }

        @Override
        public long end() {
            return entry.end();
        }

        @Override
        public int sizeBytes() {
            return entry.length();
        }
    }
}
