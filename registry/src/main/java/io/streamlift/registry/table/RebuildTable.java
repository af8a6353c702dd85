package io.streamlift.registry.table;

import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.wire.WireReader;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** What a registry keeps of having been rebuilt from the nodes of a lost one. That is row 0, and a row for each node. Any other has none. */
public final class RebuildTable {
    private final Meta meta;
    private @Nullable UUID id;
    private boolean underWay;
    private List<UUID> formerClusters = List.of();
    private long feedOffset;

    RebuildTable(Meta meta) {
        this.meta = meta;
        meta.load(Meta.key(Meta.Kind.REBUILD, 0), (_, in) -> {
            id = in.uuid();
            underWay = in.bool();
            formerClusters = List.copyOf(in.list(WireReader::uuid));
            feedOffset = in.varlong();
        });
    }

    /** Names the inputs of the rebuild, or is null if none has begun. */
    public @Nullable UUID id() {
        return id;
    }

    public boolean isUnderWay() {
        return underWay;
    }

    public List<UUID> formerClusters() {
        return formerClusters;
    }

    /** A feed's id is a position of the registry. This is added to positions, so that new ids lie beyond those of the lost one. */
    public long feedOffset() {
        return feedOffset;
    }

    public void begin(UUID newId, List<UUID> clusters, long lastFeedId) {
        id = newId;
        underWay = true;
        formerClusters = List.copyOf(clusters);
        feedOffset = lastFeedId;
        save();
    }

    /** Notes where a node's inventory ended. */
    public void putInventory(DiskWatermark end) {
        meta.put(Meta.key(Meta.Kind.REBUILD, end.node()), end::write);
    }

    /** Whether the disk has come further than its inventory, or its node has none. */
    public boolean isBeyondInventory(DiskWatermark disk) {
        DiskWatermark end = meta.get(Meta.key(Meta.Kind.REBUILD, disk.node()), DiskWatermark::read);
        return end == null
                || disk.boot() > end.boot()
                || (disk.boot() == end.boot() && disk.position() > end.position());
    }

    public void end() {
        underWay = false;
        save();
    }

    private void save() {
        meta.put(Meta.key(Meta.Kind.REBUILD, 0), out -> {
            out.uuid(Objects.requireNonNull(id));
            out.bool(underWay);
            out.list(formerClusters, (cluster, to) -> to.uuid(cluster));
            out.varint(feedOffset);
        });
    }
}
