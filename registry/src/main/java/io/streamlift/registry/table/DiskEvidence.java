package io.streamlift.registry.table;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The part of a {@link NodeEntry} by which a disk is judged that its witnesses cannot speak for at once. Times are by {@link Globals#nowMillis}. */
public final class DiskEvidence {
    /** Not null while the node must leave its streams at factor 1 alone. Its panel stays closed for as long. */
    public @Nullable UnverifiedDisk unverified;

    /** The boots after {@link NodeEntry#witnessedBoot} and up to this one ran unverified, on a copy that a longer one has superseded. */
    public int supersededBoot;

    /** The members of its closed panel that have named their position, but hold events that it has yet to take back. */
    public NodeList holders = NodeList.EMPTY;

    /** When its panel was last closed. */
    public long closedMillis;

    /** The registry's position when it last asked to start without its file of what it had witnessed, or 0. */
    public long witnessFileLostPosition;

    /** The process that last asked to start, and when it first and last did. */
    public UUID asker = new UUID(0, 0);

    public long firstAskedMillis;
    public long lastAskedMillis;

    /** Whether the operator has vouched for that process's disk. */
    public boolean askerVouched;

    /** The boot whose disk the operator has vouched for, or 0. */
    public int vouchedBoot;

    /** The process that was given the last boot, or null if that was before the third version. */
    public @Nullable UUID bootedProcess;

    /** The registry's position when it last started with a file of what it had witnessed that may be an old copy, or 0. */
    public long restartPosition;

    /** A witness is in at most one of these, since it joins no later panel while it owes testimony. */
    public List<OwedTestimony> owed = List.of();

    /** Whether it was retired under the third version, and no stream that waits for this disk has been recovered since. */
    public boolean vouchCanStandIn;

    /** Whether it was retired under the third version. Witnesses of earlier releases dropped its events then. */
    public boolean witnessesKeepEvents;

    /** The peers that needed its word for their own disks when it was retired. */
    public NodeList unprovenPeers = NodeList.EMPTY;

    /** What the disk held at the first start after its peers last proved it. It is null until a start under the third version. */
    public @Nullable DiskWatermark unproven;

    /** What {@link #unproven} was each time that a vouch stood in for the peers, oldest first. */
    public List<VouchedDisk> vouchedFor = List.of();

    /** The peers that have shown one of those vouches to be false. They knew better, so they have served nothing with this disk. */
    public NodeList contradictedBy = NodeList.EMPTY;

    /** Those of them that may not start until this node is retired. */
    public NodeList refusedPeers = NodeList.EMPTY;

    public boolean isOwedTestimonyBy(int witness) {
        return owed.stream().anyMatch(each -> each.witnesses().contains(witness));
    }

    /** Whether any of the fields that only the third version sets has a value. Otherwise the row keeps its earlier bytes. */
    boolean hasThirdVersionFields() {
        return bootedProcess != null
                || restartPosition != 0
                || !owed.isEmpty()
                || vouchCanStandIn
                || witnessesKeepEvents
                || unproven != null;
    }

    void readThirdVersionFields(WireReader in) {
        bootedProcess = in.bool() ? in.uuid() : null;
        restartPosition = in.varlong();
        owed = in.list(OwedTestimony::read);
        vouchCanStandIn = in.bool();
        witnessesKeepEvents = in.bool();
        unprovenPeers = NodeList.read(in);
        unproven = in.bool() ? DiskWatermark.read(in) : null;
        vouchedFor = in.list(VouchedDisk::read);
        contradictedBy = NodeList.read(in);
        refusedPeers = NodeList.read(in);
    }

    void writeThirdVersionFields(WireWriter out) {
        out.bool(bootedProcess != null);
        if (bootedProcess != null) {
            out.uuid(bootedProcess);
        }
        out.varint(restartPosition);
        out.list(owed, OwedTestimony::write);
        out.bool(vouchCanStandIn);
        out.bool(witnessesKeepEvents);
        unprovenPeers.write(out);
        writeOptional(unproven, out);
        out.list(vouchedFor, VouchedDisk::write);
        contradictedBy.write(out);
        refusedPeers.write(out);
    }

    private static void writeOptional(@Nullable DiskWatermark disk, WireWriter out) {
        out.bool(disk != null);
        if (disk != null) {
            disk.write(out);
        }
    }

    void read(WireReader in) {
        unverified = in.bool() ? UnverifiedDisk.read(in) : null;
        supersededBoot = in.varint();
        closedMillis = in.varlong();
        witnessFileLostPosition = in.varlong();
        asker = in.uuid();
        firstAskedMillis = in.varlong();
        lastAskedMillis = in.varlong();
        askerVouched = in.bool();
        vouchedBoot = in.varint();
        holders = NodeList.read(in);
    }

    void write(WireWriter out) {
        out.bool(unverified != null);
        if (unverified != null) {
            unverified.write(out);
        }
        out.varint(supersededBoot);
        out.varint(closedMillis);
        out.varint(witnessFileLostPosition);
        out.uuid(asker);
        out.varint(firstAskedMillis);
        out.varint(lastAskedMillis);
        out.bool(askerVouched);
        out.varint(vouchedBoot);
        holders.write(out);
    }
}
