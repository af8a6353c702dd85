package io.streamlift.kurrent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.client.Events;
import io.streamlift.client.StreamliftClient;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A set of a count of 100 is repeated, after another's of 200 has been stored. */
class MetadataTest {
    private final AtomicInteger epoch = new AtomicInteger(1);

    @Test
    void itFailsIfNeitherSetIsInForce() {
        assertThatThrownBy(() -> repeatWithCountInForce(1)).hasMessageContaining("set it again");
    }

    @Test
    void itSucceedsIfEitherIs() throws IOException {
        assertThat(repeatWithCountInForce(100).accepted()).isTrue();
        assertThat(repeatWithCountInForce(200).accepted()).isTrue();
    }

    /** The change of a still earlier set may be on its way. */
    @Test
    void itTakesANewEpochEvenSo() throws IOException {
        var _ = repeatWithCountInForce(100);

        assertThat(epoch).hasValue(2);
    }

    /** The other is stored, and put in force, between this one's check that it is the latest and its change of limits. */
    @Test
    void aSetThatIsOvertakenLeavesTheLaterLimitsInForce() throws IOException {
        var records = new CopyOnWriteArrayList<>(List.of(new StreamRecord(1, NodeList.of(1), NodeList.EMPTY)));
        var overtaken = new AtomicBoolean();
        try (ScriptedNode node = new ScriptedNode(request -> switch (request) {
            case Request.Append _ -> new Response.Appended(request.id(), 0, 1);
            case Request.Read _ -> new Response.Page(request.id(), 1, EventBlock.of(counting(200)));
            case Request.Retain retain
            when Metadata.isKeptIn(retain.stream().toString()) -> {
                boolean first = !overtaken.getAndSet(true);
                if (first) {
                    records.add(records.getLast().retaining(new Retention(0, Retention.UNLIMITED, 200, false)));
                }
                yield ScriptedNode.retained(request, Retention.EVERYTHING, first ? 1 : 2);
            }
            default -> {
                if (request instanceof Request.Retain retain
                        && retain.ifEpoch() == records.getLast().epoch()) {
                    records.add(records.getLast().retaining(retain.wanted()));
                }
                yield new Response.Retained(request.id(), records.getLast(), 0, 5);
            }
        })) {
            var set =
                    Metadata.set(node.streams(), "s$$", new Expectation(StreamliftClient.ANY_POSITION), counting(100));

            assertThat(set.handle((_, _) -> records.getLast().retention().maxCount())
                            .join())
                    .isEqualTo(200);
            assertThat(set.join().accepted()).isTrue();
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"REFUSED", "UNKNOWN"})
    void withoutTheRegistryASetIsRefusedAndStoresNothing(ErrorCode code) throws IOException {
        var stored = new AtomicBoolean();
        try (ScriptedNode node = new ScriptedNode(request -> switch (request) {
            case Request.Append _ -> {
                stored.set(true);
                yield new Response.Appended(request.id(), 0, 1);
            }
            case Request.Retain retain
            when retain.onlyAsks() -> ScriptedNode.retained(request, Retention.EVERYTHING, 0);
            default -> new Response.Failure(request.id(), code, "the registry does not answer");
        })) {
            Streams streams = node.streams().within(Optional.of(Duration.ofSeconds(3)));

            assertThatThrownBy(() -> Metadata.set(streams, "s$$", new Expectation(0), counting(100))
                            .join())
                    .hasMessageNotContaining("is stored");
            assertThat(stored).isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 5})
    void aSetThatMeetsAConflictChangesNoRecord(long expected) throws IOException {
        try (ScriptedNode node = new ScriptedNode(request -> {
            if (request instanceof Request.Retain retain) {
                epoch.addAndGet(retain.onlyAsks() ? 0 : 1);
                return new Response.Retained(
                        request.id(), new StreamRecord(epoch.get(), NodeList.of(1), NodeList.EMPTY), 0, 1);
            }
            return new Response.WrongPosition(request.id(), 1);
        })) {
            assertThat(Metadata.set(node.streams(), "s$$", new Expectation(expected), counting(100))
                            .join()
                            .accepted())
                    .isFalse();
            assertThat(epoch).hasValue(1);
        }
    }

    @Test
    void anIdThatIsUsedAgainWithOtherLimitsSetsNone() throws IOException {
        Event first = counting(100).getFirst();
        Event second = new Event(
                first.id(),
                first.type(),
                first.metadata(),
                counting(1).getFirst().data(),
                true);
        var limited = new AtomicBoolean();
        try (ScriptedNode node = new ScriptedNode(request -> switch (request) {
            case Request.Append _ -> new Response.Appended(request.id(), 0, 1);
            case Request.Read _ -> new Response.Page(request.id(), 0, EventBlock.of(List.of(first)));
            default -> {
                if (request instanceof Request.Retain retain && !retain.onlyAsks()) {
                    epoch.incrementAndGet();
                    limited.compareAndSet(false, retain.wanted().maxCount() == 1);
                }
                var record = new StreamRecord(epoch.get(), NodeList.of(1), NodeList.EMPTY);
                yield new Response.Retained(request.id(), record, 0, 1);
            }
        })) {
            assertThatThrownBy(() -> Metadata.set(
                                    node.streams(),
                                    "s$$",
                                    new Expectation(StreamliftClient.ANY_POSITION),
                                    List.of(second))
                            .join())
                    .hasMessageContaining("other metadata");
            assertThat(limited).isFalse();
        }
    }

    @Test
    void metadataThatIsTooLargeIsNotParsed() throws IOException {
        List<Event> large = List.of(Events.json("$metadata", "[".repeat(2 << 20)));
        try (ScriptedNode node = new ScriptedNode(request -> ScriptedNode.retained(request, Retention.EVERYTHING, 0))) {
            assertThatThrownBy(() -> Metadata.set(node.streams(), "s$$", new Expectation(0), large)
                            .join())
                    .hasMessageContaining("bytes at most");
        }
    }

    private Streams.Outcome repeatWithCountInForce(long count) throws IOException {
        try (ScriptedNode node = new ScriptedNode(request -> switch (request) {
            case Request.Append append when append.setsMetadata() -> new Response.Appended(request.id(), 0, 1);
            case Request.Read _ -> new Response.Page(request.id(), 1, EventBlock.of(counting(200)));
            case Request.Retain retain
            when Metadata.isKeptIn(retain.stream().toString()) ->
                ScriptedNode.retained(request, Retention.EVERYTHING, 2);
            default -> {
                epoch.addAndGet(((Request.Retain) request).onlyAsks() ? 0 : 1);
                var retention = new Retention(0, Retention.UNLIMITED, count, false);
                var record = new StreamRecord(epoch.get(), NodeList.of(1), NodeList.EMPTY, retention);
                yield new Response.Retained(request.id(), record, retention.firstKept(5), 5);
            }
        })) {
            return Metadata.set(node.streams(), "s$$", new Expectation(StreamliftClient.ANY_POSITION), counting(100))
                    .join();
        }
    }

    private static List<Event> counting(long count) {
        return List.of(Events.json("$metadata", "{\"$maxCount\":" + count + "}"));
    }
}
