package io.streamlift.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DetoursTest {
    private final Detours detours = new Detours();
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void fewAreMadeInTheMiddleOfAWaveAndNearlyAllAfterIt() {
        assertThat(madeOfTenThousand(0.45)).isLessThan(1_000);
        assertThat(madeOfTenThousand(0.02)).isGreaterThan(9_500);
    }

    private int madeOfTenThousand(double shareWithOneCopy) {
        int made = 0;
        for (int call = 0; call < 10_000; call++) {
            if (detours.takeTurn()) {
                made++;
                detours.ended(random.nextDouble() < shareWithOneCopy);
            }
        }
        return made;
    }
}
