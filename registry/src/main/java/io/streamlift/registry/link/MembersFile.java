package io.streamlift.registry.link;

import io.streamlift.protocol.file.DurableFiles;
import io.streamlift.protocol.wire.Hello;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file in which a node keeps the registry members that it last knew, so that it finds them after a restart even if
 * none is at a configured address any more. The first line is the cluster's id, and each further line an address. It is
 * only a hint, so a file that cannot be read or written stops nothing. A write that fails is tried again.
 */
public final class MembersFile {
    private static final Logger LOG = LoggerFactory.getLogger(MembersFile.class);

    private static final Duration RETRY_AFTER = Duration.ofSeconds(1);

    /** The addresses of one cluster's registry members. */
    record Contents(UUID cluster, List<String> addresses) {
        static final Contents NONE = new Contents(Hello.ANY_CLUSTER, List.of());
    }

    private final Path path;
    private Contents latest;
    private boolean writing;
    private boolean closed;

    /** Reads the file, if there is one. */
    public MembersFile(Path path) {
        this.path = path;
        latest = Files.notExists(path) ? Contents.NONE : read(path);
    }

    /** Where the node keeps its {@link MarkFile}. */
    Path markPath() {
        return path.resolveSibling(path.getFileName() + ".mark");
    }

    /** A file of the same form beside this one, with some peers that could relay for the node at its next start. */
    MembersFile relays() {
        return new MembersFile(path.resolveSibling(path.getFileName() + ".relays"));
    }

    synchronized Contents contents() {
        return latest;
    }

    /** Writes in the background, so that a slow disk holds up no heartbeat. */
    synchronized void save(Contents contents) {
        if (!contents.equals(latest)) {
            latest = contents;
            if (!writing) {
                writing = true;
                Thread.startVirtualThread(this::writeUntilSaved);
            }
        }
    }

    /** Gives up a write that has failed. */
    synchronized void close() {
        closed = true;
    }

    private void writeUntilSaved() {
        boolean warned = false;
        while (true) {
            Contents contents = contents();
            try {
                DurableFiles.replace(path, contents.cluster + "\n" + String.join("\n", contents.addresses) + "\n");
                if (endsWriting(contents)) {
                    return;
                }
            } catch (IOException e) {
                if (!warned) {
                    LOG.warn("Cannot save the registry's members in {}, and will go on trying: {}", path, e.toString());
                }
                warned = true;
                LockSupport.parkNanos(RETRY_AFTER.toNanos());
                if (isClosed()) {
                    return;
                }
            }
        }
    }

    private synchronized boolean endsWriting(Contents written) {
        writing = !written.equals(latest);
        return !writing;
    }

    private synchronized boolean isClosed() {
        return closed;
    }

    private static Contents read(Path path) {
        try {
            List<String> lines = Files.readAllLines(path);
            List<String> addresses = lines.stream().skip(1).toList();
            return lines.isEmpty() ? Contents.NONE : new Contents(UUID.fromString(lines.getFirst()), addresses);
        } catch (IOException | IllegalArgumentException e) {
            LOG.warn("Ignoring {}, which cannot be read: {}", path, e.toString());
            return Contents.NONE;
        }
    }
}
