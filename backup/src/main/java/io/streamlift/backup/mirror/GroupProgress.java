package io.streamlift.backup.mirror;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.streamlift.feed.core.GroupCheckpoint;
import io.streamlift.feed.core.Inheritance;
import io.streamlift.feed.core.LeaseEvent;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.MalformedException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each group's {@link Inheritance} up to date with how much of the standby's feed the group no longer needs. After a promotion, it
 * is told that it fell behind if any other notice has expired (P10).
 *
 * <p>The two feeds have different notices, so a <i>mark</i> relates them. It has the ends of the standby's partitions, and those of the
 * source's for a later moment. The standby has only what its source had before, so a group that has passed the one has no use for the
 * other. No two clocks need agree.
 */
final class GroupProgress {
    /** In the time that the standby's feed keeps. A group that lags by all but the last of them may be told needlessly. */
    private static final int MARKS = 32;

    private static final long LEAST_MARK_MILLIS = 1_000;

    /** For each group. One that has passed the last mark costs nothing. */
    private static final long PAUSE_MILLIS = 250;

    private static final long ROUND_MILLIS = 5_000;

    private record StandbyEnds(long feed, List<Long> positions, long seenMillis) {}

    private record Mark(StandbyEnds standby, LagProbes.Ends source) {}

    private final MirrorContext context;
    private final LagProbes probes;

    /** Oldest first. */
    private final ArrayDeque<Mark> marks = new ArrayDeque<>();

    /** For each group, when the standby's ends in its note were seen. */
    private final Map<String, Long> notedMillis = new HashMap<>();

    private final Queue<String> round = new ArrayDeque<>();

    /** They wait for a probe of a later moment. */
    private @Nullable StandbyEnds unmatched;

    private long markDueMillis = Long.MIN_VALUE;
    private long groupDueMillis = Long.MIN_VALUE;
    private long roundDueMillis = Long.MIN_VALUE;

    GroupProgress(MirrorContext context, LagProbes probes) {
        this.context = context;
        this.probes = probes;
    }

    /** The group must have its note. */
    void follow(String group) {
        notedMillis.putIfAbsent(group, Long.MIN_VALUE);
    }

    void tick() {
        long nowMillis = context.nowMillis();
        LagProbes.Ends probe = probes.latest();
        if (unmatched != null && probe != null && probe.millis() > unmatched.seenMillis) {
            if (marks.size() > MARKS) {
                marks.remove();
            }
            marks.add(new Mark(unmatched, probe));
            unmatched = null;
        }
        if (unmatched == null && nowMillis >= markDueMillis) {
            markDueMillis = Long.MAX_VALUE;
            var _ = askForEnds()
                    .whenComplete((pauseMillis, failure) ->
                            markDueMillis = context.nowMillis() + (failure == null ? pauseMillis : ROUND_MILLIS));
        }
        if (round.isEmpty() && !marks.isEmpty() && nowMillis >= roundDueMillis) {
            roundDueMillis = nowMillis + ROUND_MILLIS;
            notedMillis.keySet().stream()
                    .filter(group -> !marksBeyond(group).isEmpty())
                    .sorted()
                    .forEach(round::add);
        }
        if (!round.isEmpty() && nowMillis >= groupDueMillis) {
            groupDueMillis = Long.MAX_VALUE;
            String group = round.remove();
            var _ = passedOf(marksBeyond(group), group, 0)
                    .thenCompose(
                            passed -> passed.isEmpty() ? completedFuture(null) : note(group, passed.getLast().standby))
                    .whenComplete((_, _) -> groupDueMillis = context.nowMillis() + PAUSE_MILLIS);
        }
    }

    /** Gives the time until the next mark is due. */
    private CompletableFuture<Long> askForEnds() {
        return context.standby()
                .ask(new AdminRequest.GetFeed(), RegistryReply.Feed.class)
                .thenCompose(reply -> {
                    FeedSetting feed = reply.setting();
                    if (!feed.isOn() || !reply.awaited().isEmpty()) {
                        return completedFuture(ROUND_MILLIS);
                    }
                    List<CompletableFuture<Response.Surveyed>> surveys = IntStream.range(0, feed.partitions())
                            .mapToObj(index -> context.standby().survey(feed.partition(index), 0))
                            .toList();
                    return CompletableFuture.allOf(surveys.toArray(CompletableFuture[]::new))
                            .thenApply(_ -> {
                                List<Long> ends = surveys.stream()
                                        .map(each -> each.join().nextPosition())
                                        .toList();
                                unmatched = new StandbyEnds(feed.id(), ends, context.nowMillis());
                                long keepMillis = surveys.getFirst()
                                        .join()
                                        .record()
                                        .retention()
                                        .maxAgeMillis();
                                return Math.max(LEAST_MARK_MILLIS, keepMillis / MARKS);
                            });
                });
    }

    private List<Mark> marksBeyond(String group) {
        long noted = notedMillis.getOrDefault(group, Long.MAX_VALUE);
        return marks.stream().filter(mark -> mark.standby.seenMillis > noted).toList();
    }

    /** Those that the group has passed in that partition and the later ones. It reads one checkpoint at a time, since each may be large. */
    private CompletableFuture<List<Mark>> passedOf(List<Mark> candidates, String group, int partition) {
        if (candidates.isEmpty() || partition == context.feed().partitions()) {
            return completedFuture(candidates);
        }
        return context.source()
                .last(context.feed().groupLease(group, partition))
                .thenCompose(last -> {
                    Optional<GroupCheckpoint> saved = last.flatMap(this::checkpointIn);
                    List<Mark> passed = candidates.stream()
                            .filter(mark -> saved.isPresent()
                                    && saved.get()
                                            .hasHandled(
                                                    mark.source.positions()[partition],
                                                    mark.source.storedMillis()[partition]))
                            .toList();
                    return passedOf(passed, group, partition + 1);
                });
    }

    private Optional<GroupCheckpoint> checkpointIn(StoredEvent lease) {
        try {
            return Optional.of(
                    GroupCheckpoint.decode(LeaseEvent.decode(lease.event()).checkpoint(), context.feed()));
        } catch (MalformedException clearedOrForged) {
            return Optional.empty();
        }
    }

    /** A note that a group of the standby has acted on stays closed. */
    private CompletableFuture<?> note(String group, StandbyEnds ends) {
        StreamName stream = Inheritance.streamOf(group);
        var note = new Inheritance(ends.feed, ends.positions);
        return context.standby()
                .last(stream)
                .thenCompose(last -> last.filter(stored -> Inheritance.isOpen(stored.event()))
                        .map(open ->
                                context.standby().append(stream, open.position() + 1, note.toEvent(context.newId())))
                        .orElse(completedFuture(true)))
                .thenAccept(isSettled -> {
                    if (isSettled) {
                        notedMillis.put(group, ends.seenMillis);
                    }
                });
    }
}
