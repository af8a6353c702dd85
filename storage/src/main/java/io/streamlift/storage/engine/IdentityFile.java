package io.streamlift.storage.engine;

import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.rebuild.NodeFacts;
import io.streamlift.protocol.wire.Bytes;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.UnsupportedFormatException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.storage.DamagedException;
import io.streamlift.storage.Identity;
import io.streamlift.storage.file.Checksums;
import io.streamlift.storage.file.Folder;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The file that says whose directory this is: a format number, the identity, and a CRC.
 *
 * <p>It is also what completes a new directory. It is written under another name before the journal and the store are
 * created, and renamed afterwards. So a half-made directory is blank, while in any other all three must be there.
 */
public final class IdentityFile {
    private static final String NAME = "identity";
    private static final String UNFINISHED = "identity.first";
    /** That of the whole directory. It rises with each release that writes anything which the one before cannot read. */
    private static final int FORMAT = 5;

    private static final int FIRST_RELEASED_FORMAT = 4;

    static final int MAX_BYTES = 1 << 20;

    private IdentityFile() {}

    /** As {@link NodeStorage#identity}. */
    public static @Nullable Identity load(Folder folder) {
        List<String> names = folder.list();
        if (names.contains(NAME)) {
            return decode(folder.read(NAME, MAX_BYTES));
        }
        if (names.stream().anyMatch(name -> name.startsWith(UNFINISHED)) || names.isEmpty()) {
            return null;
        }
        throw new DamagedException("the directory holds data but no identity");
    }

    /** For a directory whose identity has been loaded. */
    static boolean hasEarlierFormat(Folder folder) {
        return folder.read(NAME, MAX_BYTES)[0] != FORMAT;
    }

    static boolean exists(Folder folder) {
        return folder.list().contains(NAME);
    }

    static void saveFirst(Folder folder, Identity identity, Runnable createTheRest) {
        folder.replace(UNFINISHED, encode(identity));
        createTheRest.run();
        folder.rename(UNFINISHED, NAME);
    }

    static void save(Folder folder, Identity identity) {
        folder.replace(NAME, encode(identity));
    }

    static byte[] encode(Identity identity) {
        WireWriter out = new WireWriter();
        out.u8(FORMAT);
        out.uuid(identity.token());
        UUID cluster = identity.cluster();
        out.bool(cluster != null);
        if (cluster != null) {
            out.uuid(cluster);
        }
        out.varint(identity.boot());
        out.varint(identity.registryPosition());
        out.bool(identity.nothingToTrim());
        out.varint(identity.clockMillis());
        out.varint(identity.node());
        identity.vacated().write(out);
        out.varint(identity.clusterVersion());
        NodeFacts facts = identity.facts();
        if (facts != null && identity.clusterVersion() >= ClusterVersion.FOURTH) {
            facts.write(out);
        }
        out.fixed32(Checksums.of(out.array(), 0, out.size()));
        return out.toByteArray();
    }

    static Identity decode(byte[] bytes) {
        int length = bytes.length - Integer.BYTES;
        if (length <= 0 || Bytes.getInt(bytes, length) != Checksums.of(bytes, 0, length)) {
            throw new DamagedException("the identity file fails its checksum");
        }
        WireReader in = new WireReader(bytes, 0, length);
        int format = in.u8();
        if (format < FIRST_RELEASED_FORMAT || format > FORMAT) {
            throw new UnsupportedFormatException("the data directory has format " + format);
        }
        try {
            // The first release wrote none of the last five fields, and the next two did not write the last.
            return new Identity(
                    in.uuid(),
                    in.bool() ? in.uuid() : null,
                    in.varint(),
                    in.varlong(),
                    in.bool(),
                    in.hasMore() ? in.varlong() : 0,
                    in.hasMore() ? in.varint() : NodeList.NOBODY,
                    in.hasMore() ? NodeList.read(in) : NodeList.EMPTY,
                    in.hasMore() ? in.varint() : 0,
                    in.hasMore() ? NodeFacts.read(in) : null);
        } catch (MalformedException e) {
            throw new DamagedException("the identity file is malformed", e);
        }
    }
}
