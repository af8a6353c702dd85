package io.streamlift.registry.server;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.Activity;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.registry.NodeHealth;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryRequest;
import io.streamlift.protocol.registry.RequestLimits;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.Traffic;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.stream.StreamName;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A request that is too large for the log would make each leader in turn step down, and never be answered. */
@Timeout(180)
class OversizedRequestsTest {
    private static final int MANY = 4_300_000;
    private static final UUID ID = new UUID(1, 1);
    private static final StreamName STREAM = StreamName.of("s");

    @Test
    void eachIsRejectedAtTheRegistrysPortWithoutBeingProposed(@TempDir Path root) throws IOException {
        try (Members members = new Members(root, "a")) {
            for (RegistryRequest request : oversized(members.node())) {
                assertThat(members.ask(request))
                        .as(request.getClass().getSimpleName())
                        .isInstanceOfSatisfying(
                                RegistryReply.Rejected.class,
                                rejected -> assertThat(rejected.reason())
                                        .contains("at most")
                                        .hasSizeLessThan(200));
            }
            assertThat(members.failures).isEmpty();
        }
    }

    private static List<RegistryRequest> oversized(DiskWatermark node) {
        String text = "x".repeat(MANY);
        NodeList nodes = NodeList.of(new int[MANY]);
        List<Grant> grant = List.of(Grant.EVERYTHING);
        return List.of(
                wave(WaveSpec.of(Selection.ofPrefix(text), 1)),
                wave(WaveSpec.of(Selection.ofNode(text), 1)),
                wave(WaveSpec.of(Selection.EVERYTHING, 1).withOnto(nCopies(MANY / 200, "n".repeat(200)))),
                new AdminRequest.Drain(ID, text, 0),
                new AdminRequest.Retire(text, true),
                new AdminRequest.Recover(STREAM, 1, text, 0, 0),
                new AdminRequest.Explain(nCopies(RequestLimits.MAX_EXPLAINED + 1, STREAM)),
                new NodeRequest.Lookup(nCopies(RequestLimits.MAX_STREAMS + 1, STREAM), true),
                new AdminRequest.AddMember(text),
                new AdminRequest.RemoveMember(text),
                new AdminRequest.CreateToken(text, grant, ""),
                new AdminRequest.CreateToken("app", grant, text),
                new AdminRequest.CreateToken("app", List.of(new Grant(Right.READ, text)), ""),
                new AdminRequest.CreateToken("app", nCopies(MANY / 200, new Grant(Right.READ, "p".repeat(200))), ""),
                new NodeRequest.Boot(ID, ID, null, "n", text, "", "", 0, 0, false, 0, false),
                new NodeRequest.Heartbeat(
                        node, 1, nodes, false, true, NodeHealth.FINE, 0, 0, 0, 0, Traffic.NONE, Activity.NONE),
                new NodeRequest.Change(node, List.of(new RecordChange.Plan(STREAM, 1, nodes))),
                new NodeRequest.Change(node, List.of(new RecordChange.Promote(STREAM, 1, nCopies(MANY / 3, node)))));
    }

    private static AdminRequest wave(WaveSpec spec) {
        return new AdminRequest.StartWave(ID, spec);
    }
}
