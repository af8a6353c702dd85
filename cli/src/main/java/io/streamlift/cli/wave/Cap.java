package io.streamlift.cli.wave;

import picocli.CommandLine.Option;

/** Gives a command that starts a wave {@code --cap}. */
public final class Cap {
    @Option(
            names = "--cap",
            paramLabel = "MIB/S",
            description = "The most that each node may copy. Seldom needed: nodes slow down when appends do.")
    double mibPerSecond;

    static long toBytes(double mibPerSecond) {
        return Math.round(mibPerSecond * (1 << 20));
    }

    public long bytesPerSecond() {
        return toBytes(mibPerSecond);
    }
}
