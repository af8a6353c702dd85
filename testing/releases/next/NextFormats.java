package io.streamlift.node;

import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.wire.MalformedException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The formats of the made-up next release: it deflates journal batches and peer frames. Only writers test the version. */
public enum NextFormats {
    JOURNAL_BATCH,
    PEER_FRAME;

    private static final Logger LOG = LoggerFactory.getLogger(NextFormats.class);

    /** No peer message has this tag, and no stream name this length, so the older release can decode neither. */
    private static final byte[] MARK = {-1, -1, -1, -1};

    private static volatile int flushedVersion;

    private final AtomicBoolean written = new AtomicBoolean();
    private final AtomicBoolean read = new AtomicBoolean();

    /** Takes the cluster version that the node's identity file durably holds. */
    public static void flushed(int version) {
        flushedVersion = version;
    }

    public byte[] write(byte[] plain) {
        if (flushedVersion < ClusterVersion.CURRENT) {
            return plain;
        }
        if (!written.getAndSet(true)) {
            LOG.info("Wrote a {} of the next version", this);
        }
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        bytes.writeBytes(MARK);
        try (OutputStream out = new DeflaterOutputStream(bytes)) {
            out.write(plain);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    public byte[] read(byte[] bytes) {
        if (bytes.length < MARK.length || !Arrays.equals(bytes, 0, MARK.length, MARK, 0, MARK.length)) {
            return bytes;
        }
        if (!read.getAndSet(true)) {
            LOG.info("Read a {} of the next version", this);
        }
        try (InputStream in = new InflaterInputStream(new ByteArrayInputStream(bytes, MARK.length, bytes.length))) {
            return in.readAllBytes();
        } catch (IOException e) {
            throw new MalformedException("a " + this + " does not inflate: " + e.getMessage());
        }
    }
}
