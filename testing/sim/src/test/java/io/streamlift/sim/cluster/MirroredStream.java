package io.streamlift.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.Checkpoint;
import io.streamlift.client.core.ClientCore;
import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.Erasure;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.stream.StreamMetadata;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.sim.world.Dice;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The only writer of one stream of the source. It repeats each change until that is answered, and so knows all that the stream has ever had,
 * or may have by now. It holds what the standby shows against that.
 */
final class MirroredStream {
    private static final long AGE_MILLIS = 1_500;

    private record Sent(long position, EventBlock events, long wallMillis) {}

    final StreamName name;
    private final TwoClusters clusters;
    private final Dice dice;

    /** Whether it may be given an age limit. */
    private final boolean expires;

    private final List<Event> events = new ArrayList<>();
    private final NavigableMap<Long, Sent> appends = new TreeMap<>();
    private final Map<Long, Long> erasedAt = new HashMap<>();

    /** By the time of day, the end that had been acknowledged. */
    private final NavigableMap<Long, Long> acknowledged = new TreeMap<>(Map.of(0L, 0L));

    private long mayBeGoneBelow;
    private long truncatedBelow;

    /** The last end at which a truncation has left the source's stream empty. */
    private long emptiedAt;

    /** The furthest end that a read of the standby has shown. */
    private long shownEnd;

    private long maxCount;
    private long revision;
    private boolean deleted;
    private boolean busy;

    MirroredStream(TwoClusters clusters, String name, Dice dice) {
        this.clusters = clusters;
        this.name = StreamName.of(name);
        this.dice = dice;
        expires = dice.chance(0.2);
    }

    boolean isIdle() {
        return !busy;
    }

    /** Does nothing while the last change is unanswered. */
    void change() {
        if (busy || deleted) {
            return;
        }
        int kind = dice.between(0, 199);
        if (kind == 0) {
            deleteForGood();
        } else if (kind < 10) {
            truncate(dice.chance(0.5) ? events.size() : dice.between(0, events.size()));
        } else if (kind < 22) {
            limit(dice.pick(List.of(0, 0, 1, 5)));
        } else if (kind < 34 && mayBeGoneBelow < events.size()) {
            erase(dice.between(0, events.size() - 1));
        } else if (kind == 34) {
            // More than one read gives, by their number or their size.
            boolean many = dice.chance(0.7);
            append(many ? 1_200 : 3, many ? 1 : 400_000);
        } else {
            append(dice.pick(List.of(1, 1, 1, 2, 7)), 20);
        }
    }

    void append(int count, int bytes) {
        List<Event> append = IntStream.range(0, count)
                .mapToObj(_ -> new Event(dice.uuid(), "e", new byte[] {1}, data(bytes), false))
                .toList();
        send(EventBlock.of(append), append);
    }

    void truncate(long before) {
        mayBeGoneBelow = Math.max(mayBeGoneBelow, before);
        truncatedBelow = Math.max(truncatedBelow, before);
        emptiedAt = before == events.size() ? before : emptiedAt;
        retain(new RetentionChange(before, null, false), () -> {});
    }

    void truncateAll() {
        truncate(events.size());
    }

    void deleteForGood() {
        deleted = true;
        retain(new RetentionChange(Request.END, null, true), () -> {});
    }

    /** Gives what holds a read of the standby that begins now against the source's history, as {@link #requirePrefix} does. */
    Consumer<List<StoredEvent>> checkOfRead(long promisedMillis) {
        long endBefore = shownEnd;
        return shown -> {
            assertThat(!shown.isEmpty() || endBefore == 0 || deleted || expires || emptiedAt >= endBefore)
                    .as(name + " has become empty on the standby, though it never was at the source")
                    .isTrue();
            requirePrefix(shown, promisedMillis);
            shownEnd = shown.isEmpty()
                    ? shownEnd
                    : Math.max(shownEnd, shown.getLast().position() + 1);
        };
    }

