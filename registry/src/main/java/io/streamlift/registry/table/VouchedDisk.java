package io.streamlift.registry.table;

import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/**
 * A disk for which a vouch stood in for the peers. One of those may yet return and show that it was old.
 *
 * @param found the last boot and the journal's end that the disk had
 * @param bootedMillis when the boot began that was vouched for
 */
public record VouchedDisk(DiskWatermark found, long bootedMillis) {
    public boolean isContradictedBy(DiskWatermark heard) {
        return heard.boot() == found.boot() && heard.position() > found.position();
    }

    static VouchedDisk read(WireReader in) {
        return new VouchedDisk(DiskWatermark.read(in), in.varlong());
    }

    void write(WireWriter out) {
        found.write(out);
        out.varint(bootedMillis);
    }
}
