package io.streamlift.cli.wave;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;

class CapTest {
    @Test
    void onlyZeroMeansNoCap() {
        assertThat(Cap.toBytes(0)).isZero();
        assertThat(Cap.toBytes(1e-9)).isOne();
        assertThat(Cap.toBytes(0.5)).isEqualTo(512 << 10);
        assertThat(Cap.toBytes(-1e-9)).isNegative();
        assertThatIllegalArgumentException().isThrownBy(() -> Cap.toBytes(Double.NaN));
    }
}
