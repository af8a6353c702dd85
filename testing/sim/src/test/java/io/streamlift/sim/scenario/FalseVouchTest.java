package io.streamlift.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.sim.cluster.Backup;
import io.streamlift.sim.cluster.Hardware;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Five events are on b and c alone. After a power cut b starts on a copy without them, the operator vouches, and later c returns. */
class FalseVouchTest {
    private static final List<String> LOST = numbered("event", 5);

    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c");
    private final SimNode a = cluster.node("a");
    private final SimNode b = cluster.node("b");
    private final SimNode c = cluster.node("c");
    private final SimStream stream = cluster.createStreamOn("b");

    /** How long the stream has been idle when the copy is taken. After a short rest, its leader looks at it unasked when it starts. */
    private Duration rest = ofSeconds(3);

    enum Absence {
        CRASHED,
        PAUSED,
        CUT_OFF
    }

    @ParameterizedTest
    @CsvSource({"CRASHED, 0", "CRASHED, 8", "PAUSED, 2", "PAUSED, 8", "CUT_OFF, 2", "CUT_OFF, 8"})
    void thePeerSavesTheEventsAndTakesTheNewHistory(Absence absence, int appendsMeanwhile) {
        vouchFalsely(absence, LOST);
        assertThat(stream.readAll()).containsExactly("first");
        assertThat(stream.quorum()).containsExactlyInAnyOrder("a", "b");
        List<String> later = numbered("later", appendsMeanwhile);
        later.forEach(stream::appendAndAwaitAck);

        cluster.heal();
        cluster.runFor(ofSeconds(20));

        assertThat(saved()).isEqualTo(LOST);
        assertThat(cluster.registry().administer(new AdminRequest.CountSavedCopies()))
                .isEqualTo(new RegistryReply.SavedCopies(
                        cluster.registry().view().nodes().stream()
                                .map(node -> node.id() == c.id() ? 1 : 0)
                                .toList(),
                        List.of(0L, 0L, 0L)));
        assertThat(stream.isSettledOn("a", "b", "c")).isTrue();
        assertThat(stream.readAll())
                .isEqualTo(Stream.concat(Stream.of("first"), later.stream()).toList());
        cluster.healAndVerify();
    }

    @Test
    void itSavesThemThoughRepairHasReplacedItAndTheOldDiskHasBeenRetired() {
        vouchFalsely(Absence.CRASHED, LOST);
        cluster.addNode("d", Hardware.ordinary("zone", 1)).start();
        cluster.runUntil(() -> stream.isSettledOn("a", "b", "d"));
        b.crash();
        b.retireKeepingDisk();

        c.start();
        cluster.runFor(ofSeconds(90));

        assertThat(saved()).isEqualTo(LOST);
        assertThat(cluster.registry().toDrop(c.id())).isEmpty();
    }

    /** Repair would grow the stream back onto the drained node, and the drain could then never end. */
    @Test
    void aDrainIsRefusedIfItLeavesTooFewNodesForTheFactorThatIsOwed() {
        vouchFalsely(Absence.CRASHED, LOST);
        stream.appendAndAwaitAck("later");
        assertThat(stream.quorum()).hasSize(2);

        RegistryReply reply = cluster.registry().administer(new AdminRequest.Drain(new UUID(0, 1), "b", 0));

        assertThat(reply).isInstanceOf(RegistryReply.Rejected.class).asString().contains("higher factor");
    }

    @Test
    void itSavesALongTailWhole() {
        List<String> many = numbered("x".repeat(20_000), 40);
        vouchFalsely(Absence.CRASHED, many);
        stream.appendAndAwaitAck("later");

        cluster.healAndVerify();

        assertThat(saved()).isEqualTo(many);
    }

    @Test
    void itKeepsItsCopyForAsLongAsItCannotSaveIt() {
        vouchFalsely(Absence.CRASHED, LOST);
        stream.appendAndAwaitAck("later");
        c.savedCopies().setFailing(true);

        c.start();
        cluster.runFor(ofMinutes(3));

        assertThat(c.canRead(stream, 5)).isTrue();
        c.savedCopies().setFailing(false);
        cluster.runFor(ofMinutes(2));
        assertThat(saved()).isEqualTo(LOST);
        cluster.healAndVerify();
    }

    @Test
    void aWaveAndADrainSayThatItCannotSaveItsCopy() {
        vouchFalsely(Absence.CRASHED, LOST);
        stream.appendAndAwaitAck("later");
        c.savedCopies().setFailing(true);
        c.start();
        long wave = cluster.startWave(WaveSpec.of(Selection.EVERYTHING, 3));
        cluster.runFor(ofMinutes(1));
        assertThat(cluster.wave(wave).obstacle()).contains("wait for c to save and free 1 copies", "saved-copies/");

        cluster.addNode("d", Hardware.ordinary("zone", 1)).start();
        cluster.runUntil(() -> cluster.wave(wave).hasEnded());
        var started =
                (RegistryReply.Wave) cluster.registry().administer(new AdminRequest.Drain(new UUID(1, 1), "c", 0));
        long drain = started.status().id();
        cluster.runFor(ofMinutes(1));
        assertThat(cluster.wave(drain).obstacle()).contains("the disk of c is still needed");
        var counts = (RegistryReply.SavedCopies) cluster.registry().administer(new AdminRequest.CountSavedCopies());
        assertThat(counts.unsaved().get(c.id() - 1)).isOne();

        c.savedCopies().setFailing(false);
        cluster.runUntil(() -> cluster.wave(drain).obstacle().isEmpty());
        assertThat(saved()).isEqualTo(LOST);
    }

