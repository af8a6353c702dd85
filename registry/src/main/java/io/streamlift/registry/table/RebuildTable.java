package io.streamlift.registry.table;

import java.util.List;
import org.jspecify.annotations.Nullable;
import java.util.Objects;
import java.util.UUID;
import io.streamlift.protocol.wire.WireReader;
/** What a registry keeps of having been rebuilt from the nodes of a lost one. Any other has no row. */
public final class RebuildTable {
    private final Meta meta;
    private @Nullable UUID id;
    private boolean underWay;
    private List<UUID> formerClusters = List.of();
    private long feedOffset;

    RebuildTable(Meta meta) {
        this.meta = meta;
        meta.load(Meta.Kind.REBUILD, in -> {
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
