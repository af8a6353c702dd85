package io.streamlift.registry.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.access.TokenInfo;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.rebuild.Inventory;
import io.streamlift.protocol.rebuild.NodeFacts;
import io.streamlift.protocol.rebuild.RegistryExport;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClockReport;
import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.registry.FactorDefault;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RebuildStep;
import io.streamlift.protocol.registry.RegistryCodec;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RetentionDefault;
import io.streamlift.protocol.stream.StreamMetadata;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.registry.rebuild.Listing;
import io.streamlift.registry.rebuild.RebuildPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class RebuildCommandsTest {
    private static final UUID OLD = new UUID(9, 9);
    private static final UUID ID = new UUID(5, 5);
    private static final StreamName STREAM = StreamName.of("s");
    private static final ClockReport.Downtime DOWNTIME = new ClockReport.Downtime(2, 100, 900, 800);
    private static final Retention LIMITED = new Retention(3, 0, 50, false);
    private static final StreamRecord MOVING = new StreamRecord(4, NodeList.of(2), NodeList.of(2, 1), LIMITED);
    private static final StreamRecord OLDER = new StreamRecord(1, NodeList.of(1), NodeList.EMPTY);

    private final Scene scene = new Scene(0);

    @Test
    void nodesWaitUntilTheLastStepAndThenGetTheirBootsClocksAndSlots() {
        List<RebuildStep> steps = steps();
        steps.subList(0, steps.size() - 1).forEach(this::make);
        assertThat(scene.ask(boot(2, 70))).isInstanceOf(RegistryReply.Unavailable.class);

        make(steps.getLast());

        assertThat(scene.ask(boot(2, 71)).toString()).contains("further than the inventory");
        assertThat(scene.ask(boot(2, 59))).isInstanceOf(RegistryReply.Retired.class);
        var booted = (RegistryReply.Booted) scene.ask(boot(2, 60));
        assertThat(booted.boot()).isEqualTo(4);
        assertThat(booted.toCompare()).isEqualTo(NodeList.of(1));
        assertThat(booted.clock().report().countMillis()).isEqualTo(5_000);
        assertThat(booted.clock().report().downtimes()).containsExactly(DOWNTIME);
        assertThat(booted.view().slotOf(STREAM).get(0)).isEqualTo(2);
        assertThat(booted.view().slots().stream().filter(row -> row.get(0) == 1))
                .hasSizeBetween(8_190, 8_194);
    }

    /** A node whose old directory was turned away asks in the name of the former cluster, until it has stored an answer. */
    @Test
    void aJoinCanBeRepeated() {
        steps().forEach(this::make);
        var join = new NodeRequest.Boot(
                new UUID(1, 3),
                new UUID(2, 3),
                OLD,
                "n3",
                "z",
                "n3",
                "",
                0,
                0,
                false,
                0,
                false,
                false,
                List.of(),
                NodeList.EMPTY);

        assertThat(List.of(scene.ask(join), scene.ask(join))).hasOnlyElementsOfType(RegistryReply.Booted.class);
    }

    @Test
    void metadataGetsARevisionForLimitsThatChangedAfterTheExport() {
        steps().forEach(this::make);

        var metadata = (RegistryReply.Metadata) scene.ask(new AdminRequest.GetMetadata(STREAM, null));

        assertThat(Objects.requireNonNull(metadata.latest()).revision()).isEqualTo(7);
        assertThat(scene.ask(new AdminRequest.Describe(STREAM))).isEqualTo(new RegistryReply.Records(List.of(MOVING)));
    }

    @Test
    void anExportWithOnePositionYieldsToTheSameRecordWithTwo() {
        Retention expired = Retention.EVERYTHING.hidingBelow(5);
        StreamRecord whole = OLDER.retaining(expired);

        steps(OLDER.retaining(expired.withOnePosition()), whole).forEach(this::make);

        assertThat(scene.ask(new AdminRequest.Describe(STREAM))).isEqualTo(new RegistryReply.Records(List.of(whole)));
        assertThatThrownBy(() -> steps(OLDER.retaining(Retention.EVERYTHING.from(6)), whole))
                .hasMessageContaining("two different records");
    }

    @Test
    void itDoesNotOpenWithStreamsMissing() {
        List<RebuildStep> steps = steps();
        steps.stream()
                .filter(step -> !(step instanceof RebuildStep.Streams || step instanceof RebuildStep.Open))
                .forEach(this::make);

        assertThat(scene.ask(new AdminRequest.Rebuild(ID, steps.getLast())).toString())
                .contains("0 of 1 streams");
    }

    @Test
    void aLateRepeatUndoesNoLaterSetting() {
        steps().forEach(this::make);
        scene.ask(new AdminRequest.SetGracePeriod(1));

        steps().forEach(this::make);

        assertThat(((RegistryReply.Cluster) scene.ask(new AdminRequest.Status()))
                        .status()
                        .graceMillis())
                .isOne();
    }

    @Test
    void filesThatDoNotBelongTogetherAreRefused() {
        var first = inventory(1, OLD, OLDER);
        assertThatThrownBy(() -> new RebuildPlan(List.of(first, inventory(2, ID, OLDER)), null, Set.of()))
                .hasMessageContaining("different clusters");
        assertThatThrownBy(() -> new RebuildPlan(List.of(first, first), null, Set.of()))
                .hasMessageContaining("both of node 'n1'");
        assertThatThrownBy(() -> new RebuildPlan(
                        List.of(first, inventory(2, OLD, new StreamRecord(1, NodeList.of(2), NodeList.EMPTY))),
                        null,
                        Set.of()))
                .hasMessageContaining("two different records");
        assertThatThrownBy(() -> new RebuildPlan(List.of(first), null, Set.of(2, 9)))
                .hasMessageContaining("the id 9");
    }

    /** A request that made the state machine throw would stop every member, at every replay. */
    @Test
    void noStepThatDecodesStopsTheRegistry() {
        Random random = new Random(1);
        List<RebuildStep> steps = steps();
        int opened = 0;
        for (int round = 0; round < 150; round++) {
            Scene victim = new Scene(0);
            for (RebuildStep step : steps) {
                WireWriter out = new WireWriter();
                RegistryCodec.writeRequest(new AdminRequest.Rebuild(ID, step), out);
                byte[] bytes = out.toByteArray();
                // Past the request's code and id.
                bytes[random.nextInt(17, Math.min(bytes.length, 200))] ^= (byte) (1 << random.nextInt(8));
                try {
                    victim.ask(RegistryCodec.readRequest(new WireReader(bytes)));
                } catch (MalformedException _) {
                    // The port refuses it.
                }
                victim.ask(new AdminRequest.Rebuild(ID, step));
                victim.tick();
            }
            opened += victim.ask(boot(1, 70)) instanceof RegistryReply.Booted ? 1 : 0;
            assertThat(victim.ask(new AdminRequest.Status())).isInstanceOf(RegistryReply.Cluster.class);
        }
        assertThat(opened).isPositive();
    }

    private void make(RebuildStep step) {
        assertThat(scene.ask(new AdminRequest.Rebuild(ID, step))).isInstanceOf(RegistryReply.Done.class);
    }

    private static List<RebuildStep> steps() {
        return steps(OLDER, MOVING);
    }

    private static List<RebuildStep> steps(StreamRecord inExport, StreamRecord onSecondNode) {
        var head = new RegistryExport(
                OLD,
                List.of(),
                0,
                List.of(),
                2,
                9_000,
                FeedSetting.NEVER,
                List.of(new RetentionDefault("p", 0, 1, 0)),
                List.of(new FactorDefault("p", 3, 0)),
                List.of(new TokenInfo(9, "t", List.of(Grant.EVERYTHING), "9".repeat(64), 1, false)),
                List.of("restored/"));
        var exported = new RegistryExport.Entry(STREAM, inExport, 1, new StreamMetadata(6, 1, StreamMetadata.BLANK));
        RebuildPlan plan = new RebuildPlan(
                List.of(inventory(1, OLD, OLDER), inventory(2, OLD, onSecondNode)),
                new Listing<>("export", head, List.of(exported)),
                Set.of());
        List<RebuildStep> steps = new ArrayList<>();
        plan.run(new RebuildPlan.Sender() {
            @Override
            public void send(RebuildStep step) {
                steps.add(step);
            }

            @Override
            public void await() {}
        });
        return steps;
    }

    private static Listing<Inventory, Inventory.Entry> inventory(int node, UUID cluster, StreamRecord record) {
        var facts = new NodeFacts(
                new NodeInfo(node, "n" + node, "z", "n" + node, "", NodeInfo.State.UP),
                List.of(),
                List.of(new NodeFacts.Member("n1", false), new NodeFacts.Member("n2", false)),
                new ClockReport(3, 0, 1_000, 1, false, List.of(DOWNTIME)),
                FeedSetting.NEVER,
                null,
                NodeList.EMPTY);
        var head = new Inventory(
                new UUID(1, node),
                cluster,
                new DiskWatermark(node, 3, 70),
                60,
                5_000,
                facts,
                NodeList.EMPTY,
                List.of(),
                List.of(),
                NodeList.EMPTY,
                false,
                List.of());
        return new Listing<>(
                "n" + node, head, List.of(new Inventory.Entry(STREAM, record, true, false, false, false, 0)));
    }

    private static NodeRequest.Boot boot(int node, long position) {
        return new NodeRequest.Boot(
                new UUID(1, node),
                new UUID(2, position),
                OLD,
                "n" + node,
                "z",
                "n" + node,
                "",
                3,
                position,
                false,
                1_000_000,
                false,
                false,
                List.of(),
                NodeList.EMPTY);
    }
}
