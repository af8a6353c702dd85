package io.streamlift.sim.world;

import java.time.Duration;

/**
 * How badly a wire treats each message.
 *
 * @param loss the chance that it vanishes; on a connection, that the connection breaks
 * @param repeat the chance that it arrives twice
 * @param delay the chance that it is held back, by up to {@code maxDelay}, while later ones pass it
 */
public record Weather(double loss, double repeat, double delay, Duration maxDelay) {
    public static final Weather FAIR = new Weather(0, 0, 0, Duration.ZERO);
}
