package io.streamlift.backup.format;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;

/** A backup is damaged, unfinished or not the one that was meant. The message is for the operator. */
public final class BackupException extends RuntimeException {
    public BackupException(String message) {
        super(message);
    }

    static BackupException damaged(String file, String how) {
        return new BackupException("the backup is damaged: " + file + " " + how);
    }

    /** Whatever the reason, a file that cannot be read costs only what it holds. */
    static BackupException unreadable(String file, IOException cause) {
        return damaged(
                file,
                switch (cause) {
                    case NoSuchFileException _ -> "is missing";
                    case EOFException _ -> "is cut short";
                    default -> "cannot be read: " + cause;
                });
    }

    /** Names the file, since the exception's own message may be no more than its path. */
    static RuntimeException of(String file, IOException cause) {
        String reason = cause.getClass() == IOException.class ? cause.getMessage() : cause.toString();
        return new UncheckedIOException("cannot use " + file + ": " + reason, cause);
    }
}
