package io.streamlift.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A start that is refused changes nothing, and a sound disk is not set aside. The checks allow no id to be retired. */
class RefusedStartTest {
    private static final long SEED = 4;

    private final SimulatedCluster cluster = SimulatedCluster.of(SEED, "a", "b", "c");
    private final SimNode a = cluster.node("a");
    private final SimStream stream = cluster.createStreamOn("a");

    @BeforeEach
    void writeTheOnlyCopy() {
        stream.appendAndAwaitAck("the only copy");
        cluster.runFor(ofSeconds(3));
    }

    @ParameterizedTest
    @ValueSource(strings = {"identity", "journal-000000000000"})
    void aNodeThatIsStartedBeforeItsLastFileIsCopiedStartsOnceItIs(String late) {
        Runnable mount = a.unmount();
        mount.run();
        byte[] content = a.disk().files().read(late, Integer.MAX_VALUE);
        a.disk().files().delete(late);

        assertRefusedAndUnchanged();

        a.kill();
        a.disk().files().replace(late, content);
        assertServesTheOnlyCopy();
    }

    @Test
    void aBlankDirectoryThatIsRefusedStaysBlank() {
        Runnable mount = a.unmount();

        assertRefusedAndUnchanged();

        mount.run();
        assertServesTheOnlyCopy();
    }

    /** This machine is allowed to replace a lost disk, so nothing else would keep it from giving this one up. */
    @Test
    void oneWrongReadOfTheIdentityCostsNothing() {
        a.kill();
        a.disk().files().misread("identity", 3, 1);

        assertServesTheOnlyCopy();
    }

    private void assertRefusedAndUnchanged() {
        List<String> before = a.disk().files().list();
        a.start();
        cluster.runFor(ofSeconds(10));
        assertThat(a.isServing()).isFalse();
        assertThat(a.disk().files().list()).isEqualTo(before);
    }

    private void assertServesTheOnlyCopy() {
        int id = a.id();
        cluster.healAndVerify();
        assertThat(a.id()).isEqualTo(id);
        assertThat(stream.readAll()).contains("the only copy");
    }
}
