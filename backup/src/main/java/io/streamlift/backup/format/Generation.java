package io.streamlift.backup.format;

import com.github.luben.zstd.Zstd;
import io.streamlift.backup.store.BackupStore;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The files of one run of a backup. Its indexes list every stream, in name order, and its data files hold the events that no earlier
 * generation has.
 */
public record Generation(BackupDirectory directory, Part part, int number) {
    private static final String RESTORED_INTO = "restored-into-";

    public boolean isFinished() {
        try {
            return store().find(manifestFile()).isPresent();
        } catch (IOException damaged) {
            return true;
        }
    }

    private Manifest manifest() {
        return Manifest.read(CheckedFile.read(store(), manifestFile()).payload());
    }

    public void finish(Manifest manifest) {
        CheckedFile.write(store(), manifestFile(), manifest::write);
    }

    /** Notes that it is being restored into that cluster, and says whether no other is noted. Says no if the note cannot be written. */
    public boolean claimFor(UUID cluster) {
        String note = RESTORED_INTO + cluster;
        try {
            if (store().find(file(note)).isEmpty()) {
                store().replace(file(note), new byte[0]);
            }
        } catch (IOException readOnly) {
            return false;
        }
        return directory.namesIn(folder()).noneMatch(name -> name.startsWith(RESTORED_INTO) && !name.startsWith(note));
    }