    /** For a stream at rest. The standby has more than the source, and that is only what the source was told to delete. */
    void requireOnlyTruncatedEventsToBeKept() {
        List<StoredEvent> source =
                clusters.source.await(TwoClusters.read(clusters.source, name)).orElseThrow();
        List<StoredEvent> standby =
                clusters.standby.await(TwoClusters.read(clusters.standby, name)).orElseThrow();
        long sourceFirst = source.isEmpty() ? events.size() : source.getFirst().position();
        assertThat(standby).as(name + " on the standby").isNotEmpty();
        assertThat(standby.getFirst().position()).isLessThan(Math.min(sourceFirst, truncatedBelow));
        // It takes later events only if the source still has its last one.
        boolean isJoined = standby.getLast().position() >= sourceFirst;
        requirePrefix(standby, isJoined ? clusters.wallMillis() : 0);
    }

    /** The standby has lost this stream. */
    void forgetShown() {
        shownEnd = 0;
    }

    /** Holds one read of the standby against the source's history. It must have all that was acknowledged before that time of day. */
    void requirePrefix(List<StoredEvent> shown, long promisedMillis) {
        long promisedEnd = acknowledged.floorEntry(Math.max(0, promisedMillis)).getValue();
        if (shown.isEmpty()) {
            assertThat(deleted || expires || promisedEnd <= mayBeGoneBelow)
                    .as(name + " is empty on the standby")
                    .isTrue();
            return;
        }
        long end = shown.getLast().position() + 1;
        assertThat(end).as(name + "'s end").isBetween(deleted ? 0 : promisedEnd, (long) events.size());
        assertThat(end == events.size() || appends.containsKey(end))
                .as(name + " ends inside an append, at " + end)
                .isTrue();
        assertThat(expires || shown.getFirst().position() <= mayBeGoneBelow)
                .as(name + " lacks the events below " + shown.getFirst().position())
                .isTrue();
        for (StoredEvent stored : shown) {
            Event own = events.get((int) stored.position());
            assertThat(stored.event().id())
                    .as(name + " at " + stored.position())
                    .isEqualTo(own.id());
            long erasure = erasedAt.getOrDefault(stored.position(), Long.MAX_VALUE);
            if (erasure < end) {
                assertThat(stored.erased())
                        .as(name + " is erased at " + stored.position())
                        .isTrue();
            } else if (erasure == Long.MAX_VALUE || !stored.erased()) {
                assertThat(stored.event().data()).isEqualTo(own.data());
            }
        }
    }

    /** On the promoted standby, as the stream stood at the promotion. */
    void requireSubscribersAndRetriesRight() {
        Response answer = clusters.standby.await(
                TwoClusters.call(clusters.standby, (core, to) -> core.survey(name, 0, TwoClusters.PATIENT_MILLIS, to)));
        if (!(answer instanceof Response.Surveyed state)) {
            assertThat(deleted).as(name + " is answered " + answer).isTrue();
            return;
        }
        long end = state.nextPosition();
        List<StoredEvent> kept =
                clusters.standby.await(TwoClusters.read(clusters.standby, name)).orElseThrow();
        if (!kept.isEmpty() && !expires) {
            assertThat(clusters.isToldLost(name, Checkpoint.after(kept.getLast())))
                    .isFalse();
        }
        long cut = state.record().recovery().cut();
        if (state.record().exists()) {
            assertThat(cut).isLessThanOrEqualTo(end);
            assertThat(clusters.isToldLost(name, new Checkpoint(cut, 0, null))).isFalse();
        }
        retryRecentAppends(end);
        Event own = new Event(dice.uuid(), "own", new byte[0], new byte[0], false);
        Response stored = onStandby(
                end, EventBlock.of(List.of(own, new Event(dice.uuid(), "own", new byte[0], new byte[0], false))));
        assertThat(stored).as(name + " takes appends").isInstanceOf(Response.Appended.class);
        assertThat(clusters.isToldLost(name, new Checkpoint(end + 1, 0, null)))
                .as(name + " is lost to a subscriber that was ahead")
                .isTrue();
        Event unseen = new Event(dice.uuid(), "e", new byte[0], new byte[0], false);
        assertThat(clusters.isToldLost(name, Checkpoint.after(new StoredEvent(end + 1, 1_000, unseen))))
                .isTrue();
    }

