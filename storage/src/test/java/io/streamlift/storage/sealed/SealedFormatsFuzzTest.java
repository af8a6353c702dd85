package io.streamlift.storage.sealed;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.Bytes;
import io.streamlift.storage.Chunk;
import io.streamlift.storage.DamagedException;
import io.streamlift.storage.Samples;
import io.streamlift.storage.SealedIds;
import io.streamlift.storage.file.Checksums;
import io.streamlift.storage.memory.MemoryFolder;
import io.streamlift.storage.table.StoreSizes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** The decoders of a chunk, of its ids and of the manifest meet bad bytes that have a good checksum. */
class SealedFormatsFuzzTest {
    private static final StreamName STREAM = StreamName.of("s");
    private static final int EVENTS = 2;
    private static final Chunk CHUNK = Samples.chunk(STREAM, 0, EVENTS, 3);
    private static final MemoryFolder STORE = smallStore();

    static List<byte[]> values() {
        ByteBuffer value = ByteBuffer.allocate(ChunkFormat.length(CHUNK));
        ChunkFormat.put(CHUNK, value);
        return List.of(value.array(), ChunkIds.encode(CHUNK));
    }

    static List<byte[]> manifests() {
        return List.of(new ManifestFiles(STORE).load());
    }

    /** The count comes from the index, which is no more to be trusted than the value. */
    @MethodSource("values")
    @FuzzTest
    void anyValueIsAChunkOrIdsOrDamage(byte[] value) {
        for (int count : new int[] {Integer.MIN_VALUE, -1, 0, 1, EVENTS, 3, Integer.MAX_VALUE}) {
            Chunk chunk = ChunkFormat.parse(7, 7L + count, value, 0, value.length);
            if (chunk != null) {
                ByteBuffer again = ByteBuffer.allocate(ChunkFormat.length(chunk));
                ChunkFormat.put(chunk, again);
                assertThat(again.array()).isEqualTo(value);
                assertThat(chunk.events().toEvents(7)).isNotEmpty().hasSize(count);
                assertThat(ChunkIds.parse(7, count, ChunkIds.encode(chunk)))
                        .usingRecursiveComparison()
                        .isEqualTo(ChunkIds.of(chunk));
            }
            SealedIds ids = ChunkIds.parse(7, count, value);
            if (ids != null) {
                assertThat(ids.halves()).isNotEmpty().hasSize(2 * count);
            }
        }
    }

    /** Its tables are real, so a manifest that lies about them is believed as far as their own checksums allow. */
    @MethodSource("manifests")
    @FuzzTest
    void anyManifestOpensTheStoreOrIsDamage(byte[] manifest) {
        MemoryFolder folder = STORE.copy();
        new ManifestFiles(folder).save(manifest);
        readAll(folder);
    }

    @FuzzTest
    void anyFileHoldsAManifestOrIsDamage(byte[] file) {
        byte[] summed = Arrays.copyOf(file, Math.max(file.length, 2 * Integer.BYTES));
        int length = Math.clamp(Bytes.getInt(summed, Integer.BYTES), 0, summed.length - 2 * Integer.BYTES);
        Bytes.putInt(summed, 0, Checksums.of(summed, Integer.BYTES, Integer.BYTES + length));
        MemoryFolder folder = STORE.copy();
        folder.replace(ManifestFiles.NAMES.getFirst(), file);
        folder.replace(ManifestFiles.NAMES.getLast(), summed);
        readAll(folder);
    }

    @Test
    void changedValuesAndManifestsDecodeOrAreDamage() {
        assertThat(readAll(STORE)).isEqualTo(EVENTS);
        Random random = new Random(1);
        byte[] file = STORE.read(ManifestFiles.NAMES.getFirst(), Integer.MAX_VALUE);
        for (int i = 0; i < 3000; i++) {
            values().forEach(value -> anyValueIsAChunkOrIdsOrDamage(Samples.mutated(value, random)));
            anyManifestOpensTheStoreOrIsDamage(Samples.mutated(manifests().getFirst(), random));
            anyFileHoldsAManifestOrIsDamage(Samples.mutated(file, random));
        }
    }

    /** Returns how many events could be read. Those must be the right ones. */
    private static int readAll(MemoryFolder folder) {
        try (SealedStore store = new SealedStore(folder, StoreSizes.TINY)) {
            assertThat(new States(store).load(STREAM)).isIn(null, STREAM.utf8());
            new States(store).scanUnsettled(null, 9, _ -> {});
            new History(store).readIds(STREAM, 0, EVENTS, 0, EVENTS);
            List<Chunk> chunks = new History(store).read(STREAM, 0, EVENTS, false, Integer.MAX_VALUE);
            chunks.forEach(chunk -> Samples.assertIntact(STREAM, chunk, 3));
            return chunks.size() * EVENTS;
        } catch (DamagedException expected) {
            return 0;
        }
    }

    private static MemoryFolder smallStore() {
        MemoryFolder folder = new MemoryFolder();
        SealedStore.format(folder, 0);
        try (SealedStore store = new SealedStore(folder, StoreSizes.TINY)) {
            store.apply(List.of(Samples.adding(STREAM, List.of(CHUNK))), 0, 0);
            store.spillNow(Samples.NOW_MILLIS);
            // So that the manifest ends with a change.
            store.setScrub(Tree.HISTORY, new ScrubProgress(1, 1));
        }
        return folder;
    }
}
