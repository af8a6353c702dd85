package io.streamlift.registry.state;

import static io.streamlift.registry.command.Rejection.require;

import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.cluster.VersionRange;
import io.streamlift.protocol.registry.ClusterVersions;
import io.streamlift.protocol.registry.RegistryReply.Done;
import io.streamlift.protocol.wire.UnsupportedFormatException;
import io.streamlift.registry.command.Command;
import io.streamlift.registry.command.Rejection;
import io.streamlift.registry.replay.releases.FirstReleaseBounds;
import io.streamlift.registry.table.Globals;
import io.streamlift.registry.table.Tables;
import java.util.List;

/**
 * Everything that sets the cluster version. A build that does not serve the new one throws {@link UnsupportedFormatException} before
 * anything of that command is stored, so it never applies a request under rules that it does not know.
 */
final class VersionCommands {
    private final Tables tables;
    private final Globals globals;
    private final VersionRange served;

    /** What the leader that logged the present command serves. */
    private VersionRange leader = VersionRange.UNKNOWN;

    VersionCommands(Tables tables, VersionRange served) {
        this.tables = tables;
        this.served = served;
        globals = tables.globals;
        requireKnown(globals.clusterVersion);
    }

    /** To be called before anything else of the command is applied. */
    void begin(Command command) {
        leader = command.versions();
        if (globals.position == 0) {
            set(leader.newest());
        } else if (globals.clusterVersion < leader.oldest()) {
            takeOver();
        }
    }

    /**
     * The cluster has been restarted as a whole on a build that does not serve its version. It goes straight to that build's own, which
     * every earlier release refuses. Only the second and third releases went no further than the oldest that they served.
     */
    private void takeOver() {
        new FirstReleaseBounds(tables).upgrade();
        set(leader.oldest() == ClusterVersion.SECOND ? ClusterVersion.SECOND : leader.newest());
    }

    /** Without the registry's members, which only the server knows. */
    ClusterVersions list() {
        return new ClusterVersions(
                globals.clusterVersion,
                tables.nodes.all().stream()
                        .filter(node -> !node.isRetired())
                        .map(node -> new ClusterVersions.Server(node.name(), node.versions))
                        .toList(),
                List.of());
    }

    /** Boots are in the same log, so a node that goes back either comes first and stops this, or comes later and is refused. */
    Done raise(int version) {
        if (version <= globals.clusterVersion) {
            return new Done("the cluster is at version " + globals.clusterVersion + " already");
        }
        require(
                version == globals.clusterVersion + 1 && leader.contains(version),
                "the cluster is at version " + globals.clusterVersion + " and the registry's leader serves " + leader
                        + ", so the next cannot be " + version);
        String obstacle = list().obstacleTo(version);
        if (obstacle != null) {
            throw new Rejection(obstacle);
        }
        set(version);
        return new Done("the cluster is now at version " + version + ", and earlier releases no longer start in it");
    }

    private void set(int version) {
        requireKnown(version);
        globals.clusterVersion = version;
    }

    private void requireKnown(int version) {
        if (version > served.newest()) {
            throw new UnsupportedFormatException("the cluster is at version " + version);
        }
    }
}
