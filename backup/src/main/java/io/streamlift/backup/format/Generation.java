package io.streamlift.backup.format;

import com.github.luben.zstd.Zstd;
import io.streamlift.protocol.stream.EventBlock;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * The files of one run of a backup. Its indexes list every stream, in name order, and its data files hold the events that no earlier
 * generation has.
 */
public record Generation(Part part, Path partDirectory, int number) {
    public boolean isFinished() {
        return !Files.notExists(manifestFile());
    }

    public Manifest manifest() {
        return Manifest.read(CheckedFile.read(manifestFile()).payload());
    }

    public void finish(Manifest manifest) {
        CheckedFile.write(manifestFile(), manifest::write);
    }

    /** The streams in name order, a segment at a time. An unfinished generation gives as much as it had made durable. */
    public Iterator<List<SavedStream>> segments() {
        if (!isFinished()) {
            return BackupDirectory.namesIn(directory()).stream()
                    .filter(name -> name.matches("[0-9]{6}\\.index"))
                    .map(name -> CheckedFile.read(directory().resolve(name))
                            .payload()
                            .list(SavedStream::read))
                    .iterator();
        }
        List<Integer> checksums = manifest().indexChecksums();
        return IntStream.range(0, checksums.size())
                .mapToObj(segment -> readIndex(segment, checksums.get(segment)))
                .iterator();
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
            throw BackupException.of(file, e);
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

    private List<SavedStream> readIndex(int segment, int checksum) {
        CheckedFile.Content index = CheckedFile.read(indexFile(segment));
        if (index.checksum() != checksum) {
            throw BackupException.damaged(indexFile(segment), "is not the file that the manifest names");
        }
        return index.payload().list(SavedStream::read);
    }

    private static String sixDigits(int number) {
        return String.format(Locale.ROOT, "%06d", number);
    }
}
