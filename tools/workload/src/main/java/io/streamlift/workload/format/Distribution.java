package io.streamlift.workload.format;

/** Positive integers given by a table of quantiles, with geometric steps between its rows. */
public final class Distribution {
    private final double[] quantiles;
    private final double[] values;

    private Distribution(double[] quantiles, double[] values) {
        this.quantiles = quantiles;
        this.values = values;
    }

    public static Distribution constant(int value) {
        return table(new double[][] {{0, value}, {1, value}});
    }

    /** Takes rows of {@code {q, v}}, and throws {@link IllegalArgumentException} if they are not a distribution. */
    public static Distribution table(double[][] rows) {
        if (rows.length < 2 || rows[0][0] != 0 || rows[rows.length - 1][0] != 1) {
            throw new IllegalArgumentException("quantiles must run from 0 to 1");
        }
        double[] quantiles = new double[rows.length];
        double[] values = new double[rows.length];
        for (int i = 0; i < rows.length; i++) {
            quantiles[i] = rows[i][0];
            values[i] = rows[i][1];
            if (values[i] < 1 || values[i] > Integer.MAX_VALUE) {
                throw new IllegalArgumentException("values must be from 1 to " + Integer.MAX_VALUE);
            }
            if (i > 0 && (quantiles[i] <= quantiles[i - 1] || values[i] < values[i - 1])) {
                throw new IllegalArgumentException("quantiles must rise, and values must never fall");
            }
        }
        return new Distribution(quantiles, values);
    }

    /** The format's {@code Q(u)}, for {@code u} from 0 to 1. */
    public int at(double u) {
        int above = 1;
        while (above < quantiles.length - 1 && u > quantiles[above]) {
            above++;
        }
        double low = values[above - 1];
        double high = values[above];
        if (low == high) {
            return (int) Math.round(low);
        }
        double way = (u - quantiles[above - 1]) / (quantiles[above] - quantiles[above - 1]);
        return (int) Math.round(low * Math.pow(high / low, way));
    }
}
