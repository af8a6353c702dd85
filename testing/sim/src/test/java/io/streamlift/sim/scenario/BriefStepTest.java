package io.streamlift.sim.scenario;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A stream keeps events for 90 days. Its running leader's clock is a year fast for one second, during which somebody reads.
 * For the next ten minutes every clock is right, and the stream is in use and has a subscriber. In the controls the clock
 * does not step.
 */
class BriefStepTest {
    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, false", "4, false", "1, true", "2, true", "3, true", "4, true"})
    void youngEventsAreShownOnceEveryClockIsRight(long seed, boolean stepped) {
        SimulatedCluster cluster = SimulatedCluster.of(seed, "a", "b", "c");
        SimStream stream = stepAndGoOn(cluster, stepped);

        assertThat(firstThree(stream)).containsExactly("one", "two", "three");
    }

    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, false", "4, false", "1, true", "2, true", "3, true", "4, true"})
    void aLongerLimitThatIsSetWithEveryClockRightDeletesNothing(long seed, boolean stepped) {
        SimulatedCluster cluster = SimulatedCluster.of(seed, "a", "b", "c");
        SimStream stream = stepAndGoOn(cluster, stepped);

        keepFor(stream, ofDays(180));
        cluster.runFor(ofSeconds(30));
        cluster.nodes().forEach(SimNode::kill);
        cluster.startAll();

        assertThat(firstThree(stream))
                .as("under %s", stream.record().retention())
                .containsExactly("one", "two", "three");
    }

    private static SimStream stepAndGoOn(SimulatedCluster cluster, boolean stepped) {
        SimStream stream = cluster.createStreamOn("a");
        stream.moveAndAwaitSettled("a", "b", "c");
        keepFor(stream, ofDays(90));
        stream.appendAndAwaitAck("one", "two", "three");
        stream.subscribe(0);
        cluster.runFor(ofSeconds(1));
        SimNode leader = cluster.nodes().stream()
                .filter(node -> stream.inspectOn(node.name()).leading())
                .findFirst()
                .orElseThrow();

        leader.skewClock(stepped ? ofDays(365) : Duration.ZERO);
        stream.readAll();
        cluster.runFor(ofSeconds(1));
        leader.skewClock(Duration.ZERO);

        for (int i = 0; i < 600; i++) {
            cluster.runFor(ofSeconds(1));
            stream.appendAndAwaitAck("later " + i);
        }
        return stream;
    }

    private static List<String> firstThree(SimStream stream) {
        return stream.readAll().subList(0, 3);
    }

    private static void keepFor(SimStream stream, Duration age) {
        stream.retainAndAwait(
                new RetentionChange(0, new RetentionChange.Limits(age.toMillis(), Retention.UNLIMITED), false));
    }
}
