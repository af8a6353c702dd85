package io.streamlift.backup.format;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.UUID;

/** What a backup is a backup of. It is the same for all of its parts and generations. */
public record Source(UUID cluster, String prefix) {
    @Override
    public String toString() {
        return (prefix.isEmpty() ? "all streams" : "the prefix '" + prefix + "'") + " of cluster " + cluster;
    }

    static Source read(WireReader in) {
        return new Source(in.uuid(), in.string());
    }

    void write(WireWriter out) {
        out.uuid(cluster);
        out.string(prefix);
    }
}
