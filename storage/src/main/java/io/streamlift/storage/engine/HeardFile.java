package io.streamlift.storage.engine;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.storage.Heard;
import io.streamlift.storage.file.Folder;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What this node has heard of each peer, kept across a restart. It only ever counts against a peer, and nothing waits for it. So a save
 * that fails or is skipped does no harm beyond what it leaves out.
 */
public final class HeardFile {
    private static final Logger LOG = LoggerFactory.getLogger(HeardFile.class);
    private static final String NAME = "heard";

    private final MirroredFile file;
    private final Executor worker;

    /** While it is set, the file belongs to the worker. */
    private volatile boolean saving;

    private volatile byte[] latest = {};
    private volatile boolean behind;

    HeardFile(Folder folder, Executor worker) {
        file = new MirroredFile(folder, NAME);
        this.worker = worker;
    }

    /** By the peer's id. It is empty if the file is missing or damaged. */
    public static Map<Integer, Heard> read(Folder folder) {
        Map<Integer, Heard> peers = new TreeMap<>();
        new MirroredFile(folder, NAME).read(table -> {
            for (WireReader in = new WireReader(table); in.hasMore(); ) {
                int peer = in.varint();
                peers.merge(
                        peer,
                        new Heard(in.varint(), in.varlong(), in.varlong(), in.varlong(), in.varlong()),
                        Heard::and);
            }
        });
        return peers;
    }

    /** Only one thread may call it. That one makes a new file itself, since on a full disk the worker would wait for room. */
    void save(Map<Integer, Heard> peers) {
        latest = encode(peers);
        behind = true;
        if (saving) {
            return;
        }
        if (file.fits(latest)) {
            saving = true;
            worker.execute(() -> {
                flush();
                saving = false;
            });
        } else {
            behind = false;
            write(latest);
        }
    }

    /** Writes what is left to write, unless that needs a new file. */
    void flush() {
        while (behind) {
            behind = false;
            byte[] table = latest;
            if (file.fits(table)) {
                write(table);
            }
        }
    }

    void close() {
        file.close();
    }

    private void write(byte[] table) {
        try {
            file.save(table);
        } catch (UncheckedIOException e) {
            LOG.debug("What this node has heard of its peers was not saved", e);
        }
    }

    private static byte[] encode(Map<Integer, Heard> peers) {
        WireWriter out = new WireWriter();
        peers.forEach((peer, heard) -> {
            out.varint(peer);
            out.varint(heard.boot());
            out.varint(heard.beat());
            out.varint(heard.position());
            out.varint(heard.formerPosition());
            out.varint(heard.round());
        });
        return out.toByteArray();
    }
}
