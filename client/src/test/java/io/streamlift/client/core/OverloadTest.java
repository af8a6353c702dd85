package io.streamlift.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A client that is offered more than its node can take. */
class OverloadTest {
    private static final int SERVED_PER_MILLI = 5;
    private static final long TIMEOUT_MILLIS = 6_000;
    private static final EventBlock EVENT = ScriptedCluster.events(1);

    private record Arrival(long atMillis, Request request) {}

    private final ScriptedCluster cluster = new ScriptedCluster(3);
    private final Queue<Arrival> atNode = new ArrayDeque<>();
    private final List<Response> answers = new ArrayList<>();
    private int streams;
    private boolean defers;
    private int depth;
    private long flushMillis;
    private long slowestMillis;
    private long slowestRefusalMillis;

    OverloadTest() {
        cluster.node(1).script = request -> {
            atNode.add(new Arrival(cluster.nowMillis(), request));
            return List.of();
        };
        cluster.node(2).redirects(1, 1, 1, 2, 3);
        cluster.node(3).redirects(1, 1, 1, 2, 3);
        cluster.run(100);
    }

    @Test
    void theNodeKeepsItsPaceAndTheExcessIsRefused() {
        cluster.node(1).grants(256, false);
        offer(3 * SERVED_PER_MILLI, 10_000);
        answers.clear();
        cluster.seen.clear();
        offer(3 * SERVED_PER_MILLI, 5_000);

        assertThat(appended()).isGreaterThan(5_000 * SERVED_PER_MILLI * 95 / 100);
        assertThat(cluster.takePath()).as("no other member is troubled").containsOnly("1");
        assertThat(answers)
                .filteredOn(Response.Failure.class::isInstance)
                .extracting(answer -> ((Response.Failure) answer).code())
                .containsOnly(ErrorCode.REFUSED);

        offer(1, 5_000);
        answers.clear();
        offer(1, 1_000);
        assertThat(appended()).as("once the load is light again").isEqualTo(1_000);
        assertThat(atNode).isEmpty();
    }

    @Test
    void aNodeThatRefusesEverythingIsAskedLessAndLess() {
        cluster.node(1).fails(ErrorCode.REFUSED);
        cluster.node(1).grants(Response.Window.LEAST, false);
        offer(5, 3_000);
        cluster.seen.clear();

        offer(5, 1_000);

        assertThat(cluster.seen).filteredOn(seen -> seen.node() == 1).hasSizeBetween(1, 25 * Response.Window.LEAST);
    }

    @Test
    void overloadIsRefusedPromptlyAndWhatIsServedIsServedPromptly() {
        cluster.node(1).grants(256, false);
        offer(2 * SERVED_PER_MILLI, 1_500);
        slowestMillis = 0;

        offer(2 * SERVED_PER_MILLI, 3_000);

        assertThat(cluster.client.counters().get("shed_calls_total")).isGreaterThan(3_000L * SERVED_PER_MILLI);
        assertThat(slowestMillis).isLessThan(250);
    }

    @Test
    void anOverloadIsStillRefusedPromptlyWhenAnotherNodeIsLostMeanwhile() {
        cluster.client.inspect(2, ScriptedCluster.STREAM, 100, answer -> {});
        cluster.node(1).grants(256, false);
        offer(2 * SERVED_PER_MILLI, 1_500);
        slowestMillis = 0;

        cluster.node(2).kill();
        offer(2 * SERVED_PER_MILLI, 3_000);

        assertThat(slowestMillis).isLessThan(250);
    }

    @Test
    void aBurstAndAPatientCallerAreNotRefused() {
        cluster.node(1).grants(256, false);
        offer(4_000, 1);
        offer(0, 1_000);
        cluster.client.setPatient(true);
        offer(12_000, 1);
        offer(0, 3_000);

        assertThat(appended()).isEqualTo(16_000);
    }

    /** The burst is seen by a tick before it is seen by a flush. */
    @Test
    void aBurstOnALinkThatHasBeenIdleIsNotRefused() {
        cluster.node(1).grants(256, false);
        offer(1, 1);
        offer(0, 4_999);

        offer(4_000, 1);
        offer(0, 1_000);

        assertThat(appended()).isEqualTo(4_001);
    }

    /** A process that has just started, or has been paused, makes all the calls that it owes before it sends any. */
    @Test
    void aBurstThatTheClientsOwnStallHasGatheredIsNotRefused() {
        cluster.node(1).appends();
        cluster.append();
        cluster.client.setPatient(false);
        for (int call = 0; call < 6_000; call++) {
            cluster.client.append(ScriptedCluster.STREAM, Request.ANY_POSITION, EVENT, TIMEOUT_MILLIS, answers::add);
        }

        cluster.freezeClient(1_600);
        cluster.run(100);

        assertThat(appended()).isEqualTo(6_000);
    }

