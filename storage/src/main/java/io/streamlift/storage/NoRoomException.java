package io.streamlift.storage;

import java.io.IOException;
import java.io.UncheckedIOException;

/** A change that the disk had no room for. It is never a flush, so nothing is in doubt, and the change may be made again. */
public final class NoRoomException extends UncheckedIOException {
    private static final long serialVersionUID = 1;

    public NoRoomException(String message, IOException cause) {
        super(message, cause);
    }
}
