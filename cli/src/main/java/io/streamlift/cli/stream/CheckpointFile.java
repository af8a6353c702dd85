package io.streamlift.cli.stream;

import io.streamlift.client.Checkpoint;
import io.streamlift.protocol.file.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;

/** A file with one line, which says how far a tail has come. */
record CheckpointFile(Path path) {
    /** Empty if there is no such file yet. */
    Optional<Checkpoint> read() {
        try {
            return Optional.of(Checkpoint.parse(Files.readString(path).replace("\uFEFF", "")));
        } catch (NoSuchFileException e) {
            return Optional.empty();
        } catch (IOException | IllegalArgumentException e) {
            throw new IllegalArgumentException(path + " holds no checkpoint in UTF-8: " + e.getMessage(), e);
        }
    }

    /** After a power cut the file has this checkpoint or an earlier one, and is never empty. */
    void write(Checkpoint checkpoint) {
        try {
            DurableFiles.replace(path, checkpoint + "\n");
        } catch (IOException e) {
            throw new UncheckedIOException("the checkpoint cannot be written to " + path, e);
        }
    }
}