    @Test
    void aPatientCallerDoesNotKeepOthersFromBeingRefusedPromptly() {
        cluster.node(1).grants(256, false);
        cluster.client.setPatient(true);
        offer(14_000, 1);
        offer(0, 1_200);
        cluster.client.setPatient(false);

        List<Response> impatient = cluster.startAppend(ScriptedCluster.STREAM, Request.ANY_POSITION);
        offer(0, 250);

        assertThat(impatient).hasSize(1);
    }

    @Test
    void overloadOfASlowNodeWithTheOnlyCopyIsRefusedPromptly() {
        cluster.node(1).grants(256, true);
        cluster.node(2).redirects(1, 1, 1);
        cluster.node(3).redirects(1, 1, 1);

        offer(2 * SERVED_PER_MILLI, 5_000);
        offer(0, 250);

        assertThat(answers.size()).as("answered, one way or the other").isEqualTo(5_000 * 2 * SERVED_PER_MILLI);
    }

    @Test
    void everyRefusalIsPromptFromTheStartOfAnOverload() {
        cluster.node(1).grants(256, false);

        offer(2 * SERVED_PER_MILLI, 3_000);
        offer(0, 1_000);

        assertThat(appended()).isBetween(3_000L * SERVED_PER_MILLI, 3_300L * SERVED_PER_MILLI);
        assertThat(slowestRefusalMillis).isLessThan(250);
        assertThat(slowestMillis).isLessThan(700);
    }

    @Test
    void aFewCallsThatWaitForASlowNodeAreNotRefused() {
        cluster.node(1).grants(Response.Window.LEAST, true);
        cluster.node(2).redirects(1, 1, 1);
        cluster.node(3).redirects(1, 1, 1);
        flushMillis = 900;

        for (int call = 0; call < 200; call++) {
            offer(1, 1);
            offer(0, 24);
        }
        offer(0, 2_000);

        assertThat(appended()).isEqualTo(200);
    }

    @Test
    void theBacklogOfAnOutageIsNotRefusedAndDoesNotHoldUpNewCalls() {
        IntStream.of(1, 2, 3).forEach(id -> cluster.node(id).kill());
        offer(3, 2_000);
        cluster.node(1).grants(256, false);
        cluster.node(1).dead = false;
        for (int millis = 0; millis < 2_000 && appended() < 500; millis++) {
            offer(0, 1);
        }
        assertThat(appended()).isBetween(500L, 1_000L);

        List<Response> fresh = cluster.startAppend(ScriptedCluster.STREAM, Request.ANY_POSITION);
        offer(0, 30);
        assertThat(fresh).singleElement().isInstanceOf(Response.Appended.class);

        offer(4, 2_000);
        offer(0, 2_000);
        assertThat(appended()).isEqualTo(3 * 2_000 + 4 * 2_000);
    }

    /** The oldest calls are about to run out of time, and a node that has just started is too slow for them. */
    @Test
    void theBacklogOfAnOutageAsLongAsTheDeadlineIsServed() {
        loseTheOnlyCopyFor(8_000);
        flushMillis = 200;
        offer(2, 3_000);
        answers.clear();

        offer(2, 3_000);
        offer(0, 6_000);

        assertThat(answers).hasSizeGreaterThan(6_000);
        assertThat(appended()).isEqualTo(answers.size());
    }

    @Test
    void aNewCallThatIsRefusedOnceDoesNotWaitForTheBacklogOfAnOutage() {
        cluster.node(1).grants(64, false);
        loseTheOnlyCopyFor(2_000);
        flushMillis = 20;
        offer(0, 1_000);
        assertThat(appended()).isBetween(1L, 1_000L);

        var serving = cluster.node(1).script;
        AtomicInteger attempts = new AtomicInteger();
        cluster.node(1).script = request ->
                ((Request.Append) request).stream().equals(ScriptedCluster.STREAM) && attempts.getAndIncrement() == 0
                        ? List.of(new Response.Failure(request.id(), ErrorCode.REFUSED, "overloaded"))
                        : serving.apply(request);
        List<Response> fresh = cluster.startAppend(ScriptedCluster.STREAM, Request.ANY_POSITION);
        offer(0, 200);

        assertThat(attempts).hasValue(2);
        assertThat(fresh).singleElement().isInstanceOf(Response.Appended.class);
    }

    @Test
    void aBurstOfReadsWaitsItsTurnAndDoesNotHoldUpAppends() {
        cluster.node(1).grants(256, false);

        List<Response> reads = offerReadsBesideAppends(2_000);
        offer(0, 5_000);

        assertThat(appended()).isEqualTo(2 * 2_000);
        assertThat(slowestMillis).isLessThan(50);
        assertThat(reads).hasSize(2 * SERVED_PER_MILLI * 2_000).hasOnlyElementsOfType(Response.Page.class);
    }

