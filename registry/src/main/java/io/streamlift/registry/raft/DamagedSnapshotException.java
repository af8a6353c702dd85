package io.streamlift.registry.raft;

import java.io.IOException;
import java.nio.file.Path;

/** A snapshot fails its checksums. */
public final class DamagedSnapshotException extends IOException {
    DamagedSnapshotException(Path snapshot, Throwable cause) {
        super("the snapshot " + snapshot + " is damaged: " + cause.getMessage(), cause);
    }
}
