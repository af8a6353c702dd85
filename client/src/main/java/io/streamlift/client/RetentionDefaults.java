package io.streamlift.client;

import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.registry.AdminRequest.ListRetentionDefaults;
import io.streamlift.protocol.registry.AdminRequest.SetRetentionDefault;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RetentionDefault;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The limits with which new streams are created, by the longest prefix of their names. Changing one changes no stream that exists.
 * It needs the admin right on the prefix, and fails as any call of {@link Admin} does.
 */
public final class RetentionDefaults {
    private final Admin admin;

    RetentionDefaults(Admin admin) {
        this.admin = admin;
    }

    /** Those that the client may change, in the order of their prefixes. */
    public CompletableFuture<List<RetentionDefault>> list() {
        return admin.send(new ListRetentionDefaults(), RegistryReply.RetentionDefaults.class)
                .thenApply(RegistryReply.RetentionDefaults::defaults);
    }

    /** Each limit is {@link Retention#UNLIMITED} for none. With neither, the prefix is exempt from the default of a shorter one. */
    public CompletableFuture<Void> set(String prefix, long maxAgeMillis, long maxCount) {
        return change(new RetentionDefault(prefix, maxAgeMillis, maxCount, 0), false);
    }

    public CompletableFuture<Void> remove(String prefix) {
        return change(new RetentionDefault(prefix, Retention.UNLIMITED, Retention.UNLIMITED, 0), true);
    }

    private CompletableFuture<Void> change(RetentionDefault wanted, boolean remove) {
        return admin.send(
                        new SetRetentionDefault(wanted, remove, SetRetentionDefault.ANY_VERSION),
                        RegistryReply.RetentionDefaults.class)
                .thenAccept(done -> {});
    }
}