    /** One that the standby had, or has passed over, must not be stored again. */
    private void retryRecentAppends(long end) {
        List<Sent> recent = appends.headMap(end).values().stream()
                .filter(sent -> clusters.wallMillis() - sent.wallMillis < 110_000 && !sent.events.hasMarks())
                .toList();
        for (Sent sent : dice.some(4, recent)) {
            Response answer = onStandby(Request.ANY_POSITION, sent.events);
            if (answer instanceof Response.Appended appended) {
                assertThat(appended.firstPosition()).as("a retry to " + name).isEqualTo(sent.position);
            } else {
                assertThat(TwoClusters.is(ErrorCode.UNKNOWN, answer) && (expires || sent.position < mayBeGoneBelow))
                        .as("a retry at " + sent.position + " of " + name + " is answered " + answer)
                        .isTrue();
            }
        }
    }

    private Response onStandby(long expected, EventBlock block) {
        return clusters.standby.await(
                TwoClusters.call(clusters.standby, (core, to) -> core.append(name, expected, block, 1_000, to)));
    }

    /** Under an age limit the stream may have become empty, and so take no erasure. Only the answer shows that. */
    private void erase(long position) {
        if (!events.get((int) position).type().equals(Erasure.TYPE)) {
            erasedAt.putIfAbsent(position, (long) events.size());
            Event erasure = Erasure.of(dice.uuid(), position);
            send(EventBlock.erasing(erasure), List.of(erasure));
        }
    }

    private void limit(long count) {
        var change = new RetentionChange(
                0, new RetentionChange.Limits(expires && dice.chance(0.7) ? AGE_MILLIS : 0, count), false);
        long before = maxCount;
        // Either limit may be in force until the answer, and nothing is appended meanwhile.
        maxCount = count == 0 ? before : count;
        applyCount();
        Event set = new Event(dice.uuid(), "$metadata", new byte[0], data(4), false);
        revision += 1_000;
        retain(dice.chance(0.5) ? change : change.with(new StreamMetadata(revision, 1, set)), () -> maxCount = count);
    }

    private void applyCount() {
        mayBeGoneBelow = maxCount == 0 ? mayBeGoneBelow : Math.max(mayBeGoneBelow, events.size() - maxCount);
    }

    private void send(EventBlock block, List<Event> append) {
        long position = events.size();
        appends.put(position, new Sent(position, block, clusters.wallMillis()));
        events.addAll(append);
        applyCount();
        long expected = block.hasMarks() ? Request.ANY_POSITION : position;
        repeat((core, to) -> core.append(name, expected, block, 10_000, to), answer -> {
            if (block.hasMarks() && expires && !(answer instanceof Response.Appended)) {
                appends.remove(position);
                events.removeLast();
                erasedAt.values().remove(position);
                return;
            }
            assertThat(answer).isEqualTo(new Response.Appended(answer.id(), position, events.size()));
            acknowledged.put(clusters.wallMillis(), (long) events.size());
        });
    }

    private void retain(RetentionChange change, Runnable done) {
        repeat((core, to) -> core.retain(name, Request.ANY_POSITION, change, 10_000, to), answer -> {
            assertThat(answer instanceof Response.Retained || deleted)
                    .as(name + ": " + answer)
                    .isTrue();
            done.run();
        });
    }

    private void repeat(BiConsumer<ClientCore, Consumer<Response>> call, Consumer<Response> done) {
        busy = true;
        ClientCore core = clusters.source.client().driver(0).client();
        clusters.source
                .client()
                .execute(() -> call.accept(core, answer -> {
                    if (Stream.of(ErrorCode.REFUSED, ErrorCode.UNKNOWN, ErrorCode.LOST)
                            .anyMatch(code -> TwoClusters.is(code, answer))) {
                        clusters.world.after(Duration.ofMillis(100), () -> repeat(call, done));
                    } else {
                        busy = false;
                        done.accept(answer);
                    }
                }));
    }

    private byte[] data(int bytes) {
        byte[] data = new byte[bytes];
        data[0] = (byte) dice.between(1, 100);
        return data;
    }
}
