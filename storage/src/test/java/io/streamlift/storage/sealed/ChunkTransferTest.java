package io.streamlift.storage.sealed;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.storage.Chunk;
import io.streamlift.storage.Samples;
import io.streamlift.storage.Seal;
import io.streamlift.storage.Stored;
import io.streamlift.storage.memory.MemoryFolder;
import io.streamlift.storage.table.Entry;
import io.streamlift.storage.table.StoreSizes;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

class ChunkTransferTest {
    private static final StreamName STREAM = StreamName.of("s");
    private static final int CHUNKS = 40;

    private final SealedStore source = emptyStore(StoreSizes.TINY);

    /** It compresses nothing itself, so any block in it is one that it was sent. */
    private final SealedStore target = emptyStore(StoreSizes.TINY.withoutCompression());

    ChunkTransferTest() {
        spill(
                source,
                IntStream.range(0, CHUNKS).mapToObj(ChunkTransferTest::chunk).toList());
    }

    @Test
    void blocksAreSentAndStoredAsTheyAre() {
        byte[] sent = encode(read(source, 0, CHUNKS));
        spill(target, ChunkTransfer.read(new WireReader(sent), 0));

        assertThat(sent).hasSizeLessThan(CHUNKS * ChunkFormat.length(chunk(0)) / 2);
        assertThat(Stored.entries(target.runs(Tree.HISTORY))).hasSize(CHUNKS).allMatch(Entry::isCompressed);
        assertHolds(read(target, 0, CHUNKS), 0, CHUNKS);
    }

    @Test
    void aPieceMayBeginAndEndInsideABlock() {
        for (int from = 0; from < CHUNKS; from += 7) {
            byte[] sent = encode(read(source, from, Math.min(CHUNKS, from + 7)));
            target.apply(List.of(Samples.adding(STREAM, ChunkTransfer.read(new WireReader(sent), from))), 0, 0);
        }
        assertHolds(read(target, 0, CHUNKS), 0, CHUNKS);
        target.spillNow(Samples.NOW_MILLIS);

        assertThat(Stored.entries(target.runs(Tree.HISTORY)))
                .extracting(Entry::isCompressed)
                .contains(true, false);
        assertHolds(read(target, 0, CHUNKS), 0, CHUNKS);
    }

    @Test
    void aBlockIsNotStoredOnceAnyOfItIsDeletedOrReplaced() {
        List<Chunk> chunks = read(source, 0, CHUNKS);
        assertThat(requireNonNull(chunks.getFirst().begins()).chunks()).hasSizeGreaterThan(1);
        List<Chunk> others = IntStream.range(1, CHUNKS)
                .mapToObj(at -> Samples.chunk(STREAM, at, at + 1, 9))
                .toList();

        target.apply(
                List.of(Samples.adding(STREAM, chunks), new Seal(STREAM, STREAM.utf8(), 1, 0, others, false)), 0, 0);
        target.spillNow(Samples.NOW_MILLIS);

        assertHolds(read(target, 0, 1), 0, 1);
        assertThat(read(target, 1, CHUNKS))
                .hasSize(CHUNKS - 1)
                .allSatisfy(chunk -> Samples.assertIntact(STREAM, chunk, 9));
        assertHolds(ChunkTransfer.read(new WireReader(encode(chunks.subList(0, 1))), 0), 0, 1);
    }

    @Test
    void aBlockThatClaimsToBeHugeIsRefused() {
        WireWriter out = new WireWriter();
        out.varint(2);
        out.list(List.of(Integer.MAX_VALUE, Integer.MAX_VALUE), (length, _) -> out.varint(length));
        out.bytes(new byte[10]);

        assertThatThrownBy(() -> ChunkTransfer.read(new WireReader(out.toByteArray()), 0))
                .hasMessageContaining("too much");
    }

    static List<byte[]> pieces() {
        return List.of(encode(read(new ChunkTransferTest().source, 1, 9)));
    }

    @MethodSource("pieces")
    @FuzzTest
    void anyBytesAreChunksOrMalformed(byte[] bytes) {
        List<Chunk> chunks;
        try {
            chunks = ChunkTransfer.read(new WireReader(bytes), 1);
        } catch (MalformedException refused) {
            return;
        }
        byte[] again = encode(chunks);
        assertThat(encode(ChunkTransfer.read(new WireReader(again), 1))).isEqualTo(again);
    }

    private static void assertHolds(List<Chunk> chunks, int from, int to) {
        assertThat(chunks)
                .usingRecursiveComparison()
                .ignoringFields("begins")
                .isEqualTo(IntStream.range(from, to)
                        .mapToObj(ChunkTransferTest::chunk)
                        .toList());
    }

    private static Chunk chunk(int position) {
        return Samples.compressible(Samples.chunk(STREAM, position, position + 1, 150));
    }

    private static byte[] encode(List<Chunk> chunks) {
        WireWriter out = new WireWriter();
        ChunkTransfer.write(chunks, out);
        return out.toByteArray();
    }

    private static List<Chunk> read(SealedStore store, int from, int to) {
        return new History(store).read(STREAM, from, to, false, Integer.MAX_VALUE);
    }

    private static void spill(SealedStore store, List<Chunk> chunks) {
        store.apply(List.of(Samples.adding(STREAM, chunks)), 0, 0);
        store.spillNow(Samples.NOW_MILLIS);
    }

    private static SealedStore emptyStore(StoreSizes sizes) {
        MemoryFolder folder = new MemoryFolder();
        SealedStore.format(folder, 0);
        return new SealedStore(folder, sizes);
    }
}
