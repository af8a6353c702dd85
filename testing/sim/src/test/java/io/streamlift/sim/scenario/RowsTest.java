package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.sim.check.Append;
import io.streamlift.sim.cluster.Backup;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimTail;
import io.streamlift.sim.cluster.SimulatedCluster;
import io.streamlift.sim.world.Wire;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Streams at rest, which lead and follow as rows. Each test first makes sure that its stream is one. */
class RowsTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c");
    private final SimNode a = cluster.node("a");
    private final SimNode b = cluster.node("b");
    private final SimNode c = cluster.node("c");
    private SimStream stream = cluster.createStreamOn("a");

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void rowsTakeSeveralEventsAnExpectedPositionAndAStreamWithLimits(int factor) {
        stream.appendAndAwaitAck("0");
        stream.retainAndAwait(new RetentionChange(0, new RetentionChange.Limits(3_600_000, 1_000), false));
        comeToRest(factor);

        requireOnRows(factor - 1, () -> stream.appendAndAwaitAck("2", "3", "4"));
        requireOnRows(factor - 1, () -> requireStored(stream.prepare(5, "5")));

        assertThat(stream.readAll()).containsExactly("0", "at rest", "2", "3", "4", "5");
        cluster.healAndVerify();
    }

    @Test
    void aNameMayBeLong() {
        stream = cluster.stream("n".repeat(Limits.MAX_NAME_BYTES - 1));
        comeToRest(3);

        requireOnRows(2, () -> stream.appendAndAwaitAck("last"));
        assertThat(stream.readAll()).containsExactly("at rest", "last");
    }

    @Test
    void rowsGoOnBesideADeadMemberWhichCatchesUpUnasked() {
        comeToRest(3);
        cluster.isolate("c");
        cluster.runFor(ofSeconds(2));

        requireOnRows(1, () -> stream.appendAndAwaitAck("missed"));
        cluster.runFor(ofSeconds(15));
        cluster.network().heal();

        cluster.runUntil(() -> stream.inspectOn("c").end() == 2);
        cluster.healAndVerify();
    }

    /** A stream's first seal after a move merges its ballots, and so is not spliced. */
    @Test
    void aSplicedSealRemembersThatAMemberIsBehind() {
        comeToRest(3);
        cluster.isolate("c");
        cluster.runFor(ofSeconds(15));
        requireOnRows(1, () -> stream.appendAndAwaitAck("missed"));
        cluster.runFor(ofSeconds(15));
        assertThat(a.stats().get("rows_spliced_total")).isPositive();

        cluster.network().heal();
        cluster.runUntil(() -> stream.inspectOn("c").end() == 2);
        cluster.healAndVerify();
    }

    @Test
    void aRetryOnARowIsStoredOnce() {
        comeToRest(3);
        Append append = stream.prepare(Request.ANY_POSITION, "once");
        requireOnRows(2, () -> requireStored(append));

        requireStored(append);
        assertThat(stream.readAll()).containsExactly("at rest", "once");
    }

    @Test
    void aRowTakesNoAppendThatExpectsAnotherPosition() {
        comeToRest(3);

        assertThat(cluster.await(a.door().append(stream, stream.prepare(7, "misplaced"), false)))
                .isInstanceOf(Response.WrongPosition.class);
    }

    @Test
    void aLostLastEntryIsSentAgainWithNoFurtherAppend() {
        comeToRest(3);
        Wire toC = a.endpoint().to(c.endpoint());
        toC.cut(Wire.Cut.DROPS);
        requireOnRows(1, () -> stream.appendAndAwaitAck("lost on the way"));
        toC.mend();

        cluster.runFor(ofSeconds(3));
        assertThat(stream.inspectOn("c").end()).isEqualTo(2);
        cluster.healAndVerify();
    }

    /** Pongs need no flush. If they made entries seem lost, a slow disk would double the cost of every append. */
    @Test
    void anEntryThatWaitsForASlowFlushIsNotTakenForLost() {
        comeToRest(3);
        List.of(b, c).forEach(node -> node.disk().stall());
        var append = stream.append("slow");
        cluster.runFor(ofMillis(600));
        List.of(b, c).forEach(node -> node.disk().recover());

        assertThat(cluster.await(append)).isEqualTo(SimClient.Outcome.STORED);
        assertThat(count("rows_taken_up")).isZero();
    }

    @Test
    void aRowThatHasMissedAnEntryDoesNotTakeTheNext() {
        comeToRest(3);
        Wire toC = a.endpoint().to(c.endpoint());
        toC.cut(Wire.Cut.DROPS);
        requireOnRows(1, () -> stream.appendAndAwaitAck("missed"));
        toC.mend();
        b.kill();
        stream.appendAndAwaitAck("next");
        a.kill();
        b.start();

        cluster.healAndVerify();
        assertThat(stream.readAll()).startsWith("at rest", "missed", "next");
    }

    /** The old leader hears nothing of the election, and its entry begins just where the follower's log ends. */
    @Test
    void aRowDoesNotFollowADeposedLeader() {
        comeToRest(3);
        a.pause();
        cluster.isolate("a");
        stream.readAll();
        cluster.runFor(ofSeconds(1));
        cluster.network().heal();
        List.of(b, c).forEach(node -> node.endpoint().to(a.endpoint()).lagBy(ofMillis(20)));

        CompletableFuture<Response> late = a.door().append(stream, stream.prepare(1, "to the deposed"), false);
        a.resume();
        Response answer = cluster.await(late);
        stream.readAll();
        cluster.healAndVerify();
        assertThat(answer).isNotInstanceOf(Response.Appended.class);
    }

    /** Only c knows of the ballot that b has forgotten. Until b has heard from it, its word must not keep the old leader going. */
    @Test
    void anOldDiskDoesNotFollowAsARow() {
        comeToRest(3);
        List.of(b, c)
                .forEach(node -> cluster.cut(node.endpoint(), cluster.registry().endpoint()));
        Backup backup = b.backUp();
        a.pause();
        cluster.isolate("a");
        stream.appendAndAwaitAck("on b and c");

        b.restore(backup);
        cluster.network().heal();
        cluster.isolate("c");
        b.start();
        cluster.runUntil(b::isServing);
        stream.inspectOn("b");
        cluster.runFor(ofSeconds(1));
        CompletableFuture<Response> rival = a.door().append(stream, stream.prepare(1, "on a and b"), false);
        a.resume();

        Response answer = cluster.await(rival);
        cluster.healAndVerify();
        assertThat(answer).isNotInstanceOf(Response.Appended.class);
    }

    @Test
    void aLoneOwnerAcknowledgesNothingBeforeItsFlush() {
        requireNoAckWithoutFlushes(1, List.of(a));
    }

    @Test
    void aLoneOwnerWaitsForItsWitnessesAsARowAndAsALeader() {
        comeToRest(1);
        List.of(b.endpoint(), c.endpoint(), cluster.registry().endpoint())
                .forEach(other -> cluster.cut(a.endpoint(), other));

        var onRow = stream.append("on the row");
        cluster.runFor(ofMillis(20));
        a.door().readLast(stream, false);
        var onLeader = stream.append("on its leader");
        cluster.runFor(ofMillis(300));

        assertThat(count("rows_taken_up")).isEqualTo(1);
        assertThat(List.of(onRow, onLeader)).noneMatch(CompletableFuture::isDone);
        cluster.healAndVerify();
    }

    @Test
    void theLeadersOwnCopyCountsOnlyOnceItIsFlushed() {
        requireNoAckWithoutFlushes(3, List.of(a, b));
    }

    @Test
    void aFollowersCopyCountsOnlyOnceItIsFlushed() {
        requireNoAckWithoutFlushes(3, List.of(b, c));
    }

    /** The other stream is sealed again and again, and each seal may release the journal. */
    @Test
    void theJournalIsKeptForRowsThatAreYetToBeSealed() {
        SimStream busy = cluster.createStreamOn("a");
        busy.appendAndAwaitAck("first");
        comeToRest(1);
        cluster.runFor(ofSeconds(15));
        requireOnRows(0, () -> stream.appendAndAwaitAck("only in the journal"));
        for (int i = 0; i < 40; i++) {
            busy.appendAndAwaitAck("x".repeat(500_000));
            cluster.runFor(ofMillis(150));
        }

        a.crash();
        a.start();
        cluster.runFor(ofSeconds(10));
        assertThat(stream.readAll()).containsExactly("at rest", "only in the journal");
        cluster.healAndVerify();
    }

    /** A row is sealed after ten seconds. */
    @ParameterizedTest
    @ValueSource(ints = {0, 9_900, 9_950, 10_000, 10_020, 10_050, 10_100, 11_000})
    void aPowerCutAroundASealLosesNothing(int afterMillis) {
        comeToRest(3);
        cluster.runFor(ofSeconds(15));
        requireOnRows(2, () -> stream.appendAndAwaitAck("x".repeat(700), "y".repeat(700)));
        cluster.runFor(ofMillis(afterMillis));

        cluster.nodes().forEach(SimNode::crash);
        cluster.healAndVerify();
        assertThat(stream.readAll()).startsWith("at rest", "x".repeat(700), "y".repeat(700));
    }

    @Test
    void aReadMakesALeaderTakeUpTheAppendsThatARowHasOpen() {
        comeToRest(3);
        long repeated = count("appends_repeated");
        List.of(b, c).forEach(node -> node.disk().slowTo(ofMillis(60)));
        List<CompletableFuture<SimClient.Outcome>> open = List.of(stream.append("1"), stream.append("2"));
        cluster.runFor(ofMillis(20));

        stream.readAll();
        open.forEach(append -> assertThat(cluster.await(append)).isEqualTo(SimClient.Outcome.STORED));
        assertThat(count("rows_taken_up")).isEqualTo(1);
        assertThat(count("appends_repeated")).isEqualTo(repeated);
        assertThat(stream.readAll()).containsExactly("at rest", "1", "2");
    }

    /** Storage takes a seal only after the journal's flush, for which the other stream's append makes it wait. */
    @Test
    void aRowCanBeReadWhileItsSealIsUnderWay() {
        SimStream other = cluster.createStreamOn("a");
        comeToRest(1);
        cluster.runFor(ofSeconds(15));
        requireOnRows(0, () -> stream.appendAndAwaitAck("x".repeat(2_000)));
        cluster.runFor(ofMillis(9_900));
        long sealed = count("replicas_sealed");
        a.disk().slowTo(ofMillis(400));
        var _ = other.append("slow");
        cluster.runUntil(() -> count("replicas_sealed") > sealed);
        assertThat(count("rows_spliced")).isPositive();

        assertThat(stream.readAll()).containsExactly("at rest", "x".repeat(2_000));
        cluster.healAndVerify();
    }

    /** With gaps of 25 s at factor 3, one append meets an unfolded row. Its tails must get it just as soon. */
    @ParameterizedTest
    @CsvSource({"1, 25, 0", "3, 25, 1", "1, 26, 0", "3, 26, 0"})
    void tailsStayOnARowThroughReadsSealsAndIdleMinutes(int factor, long gapSeconds, int mostUnfolded) {
        comeToRest(factor);
        List<SimTail> tails = List.of(stream.subscribe(0), stream.subscribe(Request.END));
        long delivered = count("appends_delivered_by_rows");

        for (int round = 1; round <= 4; round++) {
            cluster.runFor(ofSeconds(round * gapSeconds));
            stream.appendAndAwaitAck("x".repeat(600), "y");
            cluster.runFor(ofMillis(20));
            for (SimTail tail : tails) {
                assertThat(tail.nextPosition()).isEqualTo(1 + 2L * round);
            }
            assertThat((int) (count("appends_delivered_by_rows") - delivered)).isBetween(round - mostUnfolded, round);
            stream.readAll();
        }
        cluster.healAndVerify();
    }

    @Test
    void aRowThatCommitsAppendsNeedsNoRoundForItsTails() {
        comeToRest(3);
        stream.subscribe(0);
        cluster.runFor(ofSeconds(20));
        long resumed = count("ballots_resumed");
        for (int i = 0; i < 8; i++) {
            stream.appendAndAwaitAck("next");
            cluster.runFor(ofSeconds(30));
        }

        assertThat(count("ballots_resumed")).isEqualTo(resumed);
    }

    @Test
    void aTailOnARowGetsNoMoreThanItsCreditAndTheRestOnceItGivesMore() {
        comeToRest(3);
        List<Response> got = new ArrayList<>();
        Consumer<List<Request>> connection = a.door().connect(got::add);
        connection.accept(List.of(new Request.Subscribe(1, stream.name(), 0, false, 1, 100, false, false, null, 0)));
        cluster.runFor(ofSeconds(1));

        requireOnRows(2, () -> stream.appendAndAwaitAck("x".repeat(200), "y", "z"));
        cluster.runFor(ofSeconds(1));
        assertThat(eventsIn(got)).isEqualTo(1);

        connection.accept(List.of(new Request.Credit(1, stream.name(), 10_000)));
        cluster.runFor(ofSeconds(1));
        assertThat(eventsIn(got)).isEqualTo(3);
    }

    @Test
    void aRowThatIsCutOffFromItsMembersEndsItsTails() {
        comeToRest(3);
        SimTail tail = stream.subscribe(0);
        cluster.runFor(ofSeconds(3));
        requireOnRows(2, () -> stream.appendAndAwaitAck("on the row"));

        List.of(b, c).forEach(node -> cluster.cut(a.endpoint(), node.endpoint()));
        cluster.runFor(ofSeconds(1));
        cluster.await(b.door().appendUntilWritten(stream, stream.prepare(Request.ANY_POSITION, "elsewhere"), true));
        cluster.runFor(ofSeconds(5));

        long reached = tail.nextPosition();
        cluster.healAndVerify();
        assertThat(reached).isEqualTo(3);
    }

    @Test
    void idleRowsAreEvicted() {
        comeToRest(3);
        requireOnRows(2, () -> stream.appendAndAwaitAck("last"));
        cluster.runFor(ofSeconds(90));

        cluster.nodes()
                .forEach(node -> assertThat(node.stats())
                        .containsEntry("cached_replicas", 0L)
                        .containsEntry("cached_bytes", 0L));
        assertThat(stream.readAll()).containsExactly("at rest", "last");
    }

    @Test
    void idleRowsAreKeptWhileTheNodeHasOtherLoad() {
        comeToRest(3);
        SimStream idle = stream;
        stream = cluster.createStreamOn("a");
        comeToRest(3);
        for (int i = 0; i < 15; i++) {
            stream.appendAndAwaitAck("load");
            cluster.runFor(ofSeconds(20));
        }

        requireOnRows(2, () -> idle.appendAndAwaitAck("after five minutes"));
    }

    private void requireNoAckWithoutFlushes(int factor, List<SimNode> stalled) {
        comeToRest(factor);
        stalled.forEach(node -> node.disk().stall());
        long before = count("appends_on_rows");

        var unflushed = stream.append("unflushed");
        cluster.runFor(ofMillis(500));
        boolean acknowledged = unflushed.isDone();
        assertThat(count("appends_on_rows")).isEqualTo(before + 1);
        cluster.nodes().forEach(SimNode::crash);
        cluster.healAndVerify();
        assertThat(acknowledged).isFalse();
    }

    private void comeToRest(int factor) {
        if (factor == 3) {
            stream.subscribe(Request.END);
            cluster.runFor(ofSeconds(1));
            stream.closeTails();
            stream.moveAndAwaitSettled("a", "b", "c");
        }
        stream.appendAndAwaitAck("at rest");
        cluster.runFor(ofSeconds(3));
    }

    private void requireOnRows(int followers, Runnable append) {
        long led = count("appends_on_rows");
        long followed = count("entries_on_rows");
        append.run();
        cluster.runFor(ofMillis(20));
        assertThat(count("appends_on_rows")).as("appends that a row has led").isEqualTo(led + 1);
        assertThat(count("entries_on_rows"))
                .as("entries that rows have followed")
                .isEqualTo(followed + followers);
    }

    private static int eventsIn(List<Response> responses) {
        return responses.stream()
                .mapToInt(response -> response instanceof Response.Delivery delivery
                        ? delivery.events().count()
                        : 0)
                .sum();
    }

    private void requireStored(Append append) {
        assertThat(cluster.await(stream.send(append))).isEqualTo(SimClient.Outcome.STORED);
    }

    private long count(String counter) {
        return cluster.counters().getOrDefault(counter + "_total", 0L);
    }
}
