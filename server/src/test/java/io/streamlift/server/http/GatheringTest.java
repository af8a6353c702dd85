package io.streamlift.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.client.ReadPage;
import io.streamlift.gateway.sharing.TailMemory;
import io.streamlift.protocol.budget.HeapPlan;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StoredEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class GatheringTest {
    private static final int CROWD = 3_000;
    private static final Event EVENT = new Event(new UUID(0, 0), "", new byte[0], new byte[1_000], false);

    private final Traffic traffic = new Traffic(new TailMemory(32 << 20), HeapPlan.ofThisProcess());
    private int sentBytes = EventBlock.of(List.of(EVENT)).sizeBytes();
    private long end = 50;
    private long goneAfterFirstStep;
    private long firstKept;

    @Test
    void aCrowdDoesNotShortenAnAnswer() {
        traffic.reads.set(CROWD);

        assertThat(read(0, 40, false).events()).hasSize(40);
        Gathering.Page forward = read(0, 100, false);
        Gathering.Page backward = read(end - 1, 100, true);

        assertThat(forward.events())
                .hasSize(50)
                .containsExactlyElementsOf(backward.events().reversed());
        assertThat(forward.cutShort() || backward.cutShort()).isFalse();
        assertThat(traffic.reads).hasValue(CROWD);
        assertThat(traffic.figures()).containsEntry("http_held_bytes", 0L);
    }

    @Test
    void anAnswerThatStopsAtItsSizeSaysSo() {
        end = 10_000;

        Gathering.Page page = read(0, 10_000, false);

        assertThat(page.events()).hasSizeBetween(3_500, 4_500);
        assertThat(page.cutShort()).isTrue();
    }

    @Test
    void erasedEventsThatFillAStepAreNotTakenForTheEnd() {
        sentBytes = 100_000;

        Gathering.Page page = read(0, 100, false);

        assertThat(page.events()).hasSizeLessThan(50);
        assertThat(page.cutShort()).isTrue();
    }

    @Test
    void anAnswerEndsWhereEventsWereDeletedBetweenItsSteps() {
        traffic.reads.set(CROWD);
        goneAfterFirstStep = 30;

        Gathering.Page page = read(0, 100, false);

        assertThat(page.events()).isNotEmpty().allMatch(stored -> stored.position() < goneAfterFirstStep);
        assertThat(page.cutShort()).isTrue();
    }

    @Test
    void aFullNodeRefusesInsteadOfAnsweringWithLess() {
        traffic.reads.set(CROWD);
        for (long bytes = traffic.memory.capacity(); bytes > 1_000; bytes /= 2) {
            traffic.memory.open(() -> {}).identify(bytes).pin(bytes / 2);
        }
        long full = traffic.memory.used();

        assertThatThrownBy(() -> read(0, 100, false)).hasCauseInstanceOf(ApiException.class);
        assertThat(traffic.figures()).containsEntry("http_held_bytes", full);
    }

    private Gathering.Page read(long from, int limit, boolean backward) {
        Gathering gathering = new Gathering(
                traffic,
                traffic.connections.open(() -> {}),
                (start, count, maxBytes) -> step(start, count, maxBytes, backward),
                limit,
                backward);
        return gathering.from(from).whenComplete((_, _) -> gathering.release()).join();
    }

    /** A client whose node gives one event to a page. */
    private CompletableFuture<ReadPage> step(long from, int limit, int maxBytes, boolean backward) {
        int fits = Math.ceilDiv(maxBytes, sentBytes);
        List<StoredEvent> events = new ArrayList<>();
        for (long at = Math.max(from, firstKept);
                at >= 0 && at < end && events.size() < Math.min(limit, fits);
                at += backward ? -1 : 1) {
            events.add(new StoredEvent(at, 0, EVENT));
        }
        firstKept = goneAfterFirstStep;
        long last = backward ? 0 : end - 1;
        boolean cutShort =
                !events.isEmpty() && events.size() < limit && events.getLast().position() != last;
        return completedFuture(new ReadPage(events, events.size() * sentBytes, cutShort, null));
    }
}
