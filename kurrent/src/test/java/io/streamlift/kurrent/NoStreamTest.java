package io.streamlift.kurrent;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.client.AppendResult;
import io.streamlift.client.Kept;
import io.streamlift.kurrent.Streams.Outcome;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.Retention;
import org.junit.jupiter.api.Test;

/** An append that expects no stream, to one whose first five events have been deleted. */
class NoStreamTest {
    private static final AppendResult FREED = new AppendResult.Unknown(Response.Failure.PLACE_IS_GONE);
    private static final AppendResult STORED = new AppendResult.Appended(5, 6);
    private static final AppendResult CONFLICT = new AppendResult.WrongPosition(6);

    @Test
    void createsItAnewThoughItsEventsHaveBeenFreed() {
        assertThat(append(5, FREED, STORED)).isEqualTo(new Outcome(true, 6));
    }

    @Test
    void isRecognisedWhereItCreatedTheStreamAnew() {
        assertThat(append(6, FREED, STORED)).isEqualTo(new Outcome(true, 6));
        assertThat(append(6, CONFLICT, STORED)).isEqualTo(new Outcome(true, 6));
    }

    @Test
    void isToldOfAConflictOnlyIfItCannotHaveBeenStored() {
        assertThat(append(6, CONFLICT, CONFLICT)).isEqualTo(new Outcome(false, 6));
        assertThat(append(6, CONFLICT, FREED)).isEqualTo(new Outcome(false, 6));
        assertThatThrownBy(() -> append(6, FREED, CONFLICT)).hasMessageContaining("nobody can tell");
    }

    private static Outcome append(long end, AppendResult atZero, AppendResult atFive) {
        Kept kept = new Kept(5, end, Retention.EVERYTHING.from(5), 2);
        return new NoStreamAppend("s", at -> completedFuture(at == 0 ? atZero : atFive), () -> completedFuture(kept))
                .run()
                .join();
    }
}
