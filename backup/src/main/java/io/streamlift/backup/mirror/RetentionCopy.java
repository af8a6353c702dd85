package io.streamlift.backup.mirror;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.StreamMetadata;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Gives a standby's stream its first position, its limits and its metadata. Each change says whether it was made, or was not needed. */
final class RetentionCopy {
    private final StreamPair pair;
    private boolean wantsMetadata;
    private boolean hasOwnMetadata;

    RetentionCopy(StreamPair pair, boolean wantsMetadata) {
        this.pair = pair;
        this.wantsMetadata = wantsMetadata;
    }

    /** Has the next {@link #copyMetadata} compare it. */
    void doubtMetadata() {
        wantsMetadata = true;
    }

    /** Whether the standby was found to have metadata, and the source none. It cannot be removed. */
    boolean hasOwnMetadata() {
        return hasOwnMetadata;
    }

    /** Whether the stream has those limits and nothing below that position, and has been truncated as far as that allows. */
    boolean keeps(long firstPosition, Retention limits) {
        Retention own = pair.copy.retention();
        return own.hasLimitsOf(limits)
                && own.firstPosition() >= firstPosition
                && own.truncatedBelow() >= truncationOf(firstPosition, limits);
    }

    CompletableFuture<Boolean> retain(long firstPosition, Retention limits) {
        if (keeps(firstPosition, limits)) {
            return completedFuture(true);
        }
        boolean changesLimits = !pair.copy.retention().hasLimitsOf(limits);
        // A change of limits gives the metadata a revision of the standby's own.
        wantsMetadata |= changesLimits;
        var changed = changesLimits ? new RetentionChange.Limits(limits.maxAgeMillis(), limits.maxCount()) : null;
        long before = pair.context.watch().hasFifthVersion() ? truncationOf(firstPosition, limits) : firstPosition;
        return pair.copy.change(pair.standby(), new RetentionChange(before, changed, false).hidingBelow(firstPosition));
    }

    /** Of the events below that position, only those that the source has truncated count as truncated. */
    private static long truncationOf(long firstPosition, Retention source) {
        return Math.min(firstPosition, source.truncatedBelow());
    }

    CompletableFuture<Boolean> copyMetadata() {
        if (!wantsMetadata) {
            return completedFuture(true);
        }
        // The source is asked last, or another mirror could have brought later metadata between the two answers.
        return metadataIn(pair.standby())
                .thenCompose(held -> metadataIn(pair.source()).thenCompose(wanted -> {
                    StreamMetadata latest = wanted.latest();
                    hasOwnMetadata = latest == null && held.latest() != null;
                    return latest == null || Objects.equals(latest, held.latest())
                            ? completedFuture(true)
                            : pair.copy.change(pair.standby(), new RetentionChange(0, null, false).with(latest));
                }))
                .thenApply(isCopied -> {
                    wantsMetadata = !isCopied;
                    return isCopied;
                });
    }

    private CompletableFuture<RegistryReply.Metadata> metadataIn(Cluster cluster) {
        return cluster.ask(new AdminRequest.GetMetadata(pair.name, null), RegistryReply.Metadata.class);
    }
}
