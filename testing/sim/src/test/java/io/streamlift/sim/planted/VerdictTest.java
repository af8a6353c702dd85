package io.streamlift.sim.planted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.streamlift.protocol.Invariants;
import io.streamlift.sim.world.Violation;
import java.util.Set;
import org.junit.jupiter.api.Test;

class VerdictTest {
    @Test
    void onlyTheExpectedPromiseIsAFullCatch() {
        assertThat(kindOf(new Violation("P1", "lost"))).isEqualTo(Verdict.Kind.CAUGHT);
        assertThat(kindOf(new Violation("progress", "stuck"))).isEqualTo(Verdict.Kind.WEAK);
        assertThat(kindOf(catchThrowable(() -> Invariants.check(false, "a fact"))))
                .isEqualTo(Verdict.Kind.WEAK);
    }

    @Test
    void aPatchThatMerelyBreaksTheProgramIsNotCaught() {
        assertThat(kindOf(new NullPointerException())).isEqualTo(Verdict.Kind.CRASHED);
        assertThat(kindOf(new IllegalStateException("by chance"))).isEqualTo(Verdict.Kind.CRASHED);
        assertThat(kindOf(new NoSuchMethodError())).isEqualTo(Verdict.Kind.CRASHED);
    }

    private static Verdict.Kind kindOf(Throwable failure) {
        return Verdict.of(failure, Set.of("P1")).kind();
    }
}
