package io.streamlift.kurrent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.client.Events;
import io.streamlift.client.MetadataAccess;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.kurrent.Streams.Outcome;
import io.streamlift.kurrent.schema.ReadRequest;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.MetadataReceipt;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.stream.StreamMetadata;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Sets and gets, against a leader and a registry that follow the rules but lose answers and are raced. */
class MetadataTest {
    private static final long ANY = StreamliftClient.ANY_POSITION;
    private static final long END = 5;
    private static final long OLD_REVISION = 6;

    private final ScriptedNode node = new ScriptedNode(this::answer);
    private final StreamliftClient client = node.streams().client();
    private final Map<UUID, MetadataReceipt> receipts = new HashMap<>();

    /** What happens to the next proposals, in place of {@link #make}. */
    private final Queue<Function<Request.Retain, Response>> mishaps = new ArrayDeque<>();

    private volatile StreamRecord record = new StreamRecord(1, NodeList.of(1), NodeList.EMPTY);
    private volatile StreamRecord leadersRecord = record;
    private volatile @Nullable StreamMetadata stored;

    /** The last event of {@code s$$}, if the first release has left one. */
    private volatile @Nullable Event old;

    /** The events before that one. */
    private volatile List<Event> older = List.of();

    private volatile boolean oldIsLost;
    private volatile boolean oldIsDeleted;

    MetadataTest() throws IOException {}

    @AfterEach
    void stop() throws IOException {
        node.close();
    }

    @Test
    void aRetryGetsItsFirstAnswerAndSetsNoLimitAgain() {
        Event first = counting(1);
        set(0, first);
        set(1, counting(200));
        client.retention("s").limit(0, 300).join();

        assertThat(set(0, first)).isEqualTo(new Outcome(true, 1));
        assertThat(set(ANY, first)).isEqualTo(new Outcome(true, 1));

        assertThat(record.retention().maxCount()).isEqualTo(300);
        assertThat(stored).extracting(StreamMetadata::revision).isEqualTo(1L);
    }

    @Test
    void aSetThatTheLeaderNeverHeardTheOutcomeOfIsMadeOnceAndPutInForce() {
        mishaps.add(proposal -> {
            StreamRecord before = record;
            var _ = make(proposal);
            leadersRecord = before;
            return new Response.Pong(proposal.id(), 1);
        });

        assertThat(set(ANY, counting(100))).isEqualTo(new Outcome(true, 1));

        assertThat(get().orElseThrow().position()).isZero();
        assertThat(leadersRecord.retention().maxCount()).isEqualTo(100);
    }

    @Test
    void aSetThatIsOvertakenIsMadeAfterTheOther() {
        overtakeBy(200);
        Event mine = counting(100);

        assertThat(set(ANY, mine)).isEqualTo(new Outcome(true, 2));

        assertThat(get().orElseThrow().event().id()).isEqualTo(mine.id());
        assertThat(record.retention().maxCount()).isEqualTo(100);
    }

    @Test
    void oneThatNamesARevisionThenMeetsAConflictEvenIfTheLimitsAreTheSame() {
        overtakeBy(100);

        assertThat(set(0, counting(100))).isEqualTo(new Outcome(false, 1));
    }

    @Test
    void aSetThatMeetsAConflictChangesNoRecord() {
        assertThat(set(5, counting(100))).isEqualTo(new Outcome(false, 0));
        assertThat(set(StreamliftClient.STREAM_EXISTS, counting(100))).isEqualTo(new Outcome(false, 0));
        assertThat(record.epoch()).isEqualTo(1);
    }

    @Test
    void withoutTheRegistryASetIsRefusedAndStoresNothing() {
        for (int i = 0; i < 1_000; i++) {
            mishaps.add(
                    proposal -> new Response.Failure(proposal.id(), ErrorCode.REFUSED, "the registry does not answer"));
        }
        Streams hurried = node.streams().within(Optional.of(Duration.ofSeconds(3)));

        assertThatThrownBy(() -> Metadata.set(hurried, "s", new Expectation(0), List.of(counting(100)))
                        .join())
                .hasMessageContaining("nothing was changed");
        assertThat(get()).isEmpty();
    }