    /** A time of day by which its streams had been read. No manifest says that, so it goes by the file's own time. */
    public long readByMillis() {
        try {
            long begunMillis = soundManifest().map(Manifest::begunMillis).orElse(0L);
            return store().find(manifestFile())
                    .map(file -> Math.max(begunMillis, file.modifiedMillis()))
                    .orElseGet(System::currentTimeMillis);
        } catch (IOException damaged) {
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
        NavigableMap<Integer, String> files = manifest.map(this::indexesNamedIn).orElseGet(this::indexesPresent);
        return files.entrySet().stream()
                .map(index -> unlessDamaged(
                                () -> readIndex(index.getKey(), index.getValue(), manifest),
                                damage -> gaps.accept(damage + "; the streams that it lists are left out"))
                        .orElse(List.of()))
                .iterator();
    }

    /**
     * What a restore gives back: the {@link #segments}, with all that earlier generations have of the streams that could not be read.
     * The second release left that out of a full generation.
     */
    public void forEachSegment(Consumer<String> gaps, Consumer<List<SavedStream>> taker) {
        EarlierStreams earlier = new EarlierStreams(directory.generations(part).stream()
                .filter(other -> other.number < number)
                .toList());
        segments(gaps)
                .forEachRemaining(segment -> taker.accept(segment.stream()
                        .map(saved ->
                                saved.problem().isEmpty() || !saved.extents().isEmpty() ? saved : earlier.fillIn(saved))
                        .toList()));
    }

    /** Whether it is whole and needs no other generation, as after {@code --full}. */
    public boolean standsAlone() {
        AtomicBoolean hasGaps = new AtomicBoolean();
        return isFinished()
                && !hasEntry(
                        _ -> hasGaps.set(true),
                        saved -> !saved.problem().isEmpty() || saved.needsGenerationBefore(number))
                && !hasGaps.get();
    }

    /** Whether some of its events lie in the files of a generation before that one. */
    public boolean needsGenerationBefore(Generation other) {
        return hasEntry(_ -> {}, saved -> saved.needsGenerationBefore(other.number));
    }

    /** Whether some stream had been recovered by force, or restored. */
    public boolean hasRecoveredStream() {
        return hasEntry(_ -> {}, saved -> saved.recovery().epoch() != 0);
    }

    private boolean hasEntry(Consumer<String> gaps, Predicate<SavedStream> wanted) {
        for (Iterator<List<SavedStream>> segments = segments(gaps); segments.hasNext(); ) {
            if (segments.next().stream().anyMatch(wanted)) {
                return true;
            }
        }
        return false;
    }

    /** Takes its number for a run that begins at that time of day, unless another run has. */
    boolean claim(UUID run, long begunMillis) throws IOException {
        return store().create(claimFile(), CheckedFile.encode(out -> {
            out.uuid(run);
            out.varint(begunMillis);
        }));
    }

    /** When its run began, whether or not that has finished. Releases before 0.5.0 said so only once it had. */
    Optional<Long> begunMillis() {
        return soundManifest()
                .map(Manifest::begunMillis)
                .or(() -> unlessDamaged(
                                () -> CheckedFile.read(store(), claimFile()).payload(), _ -> {})
                        .flatMap(claim -> {
                            var _ = claim.uuid();
                            return claim.hasMore() ? Optional.of(claim.varlong()) : Optional.empty();
                        }));
    }

    /** Tests whether it has an entry for a stream. Names must be asked for in rising order. */
    public Predicate<StreamName> listsInTurn() {
        var entries = entriesInTurn();
        return name -> entries.apply(name).isPresent();
    }

    /** Gives its entry for a stream. Names must be asked for in rising order. */
    public Function<StreamName, Optional<SavedStream>> entriesInTurn() {
        var cursor = new EarlierStreams.Cursor(this);
        return name -> Optional.ofNullable(cursor.advanceTo(name));
    }

    /** Reads and checks an extent that one of its indexes names. */
    public EventBlock read(Extent extent) {
        String key = fileOf(extent);
        byte[] frame;
        try {
            frame = directory.data().read(key, extent.offset(), extent.storedBytes());
        } catch (IOException e) {
            throw BackupException.unreadable(store().locate(key), e);
        }
        if (CheckedFile.checksum(frame, frame.length) != extent.checksum()) {
            throw BackupException.damaged(store().locate(key), "fails its checksum at offset " + extent.offset());
        }
        return EventBlock.decode(Zstd.decompress(frame, extent.eventBytes()));
    }

    /** Deletes its files. The manifest goes first, so that what an interruption leaves does not pass for a finished generation. */
    public void delete() {
        try {
            store().delete(manifestFile());
            store().deleteFolder(folder());
        } catch (IOException e) {
            throw BackupException.of(store().locate(folder()), e);
        }
    }

    /** Whether the bytes of an extent of any generation of the same part are there. */
    boolean holds(Extent extent) {
        return directory.data().holds(fileOf(extent), extent.offset(), extent.storedBytes());
    }

    String dataFile(int segment) {
        return file(sixDigits(segment) + ".data");
    }

    String indexFile(int segment) {
        return file(sixDigits(segment) + ".index");
    }

    String checkpointFile(int segment) {
        return file(sixDigits(segment) + ".checkpoint");
    }

    String file(String name) {
        return folder() + "/" + name;
    }

    private String folder() {
        return part.directoryName() + "/" + sixDigits(number);
    }

    private String fileOf(Extent extent) {
        return new Generation(directory, part, extent.generation()).dataFile(extent.segment());
    }

    private String claimFile() {
        return file("claim");
    }

    private String manifestFile() {
        return file("manifest");
    }

    private BackupStore store() {
        return directory.store();
    }

    private NavigableMap<Integer, String> indexesNamedIn(Manifest manifest) {
        NavigableMap<Integer, String> files = new TreeMap<>();
        IntStream.range(0, manifest.indexChecksums().size()).forEach(segment -> files.put(segment, indexFile(segment)));
        return files;
    }

    /** An index sorts after its checkpoint, and so takes its place. */
    private NavigableMap<Integer, String> indexesPresent() {
        NavigableMap<Integer, String> files = new TreeMap<>();
        directory
                .namesIn(folder())
                .filter(name -> name.matches("[0-9]{6}\\.(checkpoint|index)"))
                .forEach(name -> files.put(Integer.parseInt(name.substring(0, 6)), file(name)));
        return files;
    }

    static <T> Optional<T> unlessDamaged(Supplier<T> read, Consumer<String> damage) {
        try {
            return Optional.of(read.get());
        } catch (BackupException e) {
            damage.accept(String.valueOf(e.getMessage()));
            return Optional.empty();
        }
    }

    private List<SavedStream> readIndex(int segment, String key, Optional<Manifest> manifest) {
        CheckedFile.Content index = CheckedFile.read(store(), key);
        if (manifest.isPresent()
                && index.checksum() != manifest.get().indexChecksums().get(segment)) {
            throw BackupException.damaged(store().locate(key), "is not the file that the manifest names");
        }
        return SavedStream.readAll(index.payload());
    }

    private static String sixDigits(int number) {
        String digits = Integer.toString(number);
        return "0".repeat(Math.max(0, 6 - digits.length())) + digits;
    }
}
