package io.streamlift.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpVersion;
import io.streamlift.client.StreamliftClient;
import io.streamlift.gateway.access.Caller;
import io.streamlift.gateway.sharing.TailMemory;
import io.streamlift.gateway.sharing.TailStart;
import io.streamlift.protocol.budget.Budget;
import io.streamlift.protocol.budget.HeapPlan;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TailSetTest {
    private static final int ASKED = 200;

    /** What the other sets leave of the budget, as that many tails with short names. A set may take twelve thirteenths of it. */
    private static final int ROOM_TAILS = 108;

    private static final int SHORT_TAIL_BYTES = 2_400;

    @Test
    void aSetHasRoomForFewerTailsIfTheirNamesAreLong() {
        assertThat(tailsTaken("a")).isBetween(95, 110);
        assertThat(tailsTaken("a".repeat(250))).isBetween(50, 60);
    }

    private static int tailsTaken(String prefix) {
        Traffic traffic = new Traffic(new TailMemory(32 << 20), new HeapPlan(512 << 20));
        fillAlmost(traffic.tailsInSets);
        var changes = new TailChanges(
                IntStream.range(0, ASKED)
                        .mapToObj(n -> new TailChanges.Add(prefix + n, null, TailStart.at(0)))
                        .toList(),
                List.of());
        EmbeddedChannel channel = new EmbeddedChannel();
        var connection =
                new SseResponse.Connection(channel, HttpVersion.HTTP_1_1, traffic.connections.open(() -> {}), traffic);
        try (StreamliftClient unreachable = StreamliftClient.connect("127.0.0.1:1")) {
            new TailSet(connection, new Reply.Tails(unreachable, Caller.UNLIMITED, changes, EventId.POSITION, false))
                    .start(changes);
            int taken = traffic.tails.get();
            channel.finishAndReleaseAll();
            return taken;
        }
    }

    private static void fillAlmost(Budget budget) {
        Budget.Share room = budget.open(() -> {});
        assertThat(room.pin(ROOM_TAILS * SHORT_TAIL_BYTES)).isTrue();
        for (long bytes = budget.capacity(); bytes > 0; ) {
            if (!budget.open(() -> {}).identify(new Object()).pin(bytes)) {
                bytes /= 2;
            }
        }
        room.close();
    }
}
