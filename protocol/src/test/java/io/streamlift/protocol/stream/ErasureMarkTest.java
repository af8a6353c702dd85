package io.streamlift.protocol.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** The mark of erasing, beside the flags that earlier releases stored as their clients sent them. */
class ErasureMarkTest {
    private static final UUID ID = new UUID(1, 2);
    private static final int OUT_OF_ORDER = 4;
    private static final int MAY_BE_AHEAD = 8;
    private static final Event TEXT = new Event(ID, "t", new byte[] {1}, new byte[] {2, 3}, true);

    /** Later leaders cleared both of these flags, and those of the first release set them by their own clocks. */
    @Test
    void noFlagsThatAClientCouldStoreMakeAMark() {
        for (int flags = 0; flags < 256; flags++) {
            for (int byLeader : new int[] {0, OUT_OF_ORDER, MAY_BE_AHEAD}) {
                int stored = (flags & ~(OUT_OF_ORDER | MAY_BE_AHEAD)) | byLeader;
                for (Event event : List.of(Erasure.of(ID, 0), new Event(ID, "t", new byte[0], new byte[3], false))) {
                    EventBlock block = withFlags(event, stored);

                    assertThat(block.toEvents(1).get(0).event().data()).isEqualTo(event.data());
                    assertThat(block.toEvents(1).get(0).kind()).isEqualTo(StoredEvent.Kind.ORDINARY);
                    block.keepStamps();
                    assertThat(block.hasMarks()).isFalse();
                }
            }
        }
    }

    @Test
    void erasingKeepsWhatSaysHowOldAnEventIsAndWhereItsAppendEnds() {
        for (int flags = 0; flags < 128; flags++) {
            EventBlock before = withFlags(TEXT, flags);

            EventBlock after = before.erase(5, position -> position == 5);

            assertThat(after.isErased(0)).isTrue();
            assertThat(before.isErased(0)).isFalse();
            assertThat(factsOf(after)).isEqualTo(factsOf(before));
            assertThat(after.erase(5, position -> true)).isSameAs(after);
        }
    }

    @Test
    void anErasureCountsOnlyAfterItsPositionsAndInItsOneSpelling() {
        EventBlock erasure = EventBlock.erasing(Erasure.of(ID, 20, 17, 20));

        assertThat(erasure.erasedBy(0, 21)).containsExactly(17, 20);
        assertThat(erasure.erasedBy(0, 20)).isEmpty();
        for (String list : List.of("", "2,1", "1,1", "01", "-1", "+1", " 1", "1,", "9223372036854775808")) {
            byte[] data = ("{\"positions\":[" + list + "]}").getBytes(StandardCharsets.UTF_8);
            assertThat(Erasure.positionsIn(new Event(ID, Erasure.TYPE, new byte[0], data, true)))
                    .as(list)
                    .isEmpty();
        }
    }

    private static List<Object> factsOf(EventBlock block) {
        return List.of(
                block.sizeBytes(),
                block.isOutOfOrder(0),
                block.mayBeAhead(0),
                block.isUndated(0),
                EventBlock.isContinued(block.bytes(), 0));
    }

    private static EventBlock withFlags(Event event, int flags) {
        EventBlock block = EventBlock.of(List.of(event));
        Bytes.putInt(block.bytes(), 24, (Bytes.getInt(block.bytes(), 24) & 0xff_ffff) | flags << 24);
        return block;
    }
}
