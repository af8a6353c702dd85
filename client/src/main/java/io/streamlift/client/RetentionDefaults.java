package io.streamlift.client;

import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.registry.AdminRequest.ListRetentionDefaults;
import io.streamlift.protocol.registry.AdminRequest.SetRetentionDefault;
import io.streamlift.protocol.registry.AdminRequest.SetRetentionDefault.Action;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RetentionDefault;
import io.streamlift.protocol.registry.RetentionRollout;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The limits with which new streams are created, by the longest prefix of their names. Only {@link #setForAll} changes streams that exist.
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
        return change(new RetentionDefault(prefix, maxAgeMillis, maxCount, 0), Action.SET);
    }

    /**
     * The same, and the cluster then gives these limits to every stream under the prefix that no longer prefix's default covers. It
     * completes once that rollout has begun. Any later change of this default stops it.
     */
    public CompletableFuture<Void> setForAll(String prefix, long maxAgeMillis, long maxCount) {
        return change(new RetentionDefault(prefix, maxAgeMillis, maxCount, 0), Action.SET_FOR_ALL);
    }

    /** Those of the present defaults, finished or not. */
    public CompletableFuture<List<RetentionRollout>> rollouts() {
        return admin.send(new ListRetentionDefaults(), RegistryReply.RetentionDefaults.class)
                .thenApply(RegistryReply.RetentionDefaults::rollouts);
    }

    /** Fails as invalid if that very prefix has no default. */
    public CompletableFuture<Void> remove(String prefix) {
        return change(new RetentionDefault(prefix, Retention.UNLIMITED, Retention.UNLIMITED, 0), Action.REMOVE);
    }

    private CompletableFuture<Void> change(RetentionDefault wanted, Action action) {
        return admin.send(
                        new SetRetentionDefault(wanted, action, SetRetentionDefault.ANY_VERSION),
                        RegistryReply.RetentionDefaults.class)
                .thenAccept(done -> {});
    }
}
