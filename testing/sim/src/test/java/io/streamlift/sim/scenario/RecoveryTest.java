package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.sim.cluster.SimClient;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The operator's order to go on with one copy of a lost stream, whatever that copy lacks. */
class RecoveryTest {
    private static final long SEED = 6;

    private final SimulatedCluster cluster = SimulatedCluster.of(SEED, "a", "b", "c", "d");
    private final SimNode c = cluster.node("c");
    private final SimStream stream = cluster.createStreamOn("a");

    @Test
    void aStreamThatIsOnlyUnreachableCannotBeRecovered() {
        stream.appendAndAwaitAck("first");
        cluster.node("a").crash();
        cluster.runFor(ofSeconds(90));

        var reply = cluster.registry()
                .administer(
                        new AdminRequest.Recover(stream.name(), stream.record().epoch(), "b", 0, 0));

        assertThat(reply).isInstanceOf(RegistryReply.Rejected.class);
        cluster.healAndVerify();
        assertThat(stream.readAll()).startsWith("first");
    }

    @Test
    void aStreamWithNoCopyLeftStartsAgainFromNothing() {
        stream.appendAndAwaitAck("first");
        giveUp("a");

        stream.recoverOn("b");

        assertThat(cluster.await(stream.send(stream.prepare(0, "anew")))).isEqualTo(SimClient.Outcome.STORED);
        cluster.healAndVerify();
        assertThat(stream.readAll()).startsWith("anew");
    }

    @Test
    void theSurvivorKeepsWhatItDidNotKnowToBeCommittedAndItsIds() {
        stream.moveAndAwaitSettled("a", "b", "c");
        cluster.runFor(ofSeconds(1));
        cluster.isolate("b");
        var last = stream.prepare(Request.ANY_POSITION, "on a and c");
        cluster.await(stream.send(last));
        cluster.isolate("a");
        giveUp("a", "b");
        assertThat(stream.inspectOn("c").committedEnd()).isZero();
        c.crash();

        stream.recoverOn("c");
        cluster.healAndVerify();

        assertThat(cluster.await(stream.send(last))).isEqualTo(SimClient.Outcome.STORED);
        stream.moveAndAwaitSettled("a", "b", "d");
        assertThat(stream.readAll()).containsExactly("on a and c", "healed");
    }

    @Test
    void aFormerMemberWithALongerLogGivesItUpWhenItReturns() {
        recoverWithoutTheLongestCopy();
        // Or repair would give it a new copy.
        stream.moveAndAwaitSettled(stream.quorum().getFirst());

        cluster.healAndVerify();

        assertThat(stream.inspectOn("c").end()).isZero();
        assertThat(stream.readAll()).containsExactly("on all", "instead", "healed");
    }

    @Test
    void aFormerMemberWithALongerLogIsAddedAgainBeforeItHearsOfTheRecovery() {
        recoverWithoutTheLongestCopy();

        moveBackToC();

        assertThat(stream.readAll()).containsExactly("on all", "instead", "healed");
    }

    @Test
    void aFormerMemberIsAddedAgainOnceTheStreamHasOutgrownItsLog() {
        recoverWithoutTheLongestCopy();
        stream.appendAndAwaitAck("two", "three");
        stream.appendAndAwaitAck("four");
        // Sealing merges the ballots away, so nothing in the new log shows where it parted from the old.
        cluster.runFor(ofSeconds(15));

        moveBackToC();

        assertThat(stream.readAll()).containsExactly("on all", "instead", "two", "three", "four", "healed");
    }

    @Test
    void aFormerMemberIsAddedAgainOnceTheNewEventsAreOneChunk() {
        recoverWithoutTheLongestCopy();
        String large = "x".repeat(2_000);
        stream.appendAndAwaitAck("two", "three", large);
        // The chunk spans the point where the two logs part, and the end of the old one.
        cluster.runFor(ofSeconds(15));

        moveBackToC();

        assertThat(stream.readAll()).containsExactly("on all", "instead", "two", "three", large, "healed");
    }

    private void moveBackToC() {
        // It is heard again, so it may be a target, but the order to drop its copy never reaches it.
        c.endpoint().to(cluster.registry().endpoint()).mend();
        cluster.runFor(ofSeconds(1));
        assertThat(stream.inspectOn("c").end()).isEqualTo(4);
        var d = cluster.node("d");
        c.endpoint().to(d.endpoint()).mend();
        d.endpoint().to(c.endpoint()).mend();

        stream.moveTo("c");
        cluster.runUntil(() -> stream.inspectOn("c").record().isMoving());
        // It can stand alone only once it has heard who its witnesses are.
        cluster.registry().endpoint().to(c.endpoint()).mend();
        cluster.runUntil(() -> stream.isSettledOn("c"));
        cluster.healAndVerify();
    }

    /** Leaves c cut off with three committed events that the stream no longer has, and another in their place. */
    private void recoverWithoutTheLongestCopy() {
        stream.moveAndAwaitSettled("a", "b", "c", "d");
        stream.appendAndAwaitAck("on all");
        cluster.runFor(ofSeconds(2));
        cluster.isolate("d");
        stream.appendAndAwaitAck("lost", "for good");
        stream.appendAndAwaitAck("and so is this");
        assertThat(stream.readAll()).hasSize(4);
        cluster.isolate("c");
        cluster.cut(c.endpoint(), cluster.registry().endpoint());
        assertThat(stream.inspectOn("c").committedEnd()).isEqualTo(4);
        giveUp("a", "b");

        stream.recoverOn("d");
        stream.appendAndAwaitAck("instead");
    }

    /** Some of the delays fall after the staged history is durable, and before the log has moved past it. */
    @ParameterizedTest
    @ValueSource(ints = {500, 550, 600, 650, 700, 750, 800, 850, 900, 950, 1000})
    void historyThatWasOnlyStagedDoesNotReturnInPlaceOfNewEvents(int crashAfterMillis) {
        SimNode b = cluster.node("b");
        Traffic.fill(stream, 32);
        cluster.runFor(ofSeconds(12));
        b.disk().slowTo(ofMillis(100));
        stream.moveTo("a", "b");
        cluster.runUntil(() -> b.stats().getOrDefault("imported_bytes_total", 0L) > 0);
        cluster.isolate("a");
        cluster.runFor(ofMillis(crashAfterMillis));
        b.crash();
        b.disk().recover();
        b.start();
        giveUp("a");

        stream.recoverOn("b");
        // Enough, and slowly enough, for storage to merge them with what was staged.
        String[] batch = Collections.nCopies(40, "y".repeat(1_000)).toArray(String[]::new);
        for (int i = 0; i < 6; i++) {
            stream.appendAndAwaitAck(batch);
            cluster.runFor(ofSeconds(20));
        }

        assertThat(stream.readAll().reversed().subList(0, 6 * batch.length)).containsOnly(batch[0]);
        cluster.healAndVerify();
    }

    private void giveUp(String... names) {
        for (String name : names) {
            cluster.node(name).wipeDisk();
            cluster.node(name).retire();
        }
        cluster.runFor(ofSeconds(3));
        assertThat(stream.isLost()).isTrue();
        assertThat(stream.tryReadAll()).isEmpty();
    }
}
