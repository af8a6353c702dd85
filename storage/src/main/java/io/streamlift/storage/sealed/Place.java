package io.streamlift.storage.sealed;

import static java.util.Objects.requireNonNull;

import io.streamlift.storage.Chunk;
import io.streamlift.storage.table.Entry;
import io.streamlift.storage.table.Kind;
import io.streamlift.storage.table.RunWriter;
import io.streamlift.storage.table.SortedRun;

/** Where a chunk is. */
sealed interface Place {
    long first();

    long end();

    int sizeBytes();

    /** In a buffer. */
    sealed interface Buffered extends Place {
        Chunk chunk();

        void writeTo(RunWriter out, byte[] name);
    }

    /** As it was sealed. */
    record Whole(Chunk chunk) implements Buffered {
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

        @Override
        public void writeTo(RunWriter out, byte[] name) {
            out.add(name, Kind.CHUNK, false, end(), chunk.events().count(), ChunkFormat.parts(chunk));
        }
    }

    /** Already in the form in which it will be stored. */
    record Copied(long first, long end, byte[] bytes, int at, int sizeBytes) implements Buffered {
        @Override
        public Chunk chunk() {
            return requireNonNull(ChunkFormat.parse(first, end, bytes, at, sizeBytes));
        }

        @Override
        public void writeTo(RunWriter out, byte[] name) {
            out.add(name, Kind.CHUNK, false, end, (int) (end - first), bytes, at, sizeBytes);
        }
    }

    /** The part of another that a truncation has left. */
    record Truncated(long first, Buffered whole) implements Buffered {
        @Override
        public long end() {
            return whole.end();
        }

        @Override
        public int sizeBytes() {
            return whole.sizeBytes();
        }

        @Override
        public Chunk chunk() {
            return whole.chunk().from(first);
        }

        @Override
        public void writeTo(RunWriter out, byte[] name) {
            new Whole(chunk()).writeTo(out, name);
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
