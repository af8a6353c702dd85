package io.streamlift.sim.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A node that comes back has as little copied as can be, and one in maintenance has nothing. */
class RebootTest {
    private final SimulatedCluster cluster = SimulatedCluster.of(61, "a", "b", "c", "d", "e", "f");
    private final SimNode rebooted = cluster.node("a");

    RebootTest() {
        cluster.runFor(ofSeconds(2));
        cluster.registry().administer(new AdminRequest.SetDefaultFactor(3));
        cluster.registry().administer(new AdminRequest.SetGracePeriod(5_000));
    }

    @Test
    void repairsThatHaveNotBegunAreCalledOffWhenTheNodeReturns() {
        List<SimStream> its = streamsOn(rebooted, 3_000);
        cluster.registry().slowBy(ofMillis(300));
        rebooted.stop();

        requireRepairToEndWithTheReturn(its);
    }

    @Test
    void theyAreCalledOffThoughAnotherNodeStillNeedsRepair() {
        List<SimStream> its = streamsOn(rebooted, 3_000);
        SimNode gone = cluster.node("d");
        List<SimStream> others = cluster.streams().stream()
                .filter(stream -> stream.record().quorum().contains(gone.id()))
                .toList();
        cluster.registry().slowBy(ofMillis(300));
        rebooted.stop();
        gone.stop();

        requireRepairToEndWithTheReturn(
                its.stream().filter(stream -> !others.contains(stream)).toList());
        cluster.runUntil(
                () -> others.stream().noneMatch(stream -> stream.record().lists(gone.id())));
    }

    @Test
    void aNodeInMaintenanceHandsOverItsLeadsAndNothingIsCopiedWhileItIsAway() {
        List<SimStream> its = streamsOn(rebooted, 60);
        SimStream led = its.stream()
                .filter(stream -> stream.record().quorum().get(0) == rebooted.id())
                .findFirst()
                .orElseThrow();
        var traffic = new Traffic(cluster, led, ofMillis(20));
        cluster.runFor(ofSeconds(10));

        setMaintenance(Duration.ofMinutes(10));
        cluster.runFor(ofSeconds(2));
        assertThat(appendsLedIn(ofSeconds(10))).isZero();

        rebooted.crash();
        cluster.runFor(ofSeconds(60));
        rebooted.start();
        cluster.runFor(ofSeconds(10));
        assertThat(appendsLedIn(ofSeconds(5))).as("it is still in maintenance").isZero();
        assertThat(countBegun(its)).isZero();

        setMaintenance(Duration.ZERO);
        cluster.runFor(ofSeconds(10));
        assertThat(appendsLedIn(ofSeconds(2))).isPositive();
        traffic.finishWithNothingLost();
        assertThat(traffic.slowest()).as("nobody waited for a failover").isLessThan(ofMillis(300));
    }

    private void requireRepairToEndWithTheReturn(List<SimStream> its) {
        cluster.runUntil(() -> cluster.counters().getOrDefault("moves_planned_total", 0L) > 0);
        rebooted.start();
        cluster.runUntil(rebooted::isServing);
        cluster.runFor(ofSeconds(3));
        long begun = countBegun(its);
        assertThat(begun).as("some are left to call off").isLessThan(its.size());

        cluster.runFor(ofSeconds(30));
        assertThat(countBegun(its)).isEqualTo(begun);
    }

    private void setMaintenance(Duration time) {
        assertThat(cluster.registry().administer(new AdminRequest.SetMaintenance(rebooted.name(), time.toMillis())))
                .isInstanceOf(RegistryReply.Done.class);
    }

    private long appendsLedIn(Duration time) {
        long before = rebooted.stats().getOrDefault("appends_total", 0L);
        cluster.runFor(time);
        return rebooted.stats().getOrDefault("appends_total", 0L) - before;
    }

    private List<SimStream> streamsOn(SimNode node, int ofHowMany) {
        List<SimStream> all = IntStream.range(0, ofHowMany)
                .mapToObj(number -> cluster.stream("chat/" + number))
                .toList();
        all.stream().map(stream -> stream.append("first")).toList().forEach(cluster::await);
        return all.stream()
                .filter(stream -> stream.record().quorum().contains(node.id()))
                .toList();
    }

    private static long countBegun(List<SimStream> streams) {
        return streams.stream().filter(stream -> stream.record().epoch() > 1).count();
    }
}
