package io.streamlift.gateway.access;

import io.streamlift.protocol.file.DurableFiles;
import io.streamlift.protocol.registry.NodeRequest.AddAuditNotes;
import io.streamlift.protocol.registry.RegistryCodec;
import io.streamlift.protocol.wire.Frames;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file in which a node keeps the notes that the audit trail has yet to get. It holds one checksummed frame for each request, and exists
 * only while some wait. It is replaced whole, in the background, and a write that fails is tried again.
 */
final class AuditFile {
    private static final Logger LOG = LoggerFactory.getLogger(AuditFile.class);

    /** A registry that works has the notes by then, so there is nothing to write. */
    private static final Executor SOON =
            CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS, Thread::startVirtualThread);

    private final Path path;
    private final Supplier<List<AddAuditNotes>> contents;

    /** Completes once the next write to begin has succeeded. Null if none is wanted. */
    private @Nullable CompletableFuture<Void> nextWrite;

    private boolean isWriting;
    private boolean isFailing;

    AuditFile(Path path, Supplier<List<AddAuditNotes>> contents) {
        this.path = path;
        this.contents = contents;
    }

    /** What an earlier process has left. Damage costs the notes that it has hit, and does not keep the node from serving. */
    List<AddAuditNotes> read() {
        List<AddAuditNotes> found = new ArrayList<>();
        try {
            byte[] bytes = Files.exists(path) ? Files.readAllBytes(path) : new byte[0];
            for (WireReader in = new WireReader(bytes); in.hasMore(); ) {
                int length = Frames.checkLength(in.fixed32(), in.remaining());
                int checksum = in.fixed32();
                int start = in.position();
                in.skip(length);
                try {
                    Frames.verify(checksum, bytes, start, length);
                    found.add((AddAuditNotes) RegistryCodec.readRequest(new WireReader(bytes, start, length)));
                } catch (MalformedException e) {
                    reportLoss(e);
                }
            }
        } catch (IOException | MalformedException e) {
            reportLoss(e);
        }
        return found;
    }

    /** Completes once the disk has the contents as they are now, or later ones. */
    synchronized CompletableFuture<Void> saveSoon() {
        if (nextWrite == null) {
            nextWrite = new CompletableFuture<>();
        }
        if (!isWriting) {
            isWriting = true;
            SOON.execute(this::save);
        }
        return nextWrite;
    }

    private void save() {
        CompletableFuture<Void> wanted = takeNextWrite();
        if (wanted == null) {
            return;
        }
        try {
            write(contents.get());
            isFailing = false;
            wanted.complete(null);
        } catch (IOException e) {
            if (!isFailing) {
                LOG.warn("Cannot save notes for the audit trail in {}, and will go on trying: {}", path, e.toString());
            }
            isFailing = true;
            // Their answers do not wait for long, and the notes stay in the contents.
            var _ = saveSoon();
        }
        SOON.execute(this::save);
    }

    private synchronized @Nullable CompletableFuture<Void> takeNextWrite() {
        CompletableFuture<Void> wanted = nextWrite;
        nextWrite = null;
        isWriting = wanted != null;
        return wanted;
    }

    private void write(List<AddAuditNotes> requests) throws IOException {
        if (requests.isEmpty()) {
            if (Files.deleteIfExists(path)) {
                DurableFiles.flushParentOf(path);
            }
            return;
        }
        WireWriter out = new WireWriter();
        for (AddAuditNotes request : requests) {
            int start = Frames.begin(out);
            RegistryCodec.writeRequest(request, out);
            Frames.end(out, start);
        }
        DurableFiles.replace(path, out.toByteArray());
    }

    private void reportLoss(Exception cause) {
        LOG.error(
                "Part of {} cannot be read, so the audit trail may lack erasures or deletions: {}",
                path,
                cause.toString());
    }
}
