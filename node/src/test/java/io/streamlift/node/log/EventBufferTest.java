package io.streamlift.node.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class EventBufferTest {
    @Test
    void itAgreesWithAListOfEvents() {
        SplittableRandom random = new SplittableRandom(1);
        EventBuffer buffer = new EventBuffer(0);
        List<EventBlock> expected = new ArrayList<>();
        int first = 0;
        for (int step = 0; step < 20_000; step++) {
            int low = random.nextInt(first, expected.size() + 1);
            int high = random.nextInt(low, expected.size() + 1);
            assertThat(buffer.copy(low, high).bytes())
                    .isEqualTo(EventBlock.concat(expected.subList(low, high)).bytes());
            switch (random.nextInt(20)) {
                case 0 -> {
                    buffer.cutAt(high);
                    expected.subList(high, expected.size()).clear();
                }
                case 1 -> {
                    buffer.releaseBefore(low);
                    first = low;
                }
                default -> {
                    List<EventBlock> added = List.of(event(random.nextInt(40)), event(random.nextInt(40)));
                    buffer.add(EventBlock.concat(added));
                    expected.addAll(added);
                }
            }
            assertThat(buffer.endPosition()).isEqualTo(expected.size());
        }
    }

    @Test
    void aReachTakesWhatFitsButAlwaysOneEvent() {
        EventBuffer buffer = new EventBuffer(100);
        for (int i = 0; i < 10; i++) {
            buffer.add(event(100 - EventBlock.HEADER_BYTES));
        }

        assertThat(buffer.reach(102, 110, 399)).isEqualTo(105);
        assertThat(buffer.reach(102, 110, 400)).isEqualTo(106);
        assertThat(buffer.reach(102, 110, 1)).isEqualTo(103);
        assertThat(buffer.reach(102, 104, 1000)).isEqualTo(104);
        assertThat(buffer.reach(110, 100, 399)).isEqualTo(107);
        assertThat(buffer.reach(110, 100, 1)).isEqualTo(109);
        assertThat(buffer.reach(104, 104, 1)).isEqualTo(104);
    }

    private static EventBlock event(int dataBytes) {
        byte[] data = new byte[dataBytes];
        Arrays.fill(data, (byte) dataBytes);
        return EventBlock.of(List.of(new Event(new UUID(dataBytes, 1), "", new byte[0], data, false)));
    }
}
