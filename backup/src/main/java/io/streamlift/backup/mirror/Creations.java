package io.streamlift.backup.mirror;

import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.NewStream;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Creates streams on the standby, in one request for all that have come during the last. The streams under way bound its queue. */
final class Creations {
    private record Waiting(NewStream stream, CompletableFuture<Boolean> isNew) {}

    private final Cluster standby;
    private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
    private boolean asking;

    Creations(Cluster standby) {
        this.standby = standby;
    }

    /** Says whether the stream is as it was given. If not, it existed. */
    CompletableFuture<Boolean> create(NewStream stream) {
        Waiting added = new Waiting(stream, new CompletableFuture<>());
        waiting.add(added);
        askIfIdle();
        return added.isNew;
    }

    private void askIfIdle() {
        if (asking || waiting.isEmpty()) {
            return;
        }
        asking = true;
        List<Waiting> batch = new ArrayList<>();
        while (!waiting.isEmpty() && batch.size() < AdminRequest.CreateStreams.MAX_STREAMS) {
            batch.add(waiting.remove());
        }
        var request = new AdminRequest.CreateStreams(
                batch.stream().map(Waiting::stream).toList());
        var _ = standby.ask(request, RegistryReply.Streams.class).whenComplete((reply, failure) -> {
            asking = false;
            askIfIdle();
            if (failure != null) {
                batch.forEach(each -> each.isNew.completeExceptionally(failure));
                return;
            }
            Set<StreamName> existing =
                    reply.streams().stream().map(StreamEntry::stream).collect(Collectors.toSet());
            batch.forEach(each -> each.isNew.complete(!existing.contains(each.stream.stream())));
        });
    }
}
