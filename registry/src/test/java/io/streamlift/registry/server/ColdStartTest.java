package io.streamlift.registry.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.registry.wire.Peer;
import io.streamlift.registry.wire.Standing;
import io.streamlift.registry.wire.Standing.Phase;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ColdStartTest {
    private static final List<Peer> THREE =
            Stream.of("a", "b", "c").map(ColdStartTest::peer).toList();

    private static Peer peer(String name) {
        return new Peer(name + "@1", name + ":1");
    }

    private static Standing member(String name, Phase phase, long term, long length) {
        return new Standing(peer(name), phase, new UUID(1, 1), term, length, THREE, List.of());
    }

    @Test
    void aMajorityIsNotEnoughWhileAMemberIsUnheard() {
        ColdStart start =
                ColdStart.decide(List.of(member("a", Phase.RUNNING, 2, 50), member("b", Phase.WAITING, 2, 50)));
        assertThat(start).isEqualTo(new ColdStart(List.of("c"), Set.of()));
    }

    @Test
    void theBareMajorityHoldsTheBestLogByTermBeforeLength() {
        ColdStart start = ColdStart.decide(List.of(
                member("a", Phase.WAITING, 1, 90),
                member("b", Phase.WAITING, 1, 80),
                member("c", Phase.WAITING, 2, 10)));
        assertThat(start.chosen()).containsExactlyInAnyOrder("c@1", "a@1");
    }

    @Test
    void aLaggingMemberThatRunsIsJoinedOnlyByTheBestLog() {
        ColdStart start = ColdStart.decide(List.of(
                member("a", Phase.WAITING, 1, 90),
                member("b", Phase.WAITING, 1, 20),
                member("c", Phase.RUNNING, 1, 10)));
        assertThat(start.chosen()).containsExactlyInAnyOrder("c@1", "a@1");
    }

    @Test
    void oneDiskOfThreeIsNoMajority() {
        ColdStart start = ColdStart.decide(List.of(
                member("a", Phase.WAITING, 1, 90),
                Standing.withoutData(Peer.fresh("b", "b:1"), Phase.BLANK),
                Standing.withoutData(Peer.fresh("c", "c:1"), Phase.BLANK)));
        assertThat(start).isEqualTo(new ColdStart(List.of(), Set.of()));
    }
}
