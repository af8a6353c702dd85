package io.streamlift.cli.backup;

import io.streamlift.cli.stream.OldDirectory;
import io.streamlift.node.log.ReplicaState;
import io.streamlift.node.recovery.Salvage;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.rebuild.NodeFacts;
import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.DamagedException;
import io.streamlift.storage.Identity;
import io.streamlift.storage.WitnessStatement;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The directory of a node that does not run, with a cursor over the names of its replicas. */
final class StoppedNode {
    private static final int NAMES_IN_PAGE = 1_000;

    private final OldDirectory directory;
    private final Consumer<String> gaps;
    private final NavigableSet<StreamName> ahead = new TreeSet<>();
    private final int id;
    private final long clockMillis;

    /** The nodes that every replica in use lists, or null if there is none or the id was not searched for. */
    private @Nullable NodeList listedByAll;

    private @Nullable StreamName lastListed;
    private boolean moreToList;
    private boolean listingIsDamaged;

    /** {@code gaps} is told if some of its streams cannot be listed. */
    StoppedNode(OldDirectory directory, Consumer<String> gaps) {
        this.directory = directory;
        this.gaps = gaps;
        clockMillis = directory.identity().map(directory.files()::clockMillis).orElse(0L);
        rewind();
        id = directory
                .identity()
                .map(Identity::node)
                .filter(node -> node != NodeList.NOBODY)
                .orElseGet(this::findId);
        rewind();
    }

    /** The node's id, or {@link NodeList#NOBODY} if its identity is damaged or the first release's, and it was the last to lead none of its streams. */
    int id() {
        return id;
    }

    /** The node's id is one of these. The list is empty if nothing shows which it may be. */
    NodeList possibleIds() {
        if (id != NodeList.NOBODY) {
            return NodeList.of(id);
        }
        return listedByAll == null
                ? NodeList.EMPTY
                : listedByAll.filter(node -> witnessed().noneMatch(other -> other == node));
    }

    /** What copies of one directory share. It is empty if the identity is damaged. */
    Optional<UUID> token() {
        return directory.identity().map(Identity::token);
    }

    /** A reading that the node's age clock had reached, or 0. */
    long clockMillis() {
        return clockMillis;
    }

    /** The node's time of day at that reading, counted from its start, or 0 if the directory does not say. */
    long lastWallMillis() {
        return directory
                .identity()
                .map(Identity::facts)
                .map(NodeFacts::clock)
                .map(atBoot -> atBoot.wallMillis() + Math.max(0, clockMillis - atBoot.countMillis()))
                .orElse(0L);
    }

    /** The peers that one of its streams has gone on without, after a vouch. */
    NodeList excluded() {
        return directory
                .identity()
                .map(Identity::facts)
                .map(NodeFacts::excluded)
                .orElse(NodeList.EMPTY);
    }

    Path path() {
        return directory.path();
    }

    boolean isOfFirstRelease() {
        return directory
                .identity()
                .filter(identity -> identity.node() == NodeList.NOBODY)
                .isPresent();
    }

    Salvage salvage() {
        return directory.salvage();
    }

    /** The ids of the nodes that it was a witness of. */
    Stream<Integer> witnessed() {
        return statements().map(statement -> statement.disk().node());
    }

    /** What other nodes had last stated to it. */
    Stream<WitnessStatement> statements() {
        return directory.files().witnessed().stream()
                .filter(statement -> statement.disk().node() != NodeList.NOBODY);
    }

    Stream<DiskWatermark> heard() {
        return directory.files().heard().stream();
    }

    /** Whether its node has stated that it had come further than this directory has. */
    boolean isBehind(DiskWatermark stated) {
        return stated.node() == id
                && (stated.position() > directory.journalEnd()
                        || directory
                                .identity()
                                .filter(identity -> identity.boot() < stated.boot())
                                .isPresent());
    }

    /** Whether it knew that the node had been retired with no stream lost. */
    boolean knowsVacated(int node) {
        return directory
                .identity()
                .filter(identity -> identity.vacated().contains(node))
                .isPresent();
    }

    /** The lowest name that has not been taken. */
    Optional<StreamName> peek() {
        while (moreToList
                && (lastListed == null || ahead.isEmpty() || ahead.first().compareTo(lastListed) > 0)) {
            listMore();
        }
        return ahead.isEmpty() ? Optional.empty() : Optional.of(ahead.first());
    }

    /** Moves past a name that is no higher than {@link #peek}, and says whether the directory may hold that stream. */
    boolean take(StreamName stream) {
        return ahead.remove(stream) || listingIsDamaged;
    }

    private void rewind() {
        ahead.clear();
        ahead.addAll(salvage().journalled());
        lastListed = null;
        moreToList = true;
    }

    private void listMore() {
        try {
            List<StreamName> page = directory.files().states().names(lastListed, NAMES_IN_PAGE);
            ahead.addAll(page);
            moreToList = page.size() == NAMES_IN_PAGE;
            lastListed = moreToList ? page.getLast() : null;
        } catch (DamagedException | UncheckedIOException e) {
            if (!listingIsDamaged) {
                gaps.accept(directory.path() + ": its streams" + (lastListed == null ? "" : " after " + lastListed)
                        + " cannot be listed, so those that it held alone are missing: " + e.getMessage());
            }
            moreToList = false;
            listingIsDamaged = true;
        }
    }

    private int findId() {
        while (peek().isPresent()) {
            ReplicaState state = salvage().stateOf(ahead.removeFirst());
            if (state != null && state.ownNode() != NodeList.NOBODY) {
                return state.ownNode();
            }
            if (state != null && hasVotedUnderItsRecord(state)) {
                NodeList listed = state.record().quorum().union(state.record().next());
                listedByAll = listedByAll == null ? listed : listedByAll.filter(listed::contains);
            }
        }
        return NodeList.NOBODY;
    }

    private static boolean hasVotedUnderItsRecord(ReplicaState state) {
        return !state.hasLeft()
                && state.promised().node() != NodeList.NOBODY
                && state.promised().epoch() == state.record().epoch();
    }
}