    @Test
    void anIdThatIsUsedAgainWithOtherLimitsSetsNone() {
        Event first = counting(100);
        set(ANY, first);

        assertThatThrownBy(() -> set(
                        ANY,
                        new Event(
                                first.id(),
                                first.type(),
                                first.metadata(),
                                counting(1).data(),
                                true)))
                .hasMessageContaining("other metadata");
        assertThat(record.retention().maxCount()).isEqualTo(100);
    }

    @Test
    void metadataThatIsTooLargeIsNotParsed() {
        assertThatThrownBy(() -> set(0, Events.json("$metadata", "[".repeat(StreamMetadata.MAX_BYTES))))
                .hasMessageContaining("16384 bytes at most");
    }

    @Test
    void aByteOrderMarkHidesNoLimit() {
        set(0, Events.json("$metadata", "\uFEFF{\"$maxCount\": 4}"));

        assertThat(record.retention().maxCount()).isEqualTo(4);
    }

    @Test
    void whatTheFirstReleaseStoredIsReadWholeUntilASetCarriesItsRevisionOn() {
        Event large = Events.json("$metadata", "{\"text\":\"" + "x".repeat(40_000) + "\"}");
        old = large;
        assertThat(get().orElseThrow().event().data()).isEqualTo(large.data());
        assertThat(set(0, counting(3))).isEqualTo(new Outcome(false, OLD_REVISION + 1));

        assertThat(set(OLD_REVISION + 1, counting(3))).isEqualTo(new Outcome(true, OLD_REVISION + 2));

        assertThat(get().orElseThrow().event().data()).isEqualTo(counting(3).data());
    }

    @Test
    void aRetryOfASetThatTheFirstReleaseMadeGetsItsFirstAnswerAndSetsNoLimitAgain() {
        Event first = counting(1);
        old = first;
        set(ANY, counting(200));
        int epoch = record.epoch();

        assertThat(set(ANY, first)).isEqualTo(new Outcome(true, OLD_REVISION + 1));
        assertThat(set(OLD_REVISION, first)).isEqualTo(new Outcome(true, OLD_REVISION + 1));
        var other = new Event(
                first.id(), first.type(), first.metadata(), counting(2).data(), true);
        assertThatThrownBy(() -> set(ANY, other)).hasMessageContaining("other metadata");

        assertThat(record.epoch()).isEqualTo(epoch);
    }

    @Test
    void soDoesOneThatTheFirstReleaseReplacedToo() {
        Event first = counting(1);
        Event second = counting(200);
        older = List.of(first);
        old = second;
        client.retention("s").limit(0, 200).join();
        int epoch = record.epoch();

        assertThat(set(ANY, first)).isEqualTo(new Outcome(true, OLD_REVISION));
        assertThat(set(ANY, second)).isEqualTo(new Outcome(true, OLD_REVISION + 1));

        assertThat(record.epoch()).isEqualTo(epoch);
    }

    @Test
    void aRetryOfTheFirstReleasesLastSetEndsUnknownIfItsLimitsAreNotInForce() {
        Event last = counting(1);
        old = last;

        assertThatThrownBy(() -> client.metadata("s").set(ANY, last, 0, 0, 1).join())
                .cause()
                .isInstanceOfSatisfying(
                        StreamliftException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.UNKNOWN));