    @Test
    void aBurstOfHeadsDoesNotHoldUpAppendsEither() {
        cluster.node(1).grants(256, false);
        List<Response> heads = new ArrayList<>();
        for (int i = 0; i < SERVED_PER_MILLI * 2_000; i++) {
            cluster.client.retain(
                    ScriptedCluster.STREAM, Request.ANY_POSITION, RetentionChange.NONE, 30_000, heads::add);
        }

        offer(2, 2_000);
        offer(0, 5_000);

        assertThat(appended()).isEqualTo(2 * 2_000);
        assertThat(slowestMillis).isLessThan(50);
        assertThat(heads).hasSize(SERVED_PER_MILLI * 2_000).hasOnlyElementsOfType(Response.Retained.class);
    }

    @Test
    void readsWaitForAsLongAsTheirDeadlinesAllow() {
        cluster.node(1).grants(256, false);

        List<Response> reads = offerReadsBesideAppends(12_000);
        offer(0, 18_000);

        assertThat(reads).hasSize(2 * SERVED_PER_MILLI * 12_000).hasOnlyElementsOfType(Response.Page.class);
    }

    @Test
    void aLastingExcessOfReadsIsRefusedAndAppendsAreNot() {
        cluster.node(1).grants(256, false);
        offerReadsBesideAppends(16_000);

        List<Response> reads = offerReadsBesideAppends(20_000);
        offer(0, 250);

        assertThat(appended()).isEqualTo(2 * 36_000);
        assertThat(reads)
                .as("the excess is refused as it comes")
                .hasSizeGreaterThan(SERVED_PER_MILLI * 20_000)
                .hasOnlyElementsOfType(Response.Failure.class);
        offer(0, 30_000);
        assertThat(reads).hasSize(2 * SERVED_PER_MILLI * 20_000).hasAtLeastOneElementOfType(Response.Page.class);
    }

    /** Offers twice as many reads as the node can serve, and a light load of appends. Returns the reads' answers, as they come. */
    private List<Response> offerReadsBesideAppends(int millis) {
        List<Response> reads = new ArrayList<>();
        for (int passed = 0; passed < millis; passed++) {
            for (int i = 0; i < 2 * SERVED_PER_MILLI; i++) {
                cluster.client.read(ScriptedCluster.STREAM, 0, 1, false, 1 << 20, 30_000, reads::add);
            }
            offer(2, 1);
        }
        return reads;
    }

    @Test
    void aBacklogIsServedFromBothEndsAndEachStreamInOrder() {
        IntStream.of(1, 2, 3).forEach(id -> cluster.node(id).kill());
        offer(1, 1);
        cluster.run(200);
        List<Integer> served = new ArrayList<>();
        for (int call = 0; call < 1_000; call++) {
            int number = call;
            cluster.client.append(
                    ScriptedCluster.STREAM, Request.ANY_POSITION, EVENT, TIMEOUT_MILLIS, answer -> served.add(number));
            offer(1, 1);
        }
        List<Response> newest = cluster.startAppend(StreamName.of("newest"), Request.ANY_POSITION);
        cluster.node(1).grants(Response.Window.LEAST, false);
        cluster.node(1).dead = false;

        for (int millis = 0; millis < 3_000 && newest.isEmpty(); millis++) {
            offer(0, 1);
        }
        assertThat(newest).singleElement().isInstanceOf(Response.Appended.class);
        assertThat(appended()).isLessThan(50);

        offer(0, 2_000);
        assertThat(appended()).isEqualTo(1_001);
        assertThat(served).hasSize(1_000).isSorted();
    }

    private void loseTheOnlyCopyFor(int millis) {
        cluster.node(2).redirects(1, 1, 1);
        cluster.node(3).redirects(1, 1, 1);
        cluster.node(1).kill();
        offer(2, millis);
        cluster.node(1).dead = false;
    }

    @Test
    void callsThatASlowNodeHasNoRoomForAreTakenToTheOtherMembers() {
        cluster.node(1).grants(Response.Window.LEAST, true);
        cluster.node(2).appends();
        flushMillis = 900;

        offer(1, 2_000);
        offer(0, 1_000);

        assertThat(appended()).isEqualTo(2_000);
        assertThat(slowestMillis).isLessThan(1_100);
    }

