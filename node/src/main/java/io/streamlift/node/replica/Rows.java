package io.streamlift.node.replica;

import io.streamlift.node.log.Announced;
import io.streamlift.node.log.Births;
import io.streamlift.node.log.Change;
import io.streamlift.node.log.Group;
import io.streamlift.node.row.Column;
import io.streamlift.node.row.OptionalColumn;
import io.streamlift.node.row.RowRole;
import io.streamlift.node.row.RowTable;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.feed.Notice;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import org.jspecify.annotations.Nullable;

/**
 * The only way a row changes, as {@link Replicas} is for a replica. It journals what that would, so neither the disk nor a
 * peer can tell which form a stream had.
 *
 * <p>A row's number holds only until the stream is next asked of the cache, and unless it is open, until the turn ends.
 */
public final class Rows {
    /** More than this in one append is left to a replica, whose uncommitted bytes have a bound of their own. */
    public static final int MAX_APPEND_BYTES = 32 << 10;

    public static final int NOT_OPEN = -1;

    private final ShardContext shard;
    private final RowTable table;

    Rows(ShardContext shard) {
        this.shard = shard;
        this.table = shard.cache.rows;
    }

    /** The stream's row, or {@link RowTable#NONE}. */
    public int find(StreamName stream) {
        int row = table.find(stream);
        if (row != RowTable.NONE) {
            table.set(row, Column.USED_AT_MILLIS, shard.cache.tickMillis());
        }
        return row;
    }

    /** The same, without counting as a use. */
    public int peek(StreamName stream) {
        return table.find(stream);
    }

    /** The first row with that number or a higher one, or {@link RowTable#NONE}. */
    public int next(int from) {
        return table.next(from);
    }

    public StreamName stream(int row) {
        return table.stream(row);
    }

    public Group group(int row) {
        return table.group(row);
    }

    public long end(int row) {
        return table.get(row, Column.END);
    }

    public long expiredBelow(int row) {
        return table.get(row, Column.EXPIRED_BELOW);
    }

    public long lastBatch(int row) {
        return table.get(row, Column.LAST_BATCH);
    }

    public boolean isInSync(int row) {
        return table.get(row, Column.IN_SYNC) != 0;
    }

    public @Nullable RowRole role(int row) {
        return table.role(row);
    }

    /** See {@link Column#OPEN_SLOT}. */
    public int openSlot(int row) {
        return (int) table.get(row, Column.OPEN_SLOT);
    }

    public void setOpenSlot(int row, int slot) {
        table.set(row, Column.OPEN_SLOT, slot);
    }

    /** Takes note that the row's ids, which took that much, have grown. */
    public void idsGrew(long beforeBytes, long afterBytes) {
        shard.cache.accountRowIds(beforeBytes, afterBytes);
    }

    /** Whether the row can take the events. One that holds too much is unfolded instead, and so comes to be sealed. Only a replica knows erasures, and
     * only it can begin to be announced. */
    public boolean hasRoomFor(int row, EventBlock events) {
        return events.sizeBytes() <= MAX_APPEND_BYTES
                && !events.hasMarks()
                && (events.count() == 0 || fitsTheFeed(row))
                && table.get(row, Column.UNSEALED_BYTES) < Sealer.LARGE_BYTES;
    }

    /** Adds events that are born now to the end of the log, and raises the commit point as far as the log then goes. */
    public void write(int row, StreamName stream, EventBlock events, long committed) {
        long position = end(row);
        if (events.count() > 0) {
            int bytes = date(row, stream, position, events);
            bytes += record(row, stream, new Change.Write(group(row).slice(position, events, committed)));
            table.addEvents(row, events);
            table.set(row, Column.END, position + events.count());
            table.set(row, Column.IN_SYNC, 0);
            table.set(row, Column.LAST_BATCH, shard.journal.openBatch());
            shard.sealer.changed(row, bytes);
        }
        commit(row, Math.min(committed, position + events.count()));
    }

    /** As {@link Replicas#commit}. */
    public void commit(int row, long position) {
        if (position > table.get(row, Column.COMMITTED)) {
            table.set(row, Column.COMMITTED, position);
            shard.sealer.changed(row, 0);
        }
    }

    /** The row's news for the feed, or null if only a replica can tell. A row owes no truncation and no recovery. */
    public @Nullable Notice noticeOf(int row, StreamName stream) {
        if (!hasAnnounced(row)) {
            return null;
        }
        StreamRecord record = group(row).record();
        long from = table.announced.get(row);
        long to = Math.max(from, table.get(row, Column.COMMITTED));
        return new Notice(
                stream, record.recovery().epoch(), Notice.NO_CUT, Notice.firstKeptOf(record), false, from, to);
    }

    /** As {@link Replicas#confirm}. */
    public void confirm(int row, Notice.Confirmation confirmation) {
        long position = Announced.confirmedEnd(confirmation, group(row).ballot(), end(row));
        if (hasAnnounced(row)
                && position > table.announced.get(row)
                && confirmation.notice().recoveryEpoch()
                        == group(row).record().recovery().epoch()) {
            table.announced.set(row, position);
            shard.sealer.changed(row, 0);
        }
    }

    /** For a change of the feed. What the rows' states have stays, under the id of the old one, until their next write or sweep. */
    public void forgetAnnounced() {
        table.announced.outdateAll();
    }

    private boolean hasAnnounced(int row) {
        return table.announced.get(row) >= 0;
    }

    /** Whether a write needs neither to begin an announced position nor to drop one. */
    private boolean fitsTheFeed(int row) {
        return shard.membership.feed().isOn() ? hasAnnounced(row) : table.announced.get(row) == OptionalColumn.ABSENT;
    }

    public void markInSync(int row) {
        table.set(row, Column.IN_SYNC, 1);
        shard.sealer.changed(row, 0);
    }

    private int date(int row, StreamName stream, long firstPosition, EventBlock events) {
        long now = shard.replicas.birthOfNew(stream);
        long position = firstPosition;
        int bytes = 0;
        for (int offset = 0; offset < events.sizeBytes(); offset = events.after(offset), position++) {
            Births.Mark mark = Births.markForNew(
                    table.get(row, Column.BIRTH_OFFSET),
                    position,
                    events.timeMillis(offset),
                    shard.membership.boot(),
                    now);
            if (mark != null) {
                bytes += record(row, stream, new Change.Date(mark));
                table.addMark(row, mark);
                table.set(row, Column.BIRTH_OFFSET, mark.offsetMillis());
            }
        }
        return bytes;
    }

    private int record(int row, StreamName stream, Change change) {
        long version = table.get(row, Column.VERSION) + 1;
        table.set(row, Column.VERSION, version);
        return shard.journal.record(stream, version, change);
    }
}
