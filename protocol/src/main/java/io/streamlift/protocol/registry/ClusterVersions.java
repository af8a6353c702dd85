package io.streamlift.protocol.registry;

import io.streamlift.protocol.cluster.VersionRange;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's version, and those that its servers serve.
 *
 * @param nodes those that are not retired, up or down, each as of its last start
 * @param members those of the registry, as they answer now
 */
public record ClusterVersions(int cluster, List<Server> nodes, List<Server> members) {
    private static final int NAMED = 12;

    public record Server(String name, VersionRange serves) {
        static Server read(WireReader in) {
            return new Server(in.string(), VersionRange.read(in));
        }

        void write(WireWriter out) {
            out.string(name);
            serves.write(out);
        }
    }

    public Stream<Server> servers() {
        return Stream.concat(members.stream(), nodes.stream());
    }

    /** The highest version that any server serves, and at least the cluster's. */
    public int newest() {
        return Math.max(
                cluster,
                servers().mapToInt(server -> server.serves.newest()).max().orElse(0));
    }

    /** Names the servers that keep the cluster from that version, or is null if none does. */
    public @Nullable String obstacleTo(int version) {
        List<String> names = servers()
                .filter(server -> !server.serves.contains(version))
                .map(Server::name)
                .toList();
        return names.isEmpty()
                ? null
                : "version " + version + " has not been reported by "
                        + names.stream().limit(NAMED).collect(Collectors.joining(", "))
                        + (names.size() > NAMED ? " and " + (names.size() - NAMED) + " more" : "")
                        + ". Start each on the new release, or retire or remove it";
    }

    public ClusterVersions withMembers(List<Server> current) {
        return new ClusterVersions(cluster, nodes, current);
    }

    static ClusterVersions read(WireReader in) {
        return new ClusterVersions(in.varint(), in.list(Server::read), in.list(Server::read));
    }

    void write(WireWriter out) {
        out.varint(cluster);
        out.list(nodes, Server::write);
        out.list(members, Server::write);
    }
}
