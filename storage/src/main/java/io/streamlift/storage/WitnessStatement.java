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

    /** Under one serial, events only leave: for a position that covers them, or because the node has taken them back. */
    private static final Comparator<WitnessStatement> BY_EVENTS =
            Comparator.comparingLong(WitnessStatement::serial).thenComparingInt(statement -> -statement.events.length);

    /** A position alone. */
    public static WitnessStatement of(DiskWatermark disk, int shard, long serial) {
        return new WitnessStatement(disk, shard, serial, NO_EVENTS);
    }

    public boolean hasEvents() {
        return events.length > 0;
    }

    /** What remains once the node has taken the events back. */
    public WitnessStatement withoutEvents() {
        return of(disk, shard, serial);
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
