package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.sim.check.Append;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A hot stream gets a new leader, which must know its recent ids before it takes an append. */
class HotHandoverTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c");
    private final SimStream stream = cluster.createStreamOn("a");

    @Test
    void theNewLeaderGathersTheIdsBeforeItLeadsAndKnowsEveryRetry() {
        List<Append> sent = new ArrayList<>();
        while (sent.size() < 100) {
            sent.add(store(Collections.nCopies(1_000, "x".repeat(200)).toArray(String[]::new)));
        }
        stream.moveTo("b", "c");
        cluster.runUntil(stream::isMoving);
        // The registry chooses which of the two leads.
        SimNode heir = cluster.machineOf(stream.record().next().get(0));
        long gatheredWhileMoving = 0;
        while (!stream.isSettledOn("b", "c")) {
            sent.add(store("y".repeat(5_000)));
            gatheredWhileMoving = stream.isMoving() ? heir.stats().getOrDefault("id_bytes", 0L) : gatheredWhileMoving;
            cluster.runFor(ofMillis(10));
        }
        cluster.runFor(ofSeconds(1));
        sent.add(store("under the new leader"));

        assertThat(gatheredWhileMoving).as("bytes of ids").isGreaterThan(100_000);
        assertThat(heir.stats()).containsEntry("ids_loaded_early_total", 1L);
        assertThat(stream.inspectOn(heir.name()).leading()).isTrue();
        assertThat(heir.stats().get("id_bytes")).as("none is held twice").isLessThan(gatheredWhileMoving * 3 / 2);
        long end = stream.inspectOn(heir.name()).end();
        sent.forEach(append -> assertThat(cluster.await(stream.send(append))).isEqualTo(SimClient.Outcome.STORED));
        assertThat(stream.inspectOn(heir.name()).end()).isEqualTo(end);
        cluster.healAndVerify();
    }

    @Test
    void theNextInLineHasTheIdsAtAFailoverAndWhenTheStreamIsHandedBack() {
        List<SimNode> members = growToThree();
        SimNode preferred = members.get(0);
        SimNode next = members.get(1);
        List<Append> sent = new ArrayList<>();
        storeBulk(100, 1_000, sent);
        storeBulk(50, 77, sent);
        assertThat(next.stats().get("id_bytes")).isGreaterThan(100_000);
        assertThat(members.get(2).stats().get("id_bytes")).isGreaterThan(100_000);

        preferred.kill();
        storeBulk(20, 77, sent);
        assertThat(next.stats()).containsEntry("ids_loaded_early_total", 1L);
        requireEveryRetryKnown(sent, next.name());

        preferred.start();
        for (int i = 0; i < 150; i++) {
            storeBulk(1, 77, sent);
            cluster.runFor(ofMillis(100));
        }
        assertThat(preferred.stats()).containsEntry("ids_loaded_early_total", 1L);
        requireEveryRetryKnown(sent, preferred.name());
        cluster.healAndVerify();
    }

    @Test
    void itFailsOverAsFastToAMemberThatIsNotNextInLine() {
        long toNextInLine = new HotHandoverTest().millisToFailOverTo(1);

        assertThat(millisToFailOverTo(2)).as("milliseconds").isLessThan(toNextInLine + 50);
    }

    @Test
    void bothFollowersGiveTheIdsUpOnceTheStreamIsQuiet() {
        List<SimNode> followers = growToThree().subList(1, 3);
        storeBulk(100, 1_000, new ArrayList<>());
        followers.forEach(each -> assertThat(each.stats().get("id_bytes")).isPositive());

        for (int i = 0; i < 10; i++) {
            store("now and then");
            cluster.runFor(ofSeconds(10));
        }
        followers.forEach(
                each -> assertThat(each.stats()).containsEntry("id_bytes", 0L).containsEntry("rows", 1L));
    }

    @Test
    void aHotStreamLeavesAJitteryNodeOnceAndReturnsWhenThatIsCalm() {
        List<SimNode> members = growToThree();
        List<Append> sent = new ArrayList<>();
        storeBulk(100, 1_000, sent);
        long handovers = count("handovers_total");

        appendBesideJitter(members.subList(0, 1), sent);
        assertThat(count("handovers_total")).isEqualTo(handovers + 1);
        assertThat(members.get(1).stats()).containsEntry("ids_loaded_early_total", 1L);
        requireEveryRetryKnown(sent, members.get(1).name());

        appendBesideJitter(List.of(), sent);
        appendBesideJitter(List.of(), sent);
        assertThat(stream.inspectOn(members.get(0).name()).leading()).isTrue();
        assertThat(count("handovers_total")).isEqualTo(handovers + 2);
        cluster.healAndVerify();
    }

    @Test
    void itStaysIfAllAreAsJittery() {
        List<SimNode> members = growToThree();
        storeBulk(100, 1_000, new ArrayList<>());
        appendBesideJitter(members, new ArrayList<>());
        assertThat(count("handovers_for_jitter_total")).isZero();
    }

    /** A hot stream always has appends on their way to the old leader, and each would have it stand against its heir. */
    @Test
    void theOldLeaderSendsLateAppendsToItsHeir() {
        List<SimNode> members = growToThree();
        SimNode old = members.get(0);
        SimNode next = members.get(1);
        storeBulk(100, 1_000, new ArrayList<>());
        old.endpoint().to(next.endpoint()).lagBy(ofMillis(100));
        for (int i = 0; i < 1_200 && count("handovers_for_jitter_total") == 0; i++) {
            // With no client, which would go on to the third member while the heir has yet to hear.
            var _ = old.door().append(stream, stream.prepare(Request.ANY_POSITION, "1"), false);
            jitterOnce(List.of(old));
        }

        Response answer = cluster.await(old.door().append(stream, stream.prepare(Request.ANY_POSITION, "late"), false));
        assertThat(answer).isInstanceOfSatisfying(Response.Redirect.class, redirect -> {
            assertThat(redirect.leader()).isEqualTo(next.id());
            assertThat(redirect.maybeStored()).isFalse();
        });
        cluster.runFor(ofSeconds(2));
        assertThat(stream.inspectOn(next.name()).leading()).isTrue();
        cluster.healAndVerify();
    }

    private long millisToFailOverTo(int place) {
        List<SimNode> members = growToThree();
        storeBulk(100, 1_000, new ArrayList<>());
        storeBulk(50, 77, new ArrayList<>());
        SimNode heir = members.get(place);
        heir.disk().slowTo(ofMillis(10), ofMillis(10));
        members.get(0).kill();
        cluster.runFor(ofMillis(100));
        var append = heir.door().append(stream, stream.prepare(Request.ANY_POSITION, "next"), true);
        long millis = 0;
        for (; !append.isDone(); millis++) {
            cluster.runFor(ofMillis(1));
        }
        return millis;
    }

    /** For 45 s. */
    private void appendBesideJitter(List<SimNode> jittery, List<Append> sent) {
        for (int i = 0; i < 1_200; i++) {
            sent.add(stream.prepare(Request.ANY_POSITION, "1", "2", "3", "4"));
            var _ = stream.send(sent.getLast());
            jitterOnce(jittery);
        }
        cluster.runFor(ofMillis(200));
    }

    /** The nodes are paused for 9 ms of 37. */
    private void jitterOnce(List<SimNode> jittery) {
        jittery.forEach(SimNode::pause);
        cluster.runFor(ofMillis(9));
        jittery.forEach(SimNode::resume);
        cluster.runFor(ofMillis(28));
    }

    private long count(String counter) {
        return cluster.counters().getOrDefault(counter, 0L);
    }

    /** Returns the members in the order in which they are preferred. */
    private List<SimNode> growToThree() {
        stream.appendAndAwaitAck("first");
        stream.moveAndAwaitSettled("a", "b", "c");
        cluster.runFor(ofSeconds(5));
        return stream.record().quorum().stream()
                .mapToObj(id -> cluster.nodes().stream()
                        .filter(node -> node.id() == id)
                        .findAny()
                        .orElseThrow())
                .toList();
    }

    private void requireEveryRetryKnown(List<Append> sent, String leader) {
        assertThat(stream.inspectOn(leader).leading()).isTrue();
        long end = stream.inspectOn(leader).end();
        sent.forEach(append -> assertThat(cluster.await(stream.send(append))).isEqualTo(SimClient.Outcome.STORED));
        assertThat(stream.inspectOn(leader).end()).isEqualTo(end);
    }

    private void storeBulk(int appends, int events, List<Append> sent) {
        for (int i = 0; i < appends; i++) {
            sent.add(store(Collections.nCopies(events, "x".repeat(200)).toArray(String[]::new)));
            cluster.runFor(ofMillis(10));
        }
    }

    private Append store(String... texts) {
        Append append = stream.prepare(Request.ANY_POSITION, texts);
        assertThat(cluster.await(stream.send(append))).isEqualTo(SimClient.Outcome.STORED);
        return append;
    }
}
