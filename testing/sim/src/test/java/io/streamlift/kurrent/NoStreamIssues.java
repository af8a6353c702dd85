package io.streamlift.kurrent;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.Request;
import io.streamlift.sim.check.Append;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.known.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** See {@link NoStreamRetryTest} for how the append is made. */
@ExtendWith(ExpectedToFail.class)
class NoStreamIssues {
    @Test
    void aLateRetryDoesNotBringItsDeletedEventBack() {
        NoStreamRetryTest scene = new NoStreamRetryTest();
        SimStream stream = scene.stream;
        Append first = stream.prepare(0, "deleted");
        scene.cluster.await(stream.send(first));
        stream.retainAndAwait(new RetentionChange(Request.END, null, false));
        scene.cluster.runFor(ofMinutes(6));

        var _ = scene.mayBeStored(first);

        assertThat(stream.inspectOn("a").end()).as("the end of the stream").isOne();
    }
}
