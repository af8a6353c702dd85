package io.streamlift.cli.stream;

import io.streamlift.node.log.ReplicaState;
import io.streamlift.node.recovery.RecoveryPlan;
import io.streamlift.node.recovery.Salvage;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.ClusterStatus.NodeStatus;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.DamagedException;
import io.streamlift.storage.Identity;
import io.streamlift.storage.disk.SetAsideDirectory;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The copies in a directory that no node runs on any more. Changes no file. Any thread may read. */
public final class OldDirectory implements AutoCloseable {
    private static final int REPLICAS_SEARCHED = 1_000;

    private final Path path;
    private final SetAsideDirectory files;
    private final Salvage salvage;
    private final long journalEnd;
    private @Nullable Identity identity;

    public OldDirectory(Path path, UUID cluster, Consumer<String> warnings) {
        this(path, Set.of(cluster), warnings);
    }

    /** The directory may have any of those ids. */
    OldDirectory(Path path, Set<UUID> clusters, Consumer<String> warnings) {
        if (!SetAsideDirectory.holdsStore(path)) {
            throw new IllegalArgumentException(
                    path
                            + " holds no node's files. Give a set-aside-N, or a retired node's node/, from within a data directory");
        }
        this.path = path;
        files = SetAsideDirectory.open(path);
        salvage = new Salvage(
                files.states()::load, files.states()::loadOlder, files::readHistory, files::nextChunkBoundary);
        try {
            requireCluster(clusters, warnings);
            salvage.identify(files::identity);
            journalEnd = files.replay(salvage::replay, damage -> {
                salvage.journalIsBroken();
                warnings.accept("The journal in " + path + " has damage: " + damage + ".");
            });
        } catch (RuntimeException e) {
            files.close();
            throw e;
        }
    }

    public SetAsideDirectory files() {
        return files;
    }

    public Salvage salvage() {
        return salvage;
    }

    /** Empty if it is damaged. */
    public Optional<Identity> identity() {
        return Optional.ofNullable(identity);
    }

    public Path path() {
        return path;
    }

    public long journalEnd() {
        return journalEnd;
    }

    /** Whether it is known to be that node's. It is not if its identity is damaged. */
    boolean isOf(NodeStatus node) {
        return identity != null && node.directory().equals(NodeStatus.fingerprintOf(identity.token()));
    }

    /** Its node's id, if that was the last to lead one of the first replicas. Otherwise {@link NodeList#NOBODY}. */
    int idShownByReplicas() {
        try {
            return Stream.concat(salvage.journalled().stream(), files.states().names(null, REPLICAS_SEARCHED).stream())
                    .flatMap(stream -> Stream.ofNullable(salvage.stateOf(stream)))
                    .mapToInt(ReplicaState::ownNode)
                    .filter(node -> node != NodeList.NOBODY)
                    .findFirst()
                    .orElse(NodeList.NOBODY);
        } catch (DamagedException | UncheckedIOException e) {
            return NodeList.NOBODY;
        }
    }

    /** Whether it ended in the midst of a move, whatever became of that, and is not known to be a member's. */
    boolean mayBeOfSyncNode(StreamName stream, List<NodeStatus> nodes) {
        NodeList syncNodes = salvage.syncNodesOf(stream);
        return !syncNodes.isEmpty()
                && nodes.stream()
                        .noneMatch(node ->
                                isOf(node) && !syncNodes.contains(node.info().id()));
    }

    <T> List<RecoveryPlan.Copy<T>> copiesOf(StreamName stream, T holder) {
        return salvage.copiesOf(stream, holder, Salvage.PART_BYTES);
    }

    @Override
    public void close() {
        files.close();
    }

    private void requireCluster(Set<UUID> clusters, Consumer<String> warnings) {
        UUID own;
        try {
            identity = files.identity();
            own = identity == null ? null : identity.cluster();
        } catch (DamagedException e) {
            own = null;
        }
        if (own == null) {
            warnings.accept("Nothing in " + path + " says which cluster it is from.");
        } else if (!clusters.contains(own)) {
            throw new IllegalArgumentException(path + " is from another cluster, " + own);
        }
    }
}
