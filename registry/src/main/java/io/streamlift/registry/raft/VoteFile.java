package io.streamlift.registry.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.streamlift.protocol.file.DurableFiles;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Properties;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.server.storage.RaftStorageMetadataFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores a member's term and vote, in Ratis's file and format. Ratis's own writer empties the file if the disk is full, does not flush its
 * rename, and may be run by two threads at once (RATIS-2761).
 */
final class VoteFile implements RaftStorageMetadataFile {
    private static final Logger LOG = LoggerFactory.getLogger(VoteFile.class);
    private static final String NAME = "raft-meta";

    private final Path path;
    private final LongSupplier lastLoggedTerm;
    private final BiConsumer<String, Throwable> onFailure;
    private RaftStorageMetadata stored;

    VoteFile(
            Path current,
            RaftStorageMetadata stored,
            LongSupplier lastLoggedTerm,
            BiConsumer<String, Throwable> onFailure) {
        path = current.resolve(NAME);
        this.stored = stored;
        this.lastLoggedTerm = lastLoggedTerm;
        this.onFailure = onFailure;
    }

    /** Gives the file the size at which no election needs free space. */
    synchronized void reserveRoom() throws IOException {
        DurableFiles.replace(path, encode(stored));
    }

    /** Must come before Ratis starts. A member that has lost its vote is like one on an old copy, which its {@link VoteWatermark} covers. */
    static void repair(Path current) throws IOException {
        Path path = current.resolve(NAME);
        if (!Files.notExists(path) && Files.size(path) == 0) {
            LOG.warn(
                    "{} was emptied by a full disk, so this member has lost its last vote. Its log is whole, and it votes again"
                            + " once it has heard from the other members. Until then do not vouch for it",
                    path);
            DurableFiles.replace(path, encode(RaftStorageMetadata.getDefault()));
        }
    }

    /** Ratis asks once it has opened the log, whose terms this member has been in, whatever the file says. */
    @Override
    public synchronized RaftStorageMetadata getMetadata() {
        long logged = lastLoggedTerm.getAsLong();
        return logged > stored.getTerm() ? RaftStorageMetadata.valueOf(logged, null) : stored;
    }

    /** A failure stops the member. Ratis would go on in a term that it has not stored, or stay a candidate with no timer (RATIS-2645). */
    @Override
    public synchronized void persist(RaftStorageMetadata next) throws IOException {
        if (next.equals(stored) || next.getTerm() < stored.getTerm()) {
            return;
        }
        try {
            DurableFiles.overwrite(path, encode(next));
            stored = next;
        } catch (IOException e) {
            onFailure.accept("cannot write this member's vote to " + path, e);
            throw e;
        }
    }

    /** Blank lines fill it up to a sector. */
    private static byte[] encode(RaftStorageMetadata metadata) throws IOException {
        Properties properties = new Properties();
        properties.setProperty("term", Long.toString(metadata.getTerm()));
        properties.setProperty("votedFor", metadata.getVotedFor().toString());
        StringWriter out = new StringWriter();
        properties.store(out, null);
        byte[] text = out.toString().getBytes(UTF_8);
        byte[] bytes = Arrays.copyOf(text, Math.max(text.length, DurableFiles.SECTOR_BYTES));
        Arrays.fill(bytes, text.length, bytes.length, (byte) '\n');
        return bytes;
    }
}
