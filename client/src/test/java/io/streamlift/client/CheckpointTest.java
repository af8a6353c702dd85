package io.streamlift.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.streamlift.protocol.client.LastEvent;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointTest {
    private static final String EVENT = "~AAAAAAAAAAH__________gAAAAAAAAAD";

    /** Subscribers store this text, so every later release must read it. */
    @Test
    void itsTextHasTheLastPositionTheEpochAndTheEvent() {
        Checkpoint checkpoint = new Checkpoint(42, 7, new LastEvent(1, -2, 3));

        assertThat(checkpoint).hasToString("41@7" + EVENT);
        assertThat(Checkpoint.parse("41@7" + EVENT + " \r\n")).isEqualTo(checkpoint);
    }

    @ParameterizedTest
    @ValueSource(strings = {"-1", "41", "+41", "41@7", "41" + EVENT, "9223372036854775806@2147483646" + EVENT})
    void eachFormIsReadBack(String text) {
        assertThat(Checkpoint.parse(text)).hasToString(text);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "-2",
                "9223372036854775807",
                "99999999999999999999",
                "4@0",
                "4@2147483647",
                "4@",
                "4~",
                "4~AAAA",
                "-1" + EVENT,
                "4" + EVENT + "A"
            })
    void anyOtherTextIsRefused(String text) {
        assertThatIllegalArgumentException().isThrownBy(() -> Checkpoint.parse(text));
    }

    @Test
    void itNamesAnEventAsANodeDoesAndWithoutItsContent() {
        UUID id = UUID.randomUUID();
        EventBlock given = EventBlock.timed(new Event(id, "type", new byte[3], new byte[9], false), 5);
        EventBlock emptied = EventBlock.timed(new Event(id, "", new byte[0], new byte[0], false), 5);

        assertThat(Checkpoint.after(given.toEvents(0).get(0)).lastEvent()).isEqualTo(LastEvent.of(emptied));
    }
}