    /** Both members that stayed have damage where the peer has other events. */
    @Test
    void itMendsNoMemberWithTheOtherHistory() {
        vouchFalsely(Absence.CRASHED, numbered("x".repeat(40_000), 5));
        stream.appendAndAwaitAck("y".repeat(40_000));
        cluster.runFor(ofSeconds(40));
        for (SimNode member : List.of(a, b)) {
            // The first event too, or one could mend that from the other wherever a flip happened to hit it.
            for (int flips = 0; flips < 100 && (member.canRead(stream, 0) || member.canRead(stream, 1)); flips++) {
                member.rotHistory();
            }
        }

        c.start();
        long endNanos = cluster.world().nowNanos() + ofSeconds(50).toNanos();
        cluster.runUntil(() -> cluster.world().nowNanos() > endNanos || mends() > 0);

        assertThat(mends()).isZero();
        assertThat(cluster.counters().get("history_damaged_total")).isPositive();
        assertThat(List.of(a, b)).noneMatch(member -> member.canRead(stream, 1));
        assertThat(c.canRead(stream, 5)).isTrue();
    }

    @Test
    void aTruncationOfTheNewHistoryTakesNoneOfThem() {
        vouchFalsely(Absence.CRASHED, LOST);
        numbered("later", 8).forEach(stream::appendAndAwaitAck);
        stream.retainAndAwait(new RetentionChange(8, null, false));
        c.savedCopies().setFailing(true);
        c.start();
        cluster.runFor(ofMinutes(8));

        c.savedCopies().setFailing(false);
        cluster.runFor(ofMinutes(2));

        assertThat(saved()).isEqualTo(LOST);
    }

    @Test
    void aStreamThatNobodyUsedMeanwhileLosesNothing() {
        rest = ofSeconds(30);
        vouchFalsely(Absence.CRASHED, LOST);
        cluster.runFor(ofSeconds(10));

        cluster.healAndVerify();

        assertThat(stream.readAll()).containsAll(LOST);
        assertThat(saved()).isEmpty();
    }

    /** No witness returns to expose the old disk before the sync node is told to free its copy. */
    @Test
    void aSyncNodeSavesWhatALoneOwnerHasForgotten() {
        SimulatedCluster large = SimulatedCluster.of(1, "a", "b", "c", "d", "e");
        SimNode owner = large.node("a");
        owner.useDefaultOptions();
        SimStream sole = large.createStreamOn("a");
        sole.appendAndAwaitAck(Move.TOO_LONG_TO_SKIP_SYNC);
        large.runFor(ofSeconds(3));
        SimNode target = large.nodes().stream()
                .filter(node -> !node.equals(owner)
                        && !large.vouching().witnessesOf(owner).contains(node.id()))
                .findFirst()
                .orElseThrow();
        new Move(large, sole, target.name()).runTo(Move.Step.SYNC);
        large.registry().stop();
        large.runFor(ofSeconds(1));
        Backup old = owner.backUp();
        LOST.forEach(sole::appendAndAwaitAck);
        large.runFor(ofSeconds(1));
        large.nodes().forEach(SimNode::crash);
        owner.restore(old);
        large.registry().start();
        owner.start();
        large.runFor(ofSeconds(10));
        var _ = large.vouching().vouch();
        large.runUntil(() -> !sole.isMoving());

        target.start();
        large.runFor(ofSeconds(60));

        assertThat(target.savedCopies().of(sole.name()))
                .map(stored -> new String(stored.event().data(), UTF_8))
                .endsWith(LOST.toArray(String[]::new));
    }

    private void vouchFalsely(Absence absence, List<String> lost) {
        b.useDefaultOptions();
        stream.moveAndAwaitSettled("b", "c", "a");
        stream.appendAndAwaitAck("first");
        cluster.runFor(rest);
        cluster.registry().stop();
        a.crash();
        Backup old = b.backUp();
        lost.forEach(stream::appendAndAwaitAck);
        switch (absence) {
            case CRASHED -> c.crash();
            case PAUSED -> c.pause();
            case CUT_OFF -> {
                cluster.isolate("c");
                cluster.cut(c.endpoint(), cluster.registry().endpoint());
            }
        }
        b.restore(old);
        cluster.registry().start();
        List.of(a, b).forEach(SimNode::start);
        cluster.runFor(ofSeconds(10));
        var _ = cluster.vouching().vouch();
        cluster.runFor(ofSeconds(1));
    }

    private long mends() {
        return Stream.of(a, b)
                .mapToLong(member -> member.stats().getOrDefault("history_mended_total", 0L))
                .sum();
    }

    private List<String> saved() {
        return c.savedCopies().of(stream.name()).stream()
                .map(stored -> new String(stored.event().data(), UTF_8))
                .toList();
    }

    private static List<String> numbered(String text, int count) {
        return IntStream.rangeClosed(1, count).mapToObj(i -> text + " " + i).toList();
    }
}
