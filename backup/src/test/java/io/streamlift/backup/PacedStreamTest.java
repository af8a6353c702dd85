package io.streamlift.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.backup.run.Pacer;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.GoneIds;
import java.util.List;
import org.junit.jupiter.api.Test;

class PacedStreamTest {
    @Test
    void aStreamOfUnknownSizeIsChargedLikeThoseBeforeIt() {
        try (Pacer pacer = Pacer.fixed(0)) {
            assertThat(estimate(pacer)).isEqualTo(Limits.PAGE_BYTES);
            for (int page = 0; page < 100; page++) {
                pacer.noteEventBytes(50);
            }
            assertThat(estimate(pacer)).isEqualTo(50);
            pacer.noteEventBytes(9_000);
            assertThat(estimate(pacer)).isEqualTo(9_000);
        }
    }

    private static int estimate(Pacer pacer) {
        var state = new Response.Surveyed(0, StreamRecord.NONE, 0, 3, Long.MAX_VALUE, List.of(), GoneIds.NONE);
        return PageCursor.eventBytesOf(PacedStream.withLikelySize(state, pacer));
    }
}
