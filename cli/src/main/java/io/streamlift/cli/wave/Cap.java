package io.streamlift.cli.wave;

import picocli.CommandLine.Option;

/** Gives a command that starts a wave {@code --cap}. */
public final class Cap {
    @Option(
            names = "--cap",
            paramLabel = "MIB/S",
            description = "The most that each node may copy. Seldom needed: nodes slow down when appends do.")
    double mibPerSecond;

    /** Only 0 gives 0, which means no cap. */
    static long toBytes(double mibPerSecond) {
        if (Double.isNaN(mibPerSecond)) {
            throw new IllegalArgumentException("a cap must be a number");
        }
        long bytes = Math.round(mibPerSecond * (1 << 20));
        return bytes != 0 ? bytes : (long) Math.signum(mibPerSecond);
    }

    public long bytesPerSecond() {
        return toBytes(mibPerSecond);
    }
}
