package io.streamlift.registry.kv;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Properties;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.LRUCache;
import org.rocksdb.RateLimiter;

/** RocksDB's options for one store, and the native objects behind them. */
final class RocksSettings implements AutoCloseable {
    private static final long MIB = 1 << 20;
    private static final int CORES = Math.min(4, Runtime.getRuntime().availableProcessors());

    /** The most that flushes and compactions write: on a one-core machine, about half of what its disk can. The limiter
     * starts lower and rises only while it is the bottleneck, so a light load is written as a trickle, not in bursts. */
    private static final long BACKGROUND_BYTES_PER_SECOND = 128 * MIB * CORES;

    /** More would mean less compaction, and slower reads. */
    private static final int SORTED_RUNS = 8;

    private static final long REFILL_MICROS = 2_000;

    private final Deque<AbstractNativeReference> owned = new ArrayDeque<>();
    private final long memoryBytes;
    private final Cache cache;

    /** Half of the memory caches blocks; the other half holds writes that await a flush. Filters and indexes come on top, at
     * about two bytes a record: in the cache, one file's would push out another's. */
    RocksSettings(long memoryBytes) {
        this.memoryBytes = memoryBytes;
        cache = own(new LRUCache(memoryBytes / 2, 3));
    }

    DBOptions database() {
        return own(new DBOptions())
                .setCreateIfMissing(true)
                .setCreateMissingColumnFamilies(true)
                .setAtomicFlush(true)
                .setAvoidFlushDuringShutdown(true)
                .setAvoidUnnecessaryBlockingIO(true)
                .setDbWriteBufferSize(memoryBytes / 3)
                // Written out in small steps at a steady pace, or the Raft log's flush queues behind a whole file.
                .setBytesPerSync(MIB / 4)
                .setWritableFileMaxBufferSize(MIB / 4)
                .setRateLimiter(own(new RateLimiter(
                        BACKGROUND_BYTES_PER_SECOND,
                        REFILL_MICROS,
                        RateLimiter.DEFAULT_FAIRNESS,
                        RateLimiter.DEFAULT_MODE,
                        true)))
                .setMaxBackgroundJobs(1 + CORES)
                .setMaxCompactionTriggerWakeupSeconds(60)
                .setMaxOpenFiles(-1)
                .setManifestPreallocationSize(0)
                .setMaxLogFileSize(4 * MIB)
                .setKeepLogFileNum(3);
    }

    ColumnFamilyOptions family(Family.Tuning tuning) {
        BlockBasedTableConfig table = new BlockBasedTableConfig().setBlockCache(cache);
        ColumnFamilyOptions options = own(withInsertHints(tuning))
                .setWriteBufferSize(memoryBytes / 4)
                // The rate limiter takes some seconds to rise to a burst.
                .setMaxWriteBufferNumber(3)
                // Every run, or new rows look four times their size beside the oldest run, and all is rewritten that
                // much sooner.
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                // Every flush spans all names, so compaction by levels rewrote a whole level for every few of them.
                .setCompactionStyle(CompactionStyle.UNIVERSAL)
                .setCompactionOptionsUniversal(own(new CompactionOptionsUniversal())
                        .setSizeRatio(20)
                        .setMinMergeWidth(4)
                        // A wave over all streams writes every row once, and should not set this off.
                        .setMaxSizeAmplificationPercent(200))
                .setLevel0FileNumCompactionTrigger(SORTED_RUNS)
                // Small, since whoever shares the disk waits while one is deleted.
                .setTargetFileSizeBase(8 * MIB)
                // Every snapshot adds a file, so give compaction slack before writes are held up.
                .setLevel0SlowdownWritesTrigger(40)
                .setLevel0StopWritesTrigger(60);
        if (tuning == Family.Tuning.LOOKUPS) {
            table.setFilterPolicy(own(new BloomFilter(10)));
            options.setMemtableWholeKeyFiltering(true).setMemtablePrefixBloomSizeRatio(0.02);
        }
        return options.setTableFormatConfig(table);
    }

    /** Has an insert search on from the last one with the same prefix, such as a node's id. Java has no setter for this. */
    private static ColumnFamilyOptions withInsertHints(Family.Tuning tuning) {
        Properties hints = new Properties();
        hints.setProperty(
                "memtable_insert_with_hint_prefix_extractor",
                "rocksdb.CappedPrefix." + (tuning == Family.Tuning.SCANS ? Integer.BYTES : 1));
        return requireNonNull(ColumnFamilyOptions.getColumnFamilyOptionsFromProps(hints));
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
