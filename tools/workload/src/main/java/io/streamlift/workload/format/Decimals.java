package io.streamlift.workload.format;

import java.math.BigDecimal;
import java.math.RoundingMode;

/** The format's rounding. */
public final class Decimals {
    private Decimals() {}

    /**
     * {@code round(count * factor)}, halves up, with the factor taken as the decimal that was written: in binary,
     * 0.145 times 100 falls just short of the half.
     */
    public static int times(long count, double factor) {
        BigDecimal product =
                BigDecimal.valueOf(factor).multiply(BigDecimal.valueOf(count)).setScale(0, RoundingMode.HALF_UP);
        if (product.compareTo(BigDecimal.valueOf(Integer.MAX_VALUE)) > 0) {
            throw new IllegalArgumentException(count + " times " + factor + " is more than this runner can count");
        }
        return product.intValue();
    }

    /** {@code count * factor} rounded up, with the same care. */
    public static long ceiling(long count, double factor) {
        return BigDecimal.valueOf(factor)
                .multiply(BigDecimal.valueOf(count))
                .setScale(0, RoundingMode.CEILING)
                .longValueExact();
    }
}
