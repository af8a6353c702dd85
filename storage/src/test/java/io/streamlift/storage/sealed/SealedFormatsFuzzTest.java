package io.streamlift.storage.sealed;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.Chunk;
import io.streamlift.storage.DamagedException;
import io.streamlift.storage.Samples;
import io.streamlift.storage.kv.Batch;
import io.streamlift.storage.memory.MemoryStore;
import io.streamlift.storage.sealed.HistoryFormat.ChunkIds;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SealedFormatsFuzzTest {
    private static final StreamName STREAM = StreamName.of("s");
    private static final Chunk CHUNK = Samples.chunk(STREAM, 5, 7, 3);
    private static final byte[] KEY = HistoryFormat.chunkKey(STREAM, CHUNK);

    /** Gives the bytes a valid checksum, so that they reach the parsers. */
    @FuzzTest(maxDuration = "20s")
    void anyValueDecodesOrIsRefused(byte[] bytes) {
        byte[] value = HistoryFormat.withCrc(KEY, Arrays.copyOf(bytes, Math.max(bytes.length, Integer.BYTES)));
        Chunk chunk = HistoryFormat.decodeChunk(STREAM, KEY, value);
        if (chunk != null) {
            assertThat(HistoryFormat.encodeChunk(KEY, chunk)).isEqualTo(value);
        }
        ChunkIds ids = HistoryFormat.decodeIds(KEY, 7, value);
        if (ids != null) {
            assertThat(ids.firstPosition()).isBetween(0L, 6L);
            assertThat(HistoryFormat.encodeIds(KEY, ids)).isEqualTo(value);
        }
    }

    @FuzzTest(maxDuration = "20s")
    void anyProgressOrNameDecodesOrIsDamage(byte[] bytes) {
        MemoryStore store = new MemoryStore();
        Batch batch = new Batch();
        batch.put(Families.PROGRESS, new byte[] {'p'}, bytes);
        batch.put(Families.STATES, bytes, bytes);
        store.write(batch);
        try {
            assertThat(Progress.load(store).replayFrom()).isNotNegative();
        } catch (DamagedException e) {
            assertThat(e).hasMessageContaining("malformed");
        }
        try {
            assertThat(new States(store).scan(null, 1).getFirst().stream().utf8())
                    .isEqualTo(bytes);
        } catch (DamagedException e) {
            assertThat(e).hasMessageContaining("bad key");
        }
    }

    @Test
    void aChangedKeyOrValueIsNeverBelieved() {
        Random random = new Random(1);
        byte[] chunk = HistoryFormat.encodeChunk(KEY, CHUNK);
        byte[] ids = HistoryFormat.encodeIds(KEY, ChunkIds.of(CHUNK));
        for (int i = 0; i < 3000; i++) {
            byte[] key = random.nextBoolean() ? KEY : Samples.mutated(KEY, random);
            byte[] otherChunk = Samples.mutated(chunk, random);
            byte[] otherIds = Samples.mutated(ids, random);
            assertThat(HistoryFormat.decodeChunk(STREAM, key, otherChunk) != null)
                    .isEqualTo(Arrays.equals(key, KEY) && Arrays.equals(otherChunk, chunk));
            assertThat(HistoryFormat.decodeIds(key, 7, otherIds) != null)
                    .isEqualTo(Arrays.equals(key, KEY) && Arrays.equals(otherIds, ids));
            anyValueDecodesOrIsRefused(otherChunk);
            anyValueDecodesOrIsRefused(otherIds);
            anyProgressOrNameDecodesOrIsDamage(key);
        }
    }
}
