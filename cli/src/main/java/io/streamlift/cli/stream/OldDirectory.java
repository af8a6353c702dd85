package io.streamlift.cli.stream;

import io.streamlift.node.log.Ballot;
import io.streamlift.node.log.Run;
import io.streamlift.node.log.Salvage;
import io.streamlift.node.log.StreamLog;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.DamagedException;
import io.streamlift.storage.Identity;
import io.streamlift.storage.disk.SetAsideDirectory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;

/** The copies in a directory that no node runs on any more. Changes no file. Any thread may read. */
final class OldDirectory implements AutoCloseable {
    private static final int PART_BYTES = 512 << 10;

    /** Is given consecutive parts of a stream, from the first event that the copy kept. */
    interface Reader {
        void take(long firstPosition, EventBlock events);
    }

    /**
     * What it holds of one stream.
     *
     * @param intactEnd less than the log's end if history is damaged: what follows a hole cannot keep its positions
     */
    record Copy(OldDirectory directory, StreamLog log, long intactEnd) {}

    private final Path path;
    private final SetAsideDirectory files;
    private final Salvage salvage;

    OldDirectory(Path path, UUID cluster, Consumer<String> warnings) {
        if (!SetAsideDirectory.holdsStore(path)) {
            throw new IllegalArgumentException(
                    path
                            + " holds no node's files. Give a set-aside-N, or a retired node's node/, from within a data directory");
        }
        this.path = path;
        files = SetAsideDirectory.open(path);
        salvage = new Salvage(files.states()::load);
        try {
            requireCluster(cluster, warnings);
            String damage = files.replay(salvage::replay);
            if (damage != null) {
                warnings.accept("The journal in " + path + " is used only up to its damage: " + damage);
            }
        } catch (RuntimeException e) {
            files.close();
            throw e;
        }
    }

    Path path() {
        return path;
    }

    Copy copyOf(StreamName stream) {
        return new Copy(this, salvage.logOf(stream), read(stream, (_, _) -> {}));
    }

    /** Returns where the intact events end, or 0 if there are none. */
    long read(StreamName stream, Reader reader) {
        StreamLog log = salvage.logOf(stream);
        long position = log.floor();
        while (position < log.last().position()) {
            List<Run> runs = position >= log.memoryStart()
                    ? List.of(new Run(
                            Ballot.NONE,
                            position,
                            log.events(position, log.last().position(), false, PART_BYTES)))
                    : files.readHistory(stream, position, log.memoryStart(), PART_BYTES).stream()
                            .map(Run::of)
                            .toList();
            if (runs.isEmpty()) {
                break;
            }
            EventBlock part = firstPart(runs, position);
            reader.take(position, part);
            position += part.count();
        }
        return position == log.floor() ? 0 : position;
    }

    @Override
    public void close() {
        files.close();
    }

    private static EventBlock firstPart(List<Run> runs, long from) {
        List<EventBlock> blocks = new ArrayList<>();
        int bytes = 0;
        for (Run run : runs) {
            EventBlock block = run.from(from).events();
            if (bytes > 0 && bytes + block.sizeBytes() > PART_BYTES) {
                break;
            }
            blocks.add(block);
            bytes += block.sizeBytes();
        }
        return EventBlock.concat(blocks);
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
            throw new IllegalArgumentException(path + " is from another cluster, " + own);
        }
    }
}
