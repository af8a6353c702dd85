package io.streamlift.storage;

import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.Comparator;

/**
 * What one loop of a node tells its witnesses: how far the journal is durable, and the events at factor 1 that it has written beyond that.
 * Each statement takes the place of the loop's earlier ones.
 *
 * @param serial how many appends that loop has put into statements in this boot
 * @param events in the node's own encoding. The array must never change
 */
public record WitnessStatement(DiskWatermark disk, int shard, long serial, byte[] events) {
    private static final byte[] NO_EVENTS = {};

    /** Is added to the shard of a notice of deletions, so that a witness keeps it beside the loop's other statement. */
    private static final int OF_DELETIONS = 1 << 20;

    /** Under one serial, events only leave: for a position that covers them, or because the node has taken them back. */
    private static final Comparator<WitnessStatement> BY_EVENTS =
            Comparator.comparingLong(WitnessStatement::serial).thenComparingInt(statement -> -statement.events.length);

    /** A position alone. */
    public static WitnessStatement of(DiskWatermark disk, int shard, long serial) {
        return new WitnessStatement(disk, shard, serial, NO_EVENTS);
    }

    /**
     * Says that the journal held the loop's deletions once it had come that far. The position stands in the place of the serial, where
     * only a salvage looks for it: a disk that lacks only deletions is good enough for as long as there is a registry.
     */
    public static WitnessStatement ofDeletions(DiskWatermark disk, int shard) {
        return of(new DiskWatermark(disk.node(), disk.boot(), 0), OF_DELETIONS + shard, disk.position());
    }

    /** The loop that makes the statements with that shard. */
    public static int loopOf(int shard) {
        return shard % OF_DELETIONS;
    }

    /** How far the journal had come, with deletions counted. */
    public DiskWatermark reached() {
        return shard < OF_DELETIONS ? disk : new DiskWatermark(disk.node(), disk.boot(), serial);
    }

    public boolean hasEvents() {
        return events.length > 0;
    }

    /** What remains once the node has taken the events back. */
    public WitnessStatement withoutEvents() {
        return of(disk, shard, serial);
    }

    /** Whether one loop has made both, in one boot. */
    public boolean isOfSameLoop(WitnessStatement other) {
        return disk.node() == other.disk.node() && disk.boot() == other.disk.boot() && shard == other.shard;
    }

    /** Whether a witness that has this one need not store the other. */
    public boolean covers(WitnessStatement other) {
        if (disk.node() != other.disk.node()) {
            return false;
        }
        return disk.boot() == other.disk.boot()
                ? shard == other.shard
                        && disk.position() >= other.disk.position()
                        && BY_EVENTS.compare(this, other) >= 0
                : disk.boot() > other.disk.boot();
    }

    /** The higher position and the later events of two statements by one loop, which may have arrived in either order. */
    public WitnessStatement mergedWith(WitnessStatement other) {
        WitnessStatement later = BY_EVENTS.compare(this, other) >= 0 ? this : other;
        return new WitnessStatement(
                disk.position() >= other.disk.position() ? disk : other.disk, shard, later.serial, later.events);
    }

    public static WitnessStatement read(WireReader in) {
        return new WitnessStatement(DiskWatermark.read(in), in.varint(), in.varlong(), in.bytes());
    }

    public void write(WireWriter out) {
        disk.write(out);
        out.varint(shard);
        out.varint(serial);
        out.bytes(events);
    }
}
