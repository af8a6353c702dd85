package io.streamlift.storage.engine;

import io.streamlift.storage.DamagedException;
import io.streamlift.storage.Identity;
import io.streamlift.storage.NodeStorage;
import io.streamlift.storage.file.Folder;
import java.util.UUID;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The file behind {@link NodeStorage#joinToken}. It has the format of an identity. */
public final class JoinToken {
    public static final String NAME = "join-token";

    private static final Logger LOG = LoggerFactory.getLogger(JoinToken.class);

    private JoinToken() {}

    static UUID loadOrCreate(Folder folder, Supplier<UUID> fresh) {
        if (folder.list().contains(NAME)) {
            try {
                return IdentityFile.decode(folder.read(NAME, IdentityFile.MAX_BYTES))
                        .token();
            } catch (DamagedException e) {
                LOG.warn("The file {} is damaged, so the node asks to join under another token", NAME);
            }
        }
        UUID token = fresh.get();
        folder.replace(NAME, IdentityFile.encode(new Identity(token, null, 0, 0, true)));
        return token;
    }

    static void delete(Folder folder) {
        if (folder.list().contains(NAME)) {
            folder.delete(NAME);
        }
    }
}
