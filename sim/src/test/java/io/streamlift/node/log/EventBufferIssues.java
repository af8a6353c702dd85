package io.streamlift.node.log;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.sim.known.ExpectedToFail;
import java.util.Collections;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** It is in this module for the sake of {@link ExpectedToFail}, and in this package to reach the buffer. */
@ExtendWith(ExpectedToFail.class)
class EventBufferIssues {
    private static final int MIB = 1 << 20;

    /** With 20 GiB of heap for one loop, appends are refused only once more than this waits to be sealed. */
    @Test
    void twoGibibytesOfOneStreamMayWaitToBeSealed() {
        assumeTrue(Runtime.getRuntime().maxMemory() > 4_096L * MIB, "it needs 4 GiB of heap");
        var event = new Event(new UUID(0, 0), "t", new byte[0], new byte[MIB / 2], false);
        EventBlock gibibyte = EventBlock.of(Collections.nCopies(2_048, event));
        var buffer = new EventBuffer(0);
        buffer.add(gibibyte);

        assertThatCode(() -> buffer.add(gibibyte)).doesNotThrowAnyException();
    }
}
