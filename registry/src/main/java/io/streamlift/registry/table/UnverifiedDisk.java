package io.streamlift.registry.table;

import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/**
 * A disk that was given a boot before enough of its witnesses had testified. Its journal has grown since, so their testimony is held
 * against where it ended then.
 *
 * @param witnessedBoot the boot that the witnesses are asked about
 * @param reportedPosition the node's {@link NodeEntry#reportedPosition} at the end of that boot
 * @param testifiedPosition the furthest that a witness has seen the journal come in that boot, or {@link #NO_TESTIMONY}
 * @param found the last boot and the journal's end that the disk had
 */
public record UnverifiedDisk(int witnessedBoot, long reportedPosition, long testifiedPosition, DiskWatermark found) {
    public static final long NO_TESTIMONY = -1;

    public boolean isOld() {
        return testifiedPosition != NO_TESTIMONY
                && (found.boot() < witnessedBoot || found.position() < testifiedPosition);
    }

    /** A displaced process of an earlier boot may have gone on writing, so what was witnessed of other boots does not count. */
    public UnverifiedDisk withTestimony(DiskWatermark witnessed) {
        return witnessed.boot() == witnessedBoot && witnessed.position() > testifiedPosition
                ? new UnverifiedDisk(witnessedBoot, reportedPosition, witnessed.position(), found)
                : this;
    }

    /** Whether that is a longer copy, which has never run unverified. It is verified in this one's place if it starts. */
    public boolean isSupersededBy(DiskWatermark disk) {
        return disk.boot() <= witnessedBoot && (disk.boot() > found.boot() || disk.position() > found.position());
    }

    /** What is to be verified if that disk gets the next boot. */
    public UnverifiedDisk startedOn(DiskWatermark disk) {
        return isSupersededBy(disk)
                ? new UnverifiedDisk(witnessedBoot, reportedPosition, testifiedPosition, disk)
                : this;
    }

    static UnverifiedDisk read(WireReader in) {
        return new UnverifiedDisk(in.varint(), in.varlong(), in.fixed64(), DiskWatermark.read(in));
    }

    void write(WireWriter out) {
        out.varint(witnessedBoot);
        out.varint(reportedPosition);
        out.fixed64(testifiedPosition);
        found.write(out);
    }
}