        assertThat(record.epoch()).isEqualTo(1);
    }

    @Test
    void aSetThatNamesTheLatestRevisionDoesNotNeedTheOldStream() {
        old = counting(1);
        set(ANY, counting(2));
        oldIsLost = true;

        assertThat(set(OLD_REVISION + 2, counting(3))).isEqualTo(new Outcome(true, OLD_REVISION + 3));
    }

    @Test
    void oneThatNamesNoRevisionNeedsItOnlyWhileItMayBeARetryFromBeforeTheUpgrade() {
        Event first = counting(1);
        old = first;
        set(ANY, counting(2));
        assertThat(setAnyAfter(Duration.ofDays(1), first)).isEqualTo(new Outcome(true, OLD_REVISION + 1));
        oldIsLost = true;

        assertThatThrownBy(() -> setAnyAfter(Duration.ofMinutes(3), first)).hasMessageContaining("lost");
        assertThat(record.retention().maxCount()).isEqualTo(2);
        assertThat(setAnyAfter(Duration.ofMinutes(4), counting(3))).isEqualTo(new Outcome(true, OLD_REVISION + 3));
    }

    @Test
    void theFirstSetAlwaysNeedsItSinceNothingElseKnowsTheRevision() {
        old = counting(1);
        oldIsLost = true;

        assertThatThrownBy(() -> setAnyAfter(Duration.ofDays(1), counting(2))).hasMessageContaining("lost");
        assertThat(record.epoch()).isEqualTo(1);
    }

    @Test
    void aDeletionForGoodThroughAnyApiEmptiesTheOldStreamToo() {
        old = counting(3);

        client.retention("s").deleteForGood().join();

        assertThat(old).isNull();
    }

    @Test
    void aRestoreKeepsTheRevisionAndTheTimeAndAppliesNoLimit() {
        client.metadata("s").restore(new StoredEvent(9, 1_234, counting(1))).join();

        assertThat(client.metadata("s").get().join().orElseThrow())
                .extracting(StoredEvent::position, StoredEvent::timeMillis)
                .containsExactly(9L, 1_234L);
        assertThat(record.retention()).isEqualTo(Retention.EVERYTHING);
    }

    @Test
    void anOldStreamThatWasDeletedForGoodCountsAsAbsent() {
        old = counting(1);
        oldIsDeleted = true;

        assertThat(get()).isEmpty();
        assertThat(set(ANY, counting(2))).isEqualTo(new Outcome(true, 1));
        assertThat(set(ANY, counting(3))).isEqualTo(new Outcome(true, 2));
    }

    @Test
    void aGetShowsTheLimitsInForceAndEveryOtherFieldAsItWasSet() {
        set(0, Events.json("$metadata", "{\"a\":{\"$maxCount\":1.50},\"$maxCount\":4,\"b\":[1e400,null]}"));

        client.retention("s").limit(1_500, 0).join();

        assertThat(get().orElseThrow().event().data())
                .asString()
                .isEqualTo("{\"a\":{\"$maxCount\":1.50},\"b\":[1e400,null],\"$maxAge\":2}");
    }

    @Test
    void aFirstSetDoesNotPutBackALimitThatHasChangedSinceItsGet() {
        client.retention("s").limit(0, 5).join();
        long seen = get().orElseThrow().position();
        client.retention("s").limit(0, 100).join();

        assertThat(set(seen + 1, counting(5)).accepted()).isFalse();

        assertThat(record.retention().maxCount()).isEqualTo(100);
        assertThat(set(get().orElseThrow().position() + 1, counting(100))).isEqualTo(new Outcome(true, 1));
    }

    /** This registry raises no revision at a change of limits, as before the third cluster version. */
    @Test
    void norDoesALaterSetWhereTheChangeMadeNoRevision() {
        set(0, counting(5));
        long asSet = get().orElseThrow().position();
        client.retention("s").limit(0, 1).join();
        long tightened = get().orElseThrow().position();

        client.retention("s").limit(0, 5).join();
        assertThat(set(tightened + 1, counting(1))).isEqualTo(new Outcome(false, asSet + 1));

        client.retention("s").limit(0, 100).join();
        long raised = get().orElseThrow().position();
        assertThat(set(asSet + 1, counting(5))).isEqualTo(new Outcome(false, raised + 1));
        assertThat(set(tightened + 1, counting(1))).isEqualTo(new Outcome(false, raised + 1));
        assertThat(record.retention().maxCount()).isEqualTo(100);

        assertThat(set(raised + 1, counting(7))).isEqualTo(new Outcome(true, 2));
        assertThat(MetadataAccess.revisionAfterInterim(raised, 2)).isEqualTo(1);
        client.retention("s").limit(0, 100).join();
        assertThat(set(raised + 1, counting(100)).accepted()).isFalse();
    }

    @Test
    void norDoesOneThatFollowsASetOfTheFirstRelease() {
        old = counting(5);
        client.retention("s").limit(0, 100).join();

        assertThat(set(OLD_REVISION + 1, counting(5)).accepted()).isFalse();
        assertThat(set(get().orElseThrow().position() + 1, counting(5))).isEqualTo(new Outcome(true, OLD_REVISION + 2));
    }

    @Test
    void aRestoreOfAnInterimRevisionStoresTheOneThatItStandsFor() {
        var saved = new StoredEvent(MetadataAccess.interimRevision(10, Retention.EVERYTHING), 0, counting(1));

        assertThat(client.metadata("s").restore(saved).join()).isEqualTo(9);
    }

    @Test
    void theJavaClientMayExpectWhatItsGetGaveAfterAMove() {
        client.metadata("s").set(0, counting(2), 0, 0, 2).join();
        leadersRecord = record = record.movedTo(NodeList.of(1), NodeList.EMPTY);
        long seen = client.metadata("s").get().join().orElseThrow().position();

        assertThat(client.metadata("s").set(seen + 1, counting(1), 0, 0, 1).join())
                .isOne();
    }

    @Test
    void aSetThatExpectsNoMetadataLiftsNoLimitThatWasSetSinceItsGet() {
        assertThat(get()).isEmpty();
        limitWithReceipt(5);
        long shown = get().orElseThrow().position();

        assertThat(set(0, Events.json("$metadata", "{}"))).isEqualTo(new Outcome(false, shown + 1));

        assertThat(record.retention().maxCount()).isEqualTo(5);
        assertThat(set(shown + 1, Events.json("$metadata", "{}"))).isEqualTo(new Outcome(true, 1));
    }

    @Test
    void norDoesTheJavaClientsFirstSet() {
        MetadataAccess metadata = client.metadata("s");
        Event first = Events.json("$metadata", "{}");
        assertThat(metadata.get().join()).isEmpty();
        limitWithReceipt(5);

        assertThatThrownBy(() -> metadata.set(0, first, 0, 0, 0).join())
                .hasCauseInstanceOf(StreamliftException.WrongPosition.class);
        assertThat(record.retention().maxCount()).isEqualTo(5);

        long seen = metadata.get().join().orElseThrow().position();
        limitWithReceipt(7);
        assertThatThrownBy(() -> metadata.set(seen + 1, first, 0, 0, 5).join())
                .hasCauseInstanceOf(StreamliftException.WrongPosition.class);
        assertThat(record.retention().maxCount()).isEqualTo(7);

        long latest = metadata.get().join().orElseThrow().position();
        assertThat(metadata.set(latest + 1, first, 0, 0, 0).join()).isZero();
        assertThat(record.retention().maxCount()).isEqualTo(Retention.UNLIMITED);
    }

    @Test
    void aRestoreOfLimitsAloneStoresTheFirstRevision() {
        limitWithReceipt(5);
        StoredEvent saved = client.metadata("s").get().join().orElseThrow();

        assertThat(client.metadata("s").restore(saved).join()).isZero();
    }

    @Test
    void itIsMadeIfItKeepsThatLimit() {
        limitWithReceipt(5);

        assertThat(set(0, counting(5))).isEqualTo(new Outcome(true, 1));
    }

    @Test
    void itIsMadeIfThatLimitHasBeenLifted() {
        limitWithReceipt(5);
        limitWithReceipt(Retention.UNLIMITED);

        assertThat(get()).isEmpty();
        assertThat(client.metadata("s").get().join()).isEmpty();
        assertThat(set(0, counting(7))).isEqualTo(new Outcome(true, 1));
    }

    @Test
    void itReplacesTheDefaultThatTheStreamWasCreatedWith() {
        leadersRecord = record = new StreamRecord(3, NodeList.of(1), NodeList.EMPTY, new Retention(0, 0, 5, false));

        assertThat(set(0, counting(7))).isEqualTo(new Outcome(true, 1));
    }

    @Test
    void aSetThatKeepsTheLimitsInForceMayExpectTheStoredRevision() {
        set(0, counting(5));
        client.retention("s").limit(0, 100).join();

        assertThat(set(1, counting(100))).isEqualTo(new Outcome(true, 2));
    }

    @Test
    void aLeaderThatHasNotHeardOfTheLastSetCausesNoConflict() {
        StreamRecord before = record;
        set(0, counting(5));
        leadersRecord = before;

        assertThat(set(1, counting(6))).isEqualTo(new Outcome(true, 2));
    }

    @Test
    void aSubscriptionEndsRatherThanSkipARevisionThatIsNoLongerKept() throws IOException {
        AtomicLong revision = new AtomicLong();
        var query = ReadRequest.Query.newBuilder()
                .setStream(ReadRequest.Start.newBuilder()
                        .setStream(GrpcFuzzTest.name("$$s"))
                        .setEnd(Wire.NOTHING))
                .setSubscribe(Wire.NOTHING);
        try (ScriptedNode hasty = new ScriptedNode(request -> new Response.Administered(
                        request.id(),
                        new RegistryReply.Metadata(
                                new StreamMetadata(revision.getAndAdd(3), 0, counting(1)), null, false, false)));
                RawCaller caller = new RawCaller(hasty)) {
            caller.send(GrpcFuzzTest.call(
                    "Read",
                    GrpcFuzzTest.body(ReadRequest.newBuilder().setQuery(query).build())));

            assertThat(caller.awaitEnd()).contains("revisions 1 to 2");
        }
    }

    /** As the registry does from the third cluster version, for a stream that has no metadata. */
    private void limitWithReceipt(long count) {
        client.retention("s").limit(0, count).join();
        receipts.put(MetadataReceipt.OF_LIMITS_ALONE, new MetadataReceipt(0, record.epoch(), 0));
    }

    private void overtakeBy(long count) {
        mishaps.add(proposal -> {
            record = record.retaining(new Retention(0, Retention.UNLIMITED, count, false));
            stored = new StreamMetadata(0, 0, counting(count));
            return make(proposal);
        });
    }

    private Outcome set(long expected, Event event) {
        return Metadata.set(node.streams(), "s", new Expectation(expected), List.of(event))
                .join();
    }

    private Outcome setAnyAfter(Duration sinceUpgrade, Event event) {
        return Metadata.set(node.streams(), "s", new Expectation(ANY), List.of(event), sinceUpgrade)
                .join();
    }

    private Optional<StoredEvent> get() {
        return node.streams().read("s$$", StreamliftClient.END, 1, true).join().stream()
                .findFirst();
    }

    private static Event counting(long count) {
        return Events.json("$metadata", "{\"$maxCount\":" + count + "}");
    }

    private synchronized Response answer(Request request) {
        Event last = old;
        return switch (request) {
            case Request.Administer(long id, AdminRequest.GetMetadata get) ->
                new Response.Administered(
                        id,
                        new RegistryReply.Metadata(
                                stored,
                                receipts.get(get.id()),
                                last != null,
                                record.retention().deleted()));
            case Request.Administer(long id, AdminRequest.Describe _) ->
                new Response.Administered(id, new RegistryReply.Records(List.of(record)));

            case Request.Read read when oldIsDeleted -> new Response.Failure(read.id(), ErrorCode.DELETED, "deleted");
            case Request.Read read when oldIsLost -> new Response.Failure(read.id(), ErrorCode.LOST, "it is lost");
            case Request.Read read when last != null -> endOfOldStream(read, last);
            case Request.Retain retain when retain.stream().holdsMetadata() -> answerForOldStream(retain);
            case Request.Retain retain
            when retain.onlyAsks() -> new Response.Retained(retain.id(), leadersRecord, 0, END);
            case Request.Retain retain ->
                mishaps.isEmpty() ? make(retain) : mishaps.remove().apply(retain);
            default -> new Response.Failure(request.id(), ErrorCode.INVALID, "unexpected: " + request);
        };
    }

    private Response endOfOldStream(Request.Read read, Event last) {
        List<Event> events = new ArrayList<>(read.limit() > older.size() ? older : List.of());
        events.add(last);
        return new Response.Page(
                read.id(),
                OLD_REVISION + 1 - events.size(),
                EventBlock.of(read.from() == StreamliftClient.END ? events : List.of()));
    }

    private Response answerForOldStream(Request.Retain retain) {
        if (retain.onlyAsks()) {
            return ScriptedNode.retained(retain, Retention.EVERYTHING, OLD_REVISION + 1);
        }
        if (retain.wanted().firstPosition() > OLD_REVISION) {
            old = null;
        }
        return ScriptedNode.made(retain, OLD_REVISION + 1);
    }

    private Response make(Request.Retain proposal) {
        boolean made = proposal.ifEpoch() == record.epoch();
        StreamMetadata metadata = proposal.metadata();
        if (made) {
            record = record.retaining(proposal.wanted());
        }
        if (made && metadata != null) {
            stored = metadata;
            receipts.put(
                    metadata.event().id(),
                    new MetadataReceipt(
                            metadata.revision(), record.epoch(), StreamMetadata.checksumOf(metadata.event())));
        }
        leadersRecord = record;
        return new Response.Retained(proposal.id(), record, 0, END, made);
    }
}
