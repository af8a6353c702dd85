package io.streamlift.backup.mirror;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.streamlift.feed.core.GroupNames;
import io.streamlift.feed.core.Inheritance;
import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.InternalStreams;
import io.streamlift.protocol.registry.NewStream;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.StreamName;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Leaves an {@link Inheritance} on the standby for each group of the source's feed. Their checkpoints are not mirrored, and without the note a
 * group would pass for a new one after a promotion, and silently miss what it had yet to handle (P10).
 */
final class GroupNotes {
    /** For each page of the groups' streams. A new group is so noted about as soon as its first events are mirrored. */
    private static final long PAUSE_MILLIS = 200;

    private static final long PAUSE_AFTER_FAILURE_MILLIS = 2_000;

    private record Standing(RegistryReply.Feed feed, int version) {}

    private final MirrorContext context;
    private final GroupProgress progress;
    private final Set<String> noted = new HashSet<>();
    private @Nullable StreamName after;
    private long dueMillis = Long.MIN_VALUE;

    GroupNotes(MirrorContext context, String ownGroup, GroupProgress progress) {
        this.context = context;
        this.progress = progress;
        noted.add(ownGroup);
    }

    void tick() {
        if (context.nowMillis() < dueMillis) {
            return;
        }
        dueMillis = Long.MAX_VALUE;
        var _ = context.source()
                .list(context.feed().groupsPrefix(), after)
                .thenCompose(this::noteNewGroupsIn)
                .whenComplete((isDone, failure) -> dueMillis =
                        context.nowMillis() + (failure == null && isDone ? PAUSE_MILLIS : PAUSE_AFTER_FAILURE_MILLIS));
    }

    private CompletableFuture<Boolean> noteNewGroupsIn(RegistryReply.Streams page) {
        StreamName last = page.resumeAfter();
        after = last == null ? null : StreamName.of(GroupNames.endOfGroup(context.feed(), last.toString()));
        List<String> groups = page.streams().stream()
                .flatMap(entry ->
                        GroupNames.groupOf(context.feed(), entry.stream().toString()).stream())
                .distinct()
                .filter(group -> !noted.contains(group))
                .toList();
        if (groups.isEmpty()) {
            return completedFuture(true);
        }
        // Before version 5, a stream under the feed's prefix would forbid the standby its first feed.
        return context.standby()
                .ask(new AdminRequest.GetFeed(), RegistryReply.Feed.class)
                .thenCombine(context.standby().version(), Standing::new)
                .thenCompose(standby -> standby.feed().setting().id() == 0 && standby.version() < ClusterVersion.FIFTH
                        ? completedFuture(false)
                        : note(groups, standby.feed()));
    }

    /** A note that is there stays as it is. */
    private CompletableFuture<Boolean> note(List<String> groups, RegistryReply.Feed feed) {
        boolean isActive = feed.setting().isOn() && feed.awaited().isEmpty();
        var note = new Inheritance(isActive ? feed.setting().id() : 0);
        Creations creations = new Creations(context.standby());
        return CompletableFuture.allOf(groups.stream()
                        .map(group -> write(creations, Inheritance.streamOf(group), note)
                                .thenAccept(_ -> {
                                    noted.add(group);
                                    progress.follow(group);
                                }))
                        .toArray(CompletableFuture[]::new))
                .thenApply(_ -> true);
    }

    private CompletableFuture<Boolean> write(Creations creations, StreamName stream, Inheritance note) {
        UUID id = context.newId();
        return create(creations, stream, InternalStreams.FACTOR)
                .thenCompose(_ -> context.standby().append(stream, 0, note.toEvent(id)));
    }

    /** Only the registry knows how many nodes take new streams. A note that is lost with its disks still counts as one. */
    private static CompletableFuture<Boolean> create(Creations creations, StreamName stream, int factor) {
        CompletableFuture<Boolean> created = creations.create(new NewStream(stream, factor, Setup.LAST_EVENT));
        return factor == 1 ? created : created.exceptionallyCompose(_ -> create(creations, stream, factor - 1));
    }
}
