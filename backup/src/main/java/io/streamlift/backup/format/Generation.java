package io.streamlift.backup.format;

import com.github.luben.zstd.Zstd;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The files of one run of a backup. Its indexes list every stream, in name order, and its data files hold the events that no earlier
 * generation has.
 */
public record Generation(Part part, Path partDirectory, int number) {
    private static final String RESTORED_INTO = "restored-into-";

    public boolean isFinished() {
        return !Files.notExists(manifestFile());
    }

    private Manifest manifest() {
        return Manifest.read(CheckedFile.read(manifestFile()).payload());
    }

    public void finish(Manifest manifest) {
        CheckedFile.write(manifestFile(), manifest::write);
    }

    /** Notes that it is being restored into that cluster, and says whether no other is noted. Says no if the note cannot be written. */
    public boolean claimFor(UUID cluster) {
        String note = RESTORED_INTO + cluster;
        try {
            if (Files.notExists(directory().resolve(note))) {
                DurableFiles.write(directory().resolve(note), _ -> {});
            }
        } catch (IOException readOnly) {
            return false;
        }
        return BackupDirectory.namesIn(directory()).stream()
                .noneMatch(name -> name.startsWith(RESTORED_INTO) && !name.startsWith(note));
    }

    /** A time of day by which its streams had been read. No manifest says that, so it goes by the file's own time. */
    public long readByMillis() {
        try {
            long begunMillis = soundManifest().map(Manifest::begunMillis).orElse(0L);
            return Math.max(
                    begunMillis, Files.getLastModifiedTime(manifestFile()).toMillis());
        } catch (IOException unfinished) {
            return System.currentTimeMillis();
        }
    }

    /** Empty if the generation is unfinished, or the file is damaged. */
    public Optional<Manifest> soundManifest() {
        return unlessDamaged(this::manifest, _ -> {});
    }

    /**
     * The streams in name order, a segment at a time. An unfinished generation gives as much as it had made durable.
     *
     * @param gaps is told of whatever keeps streams from being listed. A damaged index is passed over
     */
    public Iterator<List<SavedStream>> segments(Consumer<String> gaps) {
        Optional<Manifest> manifest = isFinished() ? unlessDamaged(this::manifest, gaps) : Optional.empty();
        manifest.ifPresent(sound -> sound.gaps().forEach(gaps));
        return manifest.map(sound -> IntStream.range(0, sound.indexChecksums().size()))
                .orElseGet(this::indexesPresent)
                .mapToObj(segment -> unlessDamaged(
                                () -> readIndex(segment, manifest),
                                damage -> gaps.accept(damage + "; the streams that it lists are left out"))
                        .orElse(List.of()))
                .iterator();
    }

    /**
     * What a restore gives back: the {@link #segments}, with all that earlier generations have of the streams that could not be read.
     * The second release left that out of a full generation.
     */
    public void forEachSegment(Consumer<String> gaps, Consumer<List<SavedStream>> taker) {
        EarlierStreams earlier = new EarlierStreams(BackupDirectory.generationsIn(part, partDirectory).stream()
                .filter(other -> other.number < number)
                .toList());
        segments(gaps)
                .forEachRemaining(segment -> taker.accept(segment.stream()
                        .map(saved ->
                                saved.problem().isEmpty() || !saved.extents().isEmpty() ? saved : earlier.fillIn(saved))
                        .toList()));
    }

    /** Tests whether it has an entry for a stream. Names must be asked for in rising order. */
    public Predicate<StreamName> listsInTurn() {
        var cursor = new EarlierStreams.Cursor(this);
        return name -> cursor.advanceTo(name) != null;
    }

    /** Reads and checks an extent that one of its indexes names. */
    public EventBlock read(Extent extent) {
        Path file = fileOf(extent);
        ByteBuffer frame = ByteBuffer.allocate(extent.storedBytes());
        try (FileChannel channel = FileChannel.open(file)) {
            while (frame.hasRemaining()) {
                if (channel.read(frame, extent.offset() + frame.position()) < 0) {
                    throw BackupException.damaged(file, "is cut short");
                }
            }
        } catch (IOException e) {
            throw BackupException.unreadable(file, e);
        }
        if (CheckedFile.checksum(frame.array(), extent.storedBytes()) != extent.checksum()) {
            throw BackupException.damaged(file, "fails its checksum at offset " + extent.offset());
        }
        return EventBlock.decode(Zstd.decompress(frame.array(), extent.eventBytes()));
    }

    /** The data file of an extent of any generation of the same part. */
    Path fileOf(Extent extent) {
        return new Generation(part, partDirectory, extent.generation()).dataFile(extent.segment());
    }

    Path directory() {
        return partDirectory.resolve(sixDigits(number));
    }

    Path dataFile(int segment) {
        return directory().resolve(sixDigits(segment) + ".data");
    }

    Path indexFile(int segment) {
        return directory().resolve(sixDigits(segment) + ".index");
    }

    private Path manifestFile() {
        return directory().resolve("manifest");
    }

    private IntStream indexesPresent() {
        return BackupDirectory.namesIn(directory()).stream()
                .filter(name -> name.matches("[0-9]{6}\\.index"))
                .mapToInt(name -> Integer.parseInt(name.substring(0, 6)));
    }

    static <T> Optional<T> unlessDamaged(Supplier<T> read, Consumer<String> damage) {
        try {
            return Optional.of(read.get());
        } catch (BackupException e) {
            damage.accept(String.valueOf(e.getMessage()));
            return Optional.empty();
        }
    }

    private List<SavedStream> readIndex(int segment, Optional<Manifest> manifest) {
        CheckedFile.Content index = CheckedFile.read(indexFile(segment));
        if (manifest.isPresent()
                && index.checksum() != manifest.get().indexChecksums().get(segment)) {
            throw BackupException.damaged(indexFile(segment), "is not the file that the manifest names");
        }
        return SavedStream.readAll(index.payload());
    }

    private static String sixDigits(int number) {
        return String.format(Locale.ROOT, "%06d", number);
    }
}
