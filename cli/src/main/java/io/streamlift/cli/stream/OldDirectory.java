package io.streamlift.cli.stream;

import io.streamlift.node.log.RecoveryPlan;
import io.streamlift.node.log.Salvage;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.DamagedException;
import io.streamlift.storage.Identity;
import io.streamlift.storage.SealedState;
import io.streamlift.storage.disk.SetAsideDirectory;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;

/** The copies in a directory that no node runs on any more. Changes no file. Any thread may read. */
final class OldDirectory implements AutoCloseable {
    private final Path path;
    private final SetAsideDirectory files;
    private final Salvage salvage;
    private boolean journalIsBroken;

    OldDirectory(Path path, UUID cluster, Consumer<String> warnings) {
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
            requireCluster(cluster, warnings);
            files.replay(salvage::replay, damage -> {
                salvage.journalIsBroken();
                journalIsBroken = true;
                warnings.accept("The journal in " + path + " has damage: " + damage + ".");
            });
        } catch (RuntimeException e) {
            files.close();
            throw e;
        }
    }

    Path path() {
        return path;
    }

    <T> List<RecoveryPlan.Copy<T>> copiesOf(StreamName stream, T holder) {
        return salvage.copiesOf(stream, holder, Salvage.PART_BYTES);
    }

    /**
     * Gives the record of every stream that the directory knows of, a page at a time, and some of them twice.
     *
     * @return whether damage has hidden none
     */
    boolean forEachRecord(int pageStreams, Consumer<List<StreamEntry>> action) {
        boolean complete = true;
        List<StreamName> replayed = salvage.replayedStreams();
        for (int from = 0; from < replayed.size(); from += pageStreams) {
            complete &= give(replayed.subList(from, Math.min(replayed.size(), from + pageStreams)), action);
        }
        StreamName after = null;
        do {
            List<SealedState> page;
            try {
                page = files.states().scan(after, pageStreams);
            } catch (DamagedException | UncheckedIOException e) {
                return false;
            }
            complete &= give(page.stream().map(SealedState::stream).toList(), action);
            after = SealedState.resumeAfter(page, pageStreams);
        } while (after != null);
        return complete && !journalIsBroken;
    }

    private boolean give(List<StreamName> streams, Consumer<List<StreamEntry>> action) {
        List<StreamEntry> known = streams.stream()
                .map(stream -> new StreamEntry(stream, salvage.recordOf(stream)))
                .filter(entry -> entry.record().exists())
                .toList();
        if (!known.isEmpty()) {
            action.accept(known);
        }
        return known.size() == streams.size();
    }

    @Override
    public void close() {
        files.close();
    }

    private void requireCluster(UUID cluster, Consumer<String> warnings) {
        UUID own;
        try {
            Identity identity = files.identity();
            own = identity == null ? null : identity.cluster();
        } catch (DamagedException e) {
            own = null;
        }
        if (own == null) {
            warnings.accept("Nothing in " + path + " says which cluster it is from.");
        } else if (!own.equals(cluster)) {
            throw new IllegalArgumentException(path + " is from another cluster, " + own
                    + ". If that one's registry is gone for good, see --former-cluster");
        }
    }
}
