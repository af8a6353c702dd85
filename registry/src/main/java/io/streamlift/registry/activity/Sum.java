package io.streamlift.registry.activity;

import io.streamlift.protocol.registry.Activity;
import io.streamlift.protocol.registry.Latencies;

/** Some heartbeats' activity, added up. */
final class Sum {
    final Latencies appends = new Latencies();
    long millis;
    long turnedAway;
    long copiedBytes;

    void add(Sum other) {
        appends.add(other.appends);
        millis += other.millis;
        turnedAway += other.turnedAway;
        copiedBytes += other.copiedBytes;
    }

    void add(Activity activity) {
        activity.appends().forEach(bucket -> appends.add(bucket.index(), bucket.count()));
        millis += activity.millis();
        turnedAway += activity.turnedAway();
        copiedBytes += activity.copiedBytes();
    }
}
