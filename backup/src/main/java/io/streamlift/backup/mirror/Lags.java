package io.streamlift.backup.mirror;

import io.streamlift.protocol.mirror.MirrorReport;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The two moments up to which the standby is known to be current. Each advances only while nothing casts doubt on it. */
final class Lags {
    private final MirrorContext context;
    private final Streams streams;
    private final Supplier<SettingsStanding> settings;

    /** For events and deletions. */
    private long caughtUpMillis;

    /** For all that the feed does not announce. */
    private long sweptMillis;

    /** When the last pass began that has seen every stream. */
    private long passedMillis = Long.MIN_VALUE;

    Lags(
            MirrorContext context,
            Streams streams,
            Supplier<SettingsStanding> settings,
            MirrorReport first,
            long reportedMillis) {
        this.context = context;
        this.streams = streams;
        this.settings = settings;
        caughtUpMillis = reportedMillis - first.lagMillis();
        sweptMillis = reportedMillis - first.sweptMillis();
    }

    /** The mirror has handled all the news up to that moment, and owes no copy. */
    void followed(long millis) {
        if (isSound()) {
            caughtUpMillis = Math.max(caughtUpMillis, millis);
        }
    }

    /** A copy has ended. A stream that it has left behind may never have been on the standby, so no moment is then known. */
    void copied() {
        if (streams.hasWaiting()) {
            caughtUpMillis = context.nowMillis() - MirrorReport.UNKNOWN_LAG_MILLIS;
            sweptMillis = caughtUpMillis;
        }
    }

    void passed(long begunMillis) {
        passedMillis = begunMillis;
    }

    /** Whether the standby has lost streams since the last pass began. */
    boolean awaitsPass() {
        return context.watch().lostMillis() > passedMillis;
    }

    long lagMillis() {
        return context.nowMillis() - caughtUpMillis;
    }

    long sweepLagMillis() {
        long nowMillis = context.nowMillis();
        if (isSound()) {
            long savedMillis = nowMillis - settings.get().ageMillis();
            sweptMillis = Math.max(sweptMillis, Math.min(passedMillis, savedMillis));
        }
        return nowMillis - sweptMillis;
    }

    List<MirrorReport.Problem> problems() {
        Map<StreamName, MirrorReport.Problem> byStream = new LinkedHashMap<>();
        Stream.concat(streams.problems().stream(), context.watch().problems().stream())
                .forEach(each -> byStream.putIfAbsent(each.stream(), each));
        return Stream.of(true, false)
                .flatMap(diverged -> byStream.values().stream()
                        .filter(each -> each.diverged() == diverged)
                        .limit(MirrorReport.MAX_PROBLEMS))
                .toList();
    }

    List<String> faults() {
        List<String> faults = new ArrayList<>(context.watch().faults());
        if (awaitsPass() && context.watch().isWhole()) {
            faults.add("The standby has lost streams, and the mirror has yet to compare them.");
        }
        String failure = settings.get().failure();
        if (!failure.isEmpty()) {
            faults.add("Tokens, settings and defaults are NOT MIRRORED: " + failure);
        }
        return faults;
    }

    private boolean isSound() {
        return !streams.hasWaiting()
                && context.watch().isWhole()
                && !awaitsPass()
                && settings.get().failure().isEmpty();
    }
}
