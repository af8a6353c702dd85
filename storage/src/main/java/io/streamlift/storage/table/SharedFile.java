package io.streamlift.storage.table;

import io.streamlift.storage.file.OpenFile;
import java.util.concurrent.atomic.AtomicInteger;

/** A table's open file, which is closed once its opener and every reader have released it. It takes no lock. */
final class SharedFile {
    final OpenFile file;

    /** Set by any reader. A lost update only closes the file a little early. */
    boolean used;

    private final AtomicInteger holders = new AtomicInteger(1);

    SharedFile(OpenFile file) {
        this.file = file;
    }

    /** False if it has been closed. */
    boolean acquire() {
        used = true;
        return holders.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
    }

    void release() {
        if (holders.decrementAndGet() == 0) {
            file.close();
        }
    }
}
