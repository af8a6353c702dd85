package io.streamlift.backup.mirror;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.streamlift.backup.mirror.Link.Pace;
import io.streamlift.protocol.stream.StreamName;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** One stream in both clusters, as the parts of one {@link StreamMirror} share it. */
final class StreamPair {
    final MirrorContext context;
    final StreamName name;
    final StandbyStream copy;

    /** That of its calls from now on. */
    Pace pace;

    StreamPair(MirrorContext context, StreamName name, StandbyStream copy, Pace pace) {
        this.context = context;
        this.name = name;
        this.copy = copy;
        this.pace = pace;
    }

    Cluster source() {
        return context.source().at(pace);
    }

    Cluster standby() {
        return context.standby().at(pace);
    }

    /** If the change was not made, the round ends, and the next looks at the standby anew. */
    static CompletableFuture<Boolean> then(
            CompletableFuture<Boolean> change, Supplier<CompletableFuture<Boolean>> rest) {
        return change.thenCompose(isMade -> isMade ? rest.get() : completedFuture(false));
    }
}
