package io.streamlift.registry.kv;

import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/** A bounded RocksDB iterator. The bounds keep it from wading through deleted keys beyond the range. */
final class RocksCursor implements Cursor {
    private final Slice lower;
    private final @Nullable Slice upper;
    private final ReadOptions options;
    private final RocksIterator iterator;
    private boolean started;
    private boolean ended;

    RocksCursor(RocksDB db, ColumnFamilyHandle family, byte[] from, byte @Nullable [] toExclusive) {
        lower = new Slice(from);
        upper = toExclusive == null ? null : new Slice(toExclusive);
        options = new ReadOptions().setIterateLowerBound(lower);
        if (upper != null) {
            options.setIterateUpperBound(upper);
        }
        iterator = db.newIterator(family, options);
    }

    @Override
    public boolean next() {
        if (!started) {
            started = true;
            iterator.seekToFirst();
        } else if (ended) {
            return false;
        } else {
            iterator.next();
        }
        if (iterator.isValid()) {
            return true;
        }
        ended = true;
        try {
            iterator.status();
            return false;
        } catch (RocksDBException e) {
            throw RocksErrors.translate("scan", e);
        }
    }

    @Override
    public byte[] key() {
        return iterator.key();
    }

    @Override
    public byte[] value() {
        return iterator.value();
    }

    @Override
    public void close() {
        iterator.close();
        options.close();
        lower.close();
        if (upper != null) {
            upper.close();
        }
    }
}
