package io.streamlift.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EventLinesTest {
    private static final String LINE =
            "{\"stream\": \"s\", \"position\": 7, \"time\": \"2020-01-01T00:00:00Z\", \"data\": 1}";

    @Test
    void aBlankLineAfterAByteOrderMarkIsSkipped() {
        assertThat(positionsIn("\uFEFF\r\n" + LINE)).containsExactly(7L);
    }

    private static List<Long> positionsIn(String file) {
        List<Long> positions = new ArrayList<>();
        EventLines.read(
                new ByteArrayInputStream(file.getBytes(UTF_8)),
                line -> positions.add(line.event().position()));
        return positions;
    }
}
