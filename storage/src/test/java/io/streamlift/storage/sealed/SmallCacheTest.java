package io.streamlift.storage.sealed;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.Samples;
import io.streamlift.storage.memory.MemoryFolder;
import io.streamlift.storage.table.StoreSizes;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SmallCacheTest {
    private static final int RUNS = 10;
    private static final int STREAMS = 100_000;

    /** Each run's filter takes 20 KB, and the cache holds two of them. */
    @Test
    void aPageDoesNotReadWholeFiltersThatTheCacheCannotKeep() {
        MemoryFolder folder = new MemoryFolder();
        SealedStore.format(folder, 0);
        SealedStore store = new SealedStore(folder, StoreSizes.within(100 << 10));
        for (int run = 0; run < RUNS; run++) {
            for (int stream = run; stream < STREAMS; stream += RUNS) {
                store.apply(List.of(Samples.adding(name(stream), List.of(Samples.chunk(name(stream), 0, 1, 8)))), 0, 0);
            }
            store.spillNow(Samples.NOW_MILLIS);
        }
        long before = folder.readBytes();

        int pages = 500;
        for (int stream : new Random(1).ints(pages, 0, STREAMS).toArray()) {
            Samples.assertIntact(
                    name(stream),
                    new History(store).read(name(stream), 0, 1, true, 1).getFirst(),
                    8);
        }

        assertThat((folder.readBytes() - before) / pages).isLessThan(30_000);
    }

    private static StreamName name(int stream) {
        return StreamName.of("s/" + stream);
    }
}
