package io.streamlift.storage.kv;

import java.util.ArrayDeque;
import java.util.Deque;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.LRUCache;

/** RocksDB's options for one store, and the native objects behind them. */
final class RocksSettings implements AutoCloseable {
    private static final long MIB = 1 << 20;

    private final Deque<AbstractNativeReference> owned = new ArrayDeque<>();
    private final long memoryBytes;
    private final Cache cache;

    /** Half of the memory caches blocks, indexes and filters; the other half holds writes that await a flush. */
    RocksSettings(long memoryBytes) {
        this.memoryBytes = memoryBytes;
        cache = own(new LRUCache(memoryBytes / 2, -1, false, 0.5));
    }

    DBOptions database() {
        return own(new DBOptions())
                .setCreateIfMissing(true)
                .setCreateMissingColumnFamilies(true)
                .setAtomicFlush(true)
                .setAvoidFlushDuringShutdown(true)
                .setDbWriteBufferSize(memoryBytes / 3)
                .setBytesPerSync(MIB)
                .setMaxOpenFiles(4096)
                .setMaxLogFileSize(4 * MIB)
                .setKeepLogFileNum(3);
    }

    ColumnFamilyOptions family(Family.Tuning tuning) {
        BlockBasedTableConfig table = new BlockBasedTableConfig()
                .setBlockCache(cache)
                .setCacheIndexAndFilterBlocks(true)
                .setCacheIndexAndFilterBlocksWithHighPriority(true)
                .setPinL0FilterAndIndexBlocksInCache(true);
        if (tuning == Family.Tuning.LOOKUPS) {
            table.setFilterPolicy(own(new BloomFilter(10)));
        }
        return own(new ColumnFamilyOptions())
                .setWriteBufferSize(memoryBytes / 4)
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setTableFormatConfig(table);
    }

    private <T extends AbstractNativeReference> T own(T object) {
        owned.push(object);
        return object;
    }

    @Override
    public void close() {
        owned.forEach(AbstractNativeReference::close);
    }
}