    @Test
    void oneStuckStreamHoldsUpNoOther() {
        cluster.node(1).script = request -> ((Request.Append) request).stream().equals(ScriptedCluster.STREAM)
                ? List.of()
                : List.of(new Response.Appended(request.id(), 0, 1));
        for (int millis = 0; millis < 2_500; millis++) {
            for (int i = 0; i < 5; i++) {
                cluster.startAppend(ScriptedCluster.STREAM, Request.ANY_POSITION);
            }
            offer(1, 1);
        }
        cluster.run(3);

        assertThat(appended()).isEqualTo(2_500);
    }

    @Test
    void streamsThatWaitForTheRegistryDoNotHoldUpALightLoad() {
        requireALightLoadServedBesideCreations();
    }

    private void requireALightLoadServedBesideCreations() {
        cluster.node(1).script = request -> {
            if (((Request.Append) request).stream().equals(ScriptedCluster.STREAM)) {
                return List.of(new Response.Appended(request.id(), 0, 1));
            }
            atNode.add(new Arrival(cluster.nowMillis(), request));
            return defers ? List.of(new Response.Deferred(request.id(), false)) : List.of();
        };
        flushMillis = 1_000;
        for (int round = 0; round < 200; round++) {
            offer(12, 1);
            List<Response> settled = cluster.startAppend(ScriptedCluster.STREAM, Request.ANY_POSITION);
            offer(0, 30);
            assertThat(settled).hasSize(1);
        }
    }

    @Test
    void streamsThatWaitForTheRegistryDoNotHoldUpALightLoadUnderTheLeastWindow() {
        cluster.node(1).grants(Response.Window.LEAST, false);
        defers = true;
        requireALightLoadServedBesideCreations();
    }

    @Test
    void aCallerThatRetriesARefusalAtOnceIsNotReentered() {
        cluster.node(1).grants(256, false);
        offer(2 * SERVED_PER_MILLI, 2_000);
        flushMillis = 1_000;
        offer(2 * SERVED_PER_MILLI, 100);

        retry(100);
        cluster.run(200);

        assertThat(depth).isZero();
    }

    private void retry(int times) {
        depth++;
        cluster.client.append(ScriptedCluster.STREAM, Request.ANY_POSITION, EVENT, TIMEOUT_MILLIS, answer -> {
            assertThat(depth).as("calls to append that have not returned").isZero();
            if (times > 0) {
                retry(times - 1);
            }
        });
        depth--;
    }

    @Test
    void aNodeThatIsOnlySlowIsGivenAllItsLoad() {
        offer(2, 100);
        flushMillis = 500;
        offer(2, 5_000);

        assertThat(appended()).isGreaterThan(2 * (5_100 - 510));
    }

    @Test
    void aMomentOfRefusalsIsSoonForgotten() {
        var serving = cluster.node(1).script;
        cluster.node(1).fails(ErrorCode.REFUSED);
        cluster.node(1).grants(Response.Window.LEAST, false);
        offer(2, 500);
        cluster.node(1).script = serving;
        cluster.node(1).grants(Response.Window.MOST, false);
        offer(2, 700);

        assertThat(appended()).isGreaterThan(2 * (1_200 - 10));
    }

    private boolean isFlushed(@Nullable Arrival arrival) {
        return arrival != null && cluster.nowMillis() - arrival.atMillis() >= flushMillis;
    }

    private long appended() {
        return answers.stream().filter(Response.Appended.class::isInstance).count();
    }

    private void offer(int perMilli, int millis) {
        for (int passed = 0; passed < millis; passed++) {
            for (int i = 0; i < perMilli; i++) {
                StreamName stream = StreamName.of("s/" + streams++);
                long beganMillis = cluster.nowMillis();
                cluster.client.append(stream, Request.ANY_POSITION, EVENT, TIMEOUT_MILLIS, answer -> {
                    answers.add(answer);
                    slowestMillis = Math.max(slowestMillis, cluster.nowMillis() - beganMillis);
                    if (answer instanceof Response.Failure) {
                        slowestRefusalMillis = Math.max(slowestRefusalMillis, cluster.nowMillis() - beganMillis);
                    }
                });
            }
            cluster.run(1);
            serve();
        }
    }

    /** As a real node does, it does the work for a request that has waited too long, and sends the client elsewhere. */
    private void serve() {
        for (int i = 0; i < SERVED_PER_MILLI && isFlushed(atNode.peek()); i++) {
            Arrival next = atNode.remove();
            long id = next.request().id();
            Response served = next.request() instanceof Request.Read
                    ? new Response.Page(id, 0, EVENT)
                    : next.request() instanceof Request.Retain
                            ? new Response.Retained(id, StreamRecord.NONE, 0, 1)
                            : new Response.Appended(id, 0, 1);
            cluster.node(1)
                    .push(
                            cluster.nowMillis() - next.atMillis() < 1_500
                                    ? served
                                    : ScriptedCluster.redirect(id, 1, NodeList.NOBODY, 1, 2, 3));
        }
    }
}
