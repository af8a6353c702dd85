package io.streamlift.node.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.Response;
import java.util.List;
import org.junit.jupiter.api.Test;

class NodeLoadTest {
    private final NodeLoad load = new NodeLoad(List.of(new LoadMonitor()), new Demotion(1));

    @Test
    void aLateLoopGrantsFewerSubscriptionsThanRequestsUntilItIsPromptAgain() {
        runWithLoopLateBy(80);
        assertThat(load.window().requests()).isEqualTo(Response.Window.LEAST);
        assertThat(load.window().subscriptions()).isEqualTo(Response.Window.LEAST_SUBSCRIPTIONS);

        runWithLoopLateBy(0);
        assertThat(load.window().subscriptions()).isEqualTo(1_024);
    }

    @Test
    void subscriptionsThatNeedOnlyBeHeldPassACutWindow() {
        load.allowFor(NodeLoad.Openings.CHEAP);
        runWithLoopLateBy(80);

        assertThat(load.window().requests()).isEqualTo(Response.Window.LEAST);
        assertThat(load.window().subscriptions()).isEqualTo(2_048);
    }

    private void runWithLoopLateBy(long millis) {
        for (int tick = 0; tick < 60; tick++) {
            load.tick(0, new LoadMonitor.Sample(50, millis, 0, 1_000, false, false, LoadMonitor.Input.NONE));
        }
    }
}
