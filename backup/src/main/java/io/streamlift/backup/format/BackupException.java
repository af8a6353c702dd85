package io.streamlift.backup.format;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** A backup is damaged, unfinished or not the one that was meant. The message is for the operator. */
public final class BackupException extends RuntimeException {
    public BackupException(String message) {
        super(message);
    }

    static BackupException damaged(Path file, String how) {
        return new BackupException("the backup is damaged: " + file + " " + how);
    }

    /** Whatever the reason, a file that cannot be read costs only what it holds. */
    static BackupException unreadable(Path file, IOException cause) {
        return damaged(file, cause instanceof NoSuchFileException ? "is missing" : "cannot be read: " + cause);
    }

    /** Names the file, since the exception's own message may be no more than its path. */
    static RuntimeException of(Path file, IOException cause) {
        return cause instanceof NoSuchFileException
                ? damaged(file, "is missing")
                : new UncheckedIOException("cannot use " + file + ": " + cause, cause);
    }
}
