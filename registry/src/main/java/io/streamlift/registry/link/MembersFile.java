package io.streamlift.registry.link;

import io.streamlift.protocol.wire.Hello;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.util.AtomicFileOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file in which a node keeps the registry members that it last knew, so that it finds them after a restart even if
 * none is at a configured address any more. The first line is the cluster's id, and each further line an address. It is
 * only a hint, so a file that cannot be read or written stops nothing.
 */
public final class MembersFile {
    private static final Logger LOG = LoggerFactory.getLogger(MembersFile.class);

    /** The addresses of one cluster's registry members. */
    record Contents(UUID cluster, List<String> addresses) {
        static final Contents NONE = new Contents(Hello.ANY_CLUSTER, List.of());
    }

    private final Path path;
    private Contents latest;
    private CompletableFuture<Void> written = CompletableFuture.completedFuture(null);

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

    Contents contents() {
        return latest;
    }

    /** Writes in the background, in order, so that a slow disk holds up no heartbeat. For the link's thread. */
    void save(Contents contents) {
        if (!contents.equals(latest)) {
            latest = contents;
            written = written.thenRunAsync(() -> write(contents), Thread::startVirtualThread);
        }
    }

    private void write(Contents contents) {
        String text = contents.cluster + "\n" + String.join("\n", contents.addresses) + "\n";
        try (OutputStream out = new AtomicFileOutputStream(path.toFile())) {
            out.write(text.getBytes(StandardCharsets.UTF_8));
        } catch (IOException e) {
            LOG.warn("Cannot save the registry's members in {}; keep --registry up to date: {}", path, e.toString());
        }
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
