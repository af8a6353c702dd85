package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.sim.cluster.Backup;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A node, a, starts on an old copy while c, the only witness that knows better, is paused. Then it is given a longer disk. */
class TrueDiskAfterCopyTest {
    enum CopyEnds {
        EXPOSED,
        STOPPED,
        CRASHED,
        AFTER_A_SECOND_START
    }

    private final SimulatedCluster cluster = SimulatedCluster.of(1, "a", "b", "c");
    private final SimNode a = cluster.node("a");
    private final SimNode b = cluster.node("b");
    private final SimNode c = cluster.node("c");
    private final SimStream sole = cluster.createStreamOn("a");
    private final SimStream replicated = cluster.createStreamOn("a");
    private final int id = a.id();
    private final Backup laterCopy;
    private final Backup trueDisk;

    TrueDiskAfterCopyTest() {
        a.useDefaultOptions();
        replicated.moveAndAwaitSettled("a", "b");
        replicated.appendAndAwaitAck("before");
        sole.appendAndAwaitAck("first");
        cluster.runFor(ofSeconds(3));
        cluster.registry().stop();
        b.killProcess();
        Backup old = a.backUp();
        sole.appendAndAwaitAck("second");
        laterCopy = a.backUp();
        sole.appendAndAwaitAck("third");
        trueDisk = a.backUp();
        c.pause();
        a.restore(old);
        cluster.registry().start();
        a.start();
        cluster.runFor(ofSeconds(10));
        assertThat(a.isServing()).isTrue();
        assertThat(sole.tryReadAll()).isEmpty();
        assertThat(replicated.tryReadAll()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void theTrueDiskServesWithNoCommand(CopyEnds how) {
        switch (how) {
            case EXPOSED -> c.resume();
            case STOPPED -> a.stop();
            case CRASHED -> a.crash();
            case AFTER_A_SECOND_START -> {
                a.killProcess();
                a.start();
                cluster.runFor(ofSeconds(10));
                a.crash();
            }
        }
        cluster.runUntil(() -> !a.isRunning());

        startAllWith(trueDisk);

        assertThat(a.isServing()).isTrue();
        assertThat(a.id()).isEqualTo(id);
        assertThat(sole.readAll()).containsExactly("first", "second", "third");
        assertThat(replicated.readAll()).containsExactly("before");
        cluster.healAndVerify();
    }

    @Test
    void theCopyIsOldOnceTheTrueDiskHasStarted() {
        Backup copy = a.backUp();
        a.restore(trueDisk);
        a.start();
        cluster.runUntil(a::isServing);

        a.restore(copy);
        a.start();
        cluster.runFor(ofSeconds(10));

        assertThat(a.isRunning()).isFalse();
    }

    @Test
    void aDiskThatLacksWhatTheCopyHasAcknowledgedIsRefused() {
        var _ = startTheTrueDiskAfterAWrite();

        assertThat(a.isRunning()).isFalse();
    }

    @Test
    void aWitnessKeepsForTheNextDiskTheEventsThatTheCopyCouldNotTake() {
        cluster.cut(c.endpoint(), cluster.registry().endpoint());
        c.resume();
        cluster.runFor(ofSeconds(1));

        startAllWith(laterCopy);

        assertThat(sole.readAll()).containsExactly("first", "second", "third");
    }

    /** Returns the stream at factor 1. */
    SimStream startTheTrueDiskAfterAWrite() {
        b.start();
        cluster.runFor(ofSeconds(5));
        replicated.appendAndAwaitAck("through the copy");
        cluster.runFor(ofSeconds(2));
        startAllWith(trueDisk);
        return sole;
    }

    private void startAllWith(Backup disk) {
        cluster.nodes().forEach(SimNode::crash);
        cluster.network().heal();
        a.restore(disk);
        cluster.nodes().forEach(SimNode::start);
        cluster.runFor(ofSeconds(15));
    }
}
