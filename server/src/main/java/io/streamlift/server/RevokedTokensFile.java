package io.streamlift.server;

import io.streamlift.protocol.access.TokenInfo;
import io.streamlift.protocol.file.DurableFiles;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.storage.disk.DiskStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file in which a node keeps the tokens that it knows to be revoked. A rebuild of the registry and a salvage read it, since an export
 * or a backup may be from before a revocation. It is the list of {@link RememberedTokens}, after that list's CRC-32C.
 */
public final class RevokedTokensFile {
    private static final Logger LOG = LoggerFactory.getLogger(RevokedTokensFile.class);
    private static final Duration RETRY_PAUSE = Duration.ofSeconds(5);

    private final Path file;

    // Guarded by this.
    private List<TokenInfo> wanted = List.of();
    private boolean isWriting;

    RevokedTokensFile(Path dataDirectory) {
        file = dataDirectory.resolve(DiskStorage.REVOKED_TOKENS);
        try {
            wanted = readAll(file);
        } catch (IOException e) {
            LOG.warn("Cannot read the revoked tokens, and will save them anew: {}", e.toString());
        }
    }

    /** The list is empty if the node has known of none. Throws {@link IOException} if the file cannot be read, or is damaged. */
    public static List<TokenInfo> read(Path dataDirectory) throws IOException {
        return readAll(dataDirectory.resolve(DiskStorage.REVOKED_TOKENS)).stream()
                .filter(TokenInfo::revoked)
                .toList();
    }

    private static List<TokenInfo> readAll(Path file) throws IOException {
        if (Files.notExists(file)) {
            return List.of();
        }
        try {
            WireReader in = new WireReader(Files.readAllBytes(file));
            int checksum = in.fixed32();
            byte[] list = in.bytes();
            if (checksum != checksumOf(list)) {
                throw new IOException(file + " fails its checksum");
            }
            return new WireReader(list).list(TokenInfo::read);
        } catch (MalformedException e) {
            throw new IOException(file + " is damaged", e);
        }
    }

    /** Takes each new table of tokens, on any thread, and writes in the background. */
    synchronized void save(List<TokenInfo> table) {
        List<TokenInfo> remembered = RememberedTokens.after(wanted, table, System.currentTimeMillis());
        if (!remembered.equals(wanted)) {
            wanted = remembered;
            if (!isWriting) {
                isWriting = true;
                Thread.startVirtualThread(this::writeUntilCurrent);
            }
        }
    }

    private void writeUntilCurrent() {
        for (boolean hasFailed = false; ; ) {
            List<TokenInfo> tokens = wanted();
            try {
                DurableFiles.replace(file, encode(tokens));
                if (endsWith(tokens)) {
                    return;
                }
            } catch (IOException e) {
                if (!hasFailed) {
                    LOG.warn("Cannot save the revoked tokens in {}, and will keep trying: {}", file, e.toString());
                }
                hasFailed = true;
                LockSupport.parkNanos(RETRY_PAUSE.toNanos());
            }
        }
    }

    private synchronized List<TokenInfo> wanted() {
        return wanted;
    }

    private synchronized boolean endsWith(List<TokenInfo> written) {
        isWriting = !written.equals(wanted);
        return !isWriting;
    }

    private static byte[] encode(List<TokenInfo> tokens) {
        WireWriter list = new WireWriter();
        list.list(tokens, TokenInfo::write);
        byte[] bytes = list.toByteArray();
        WireWriter out = new WireWriter();
        out.fixed32(checksumOf(bytes));
        out.bytes(bytes);
        return out.toByteArray();
    }

    private static int checksumOf(byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }
}
