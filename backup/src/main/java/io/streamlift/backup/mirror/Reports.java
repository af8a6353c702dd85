package io.streamlift.backup.mirror;

import io.streamlift.protocol.mirror.MirrorReport;
import io.streamlift.protocol.mirror.Standby;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.wire.MalformedException;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** The standby's stream of reports. Each is appended at an expected position, so a process finds out when another has written one. */
final class Reports {
    /** A report with its lags as of now, the position after it, and how long ago it was stored. */
    record Stored(MirrorReport report, long end, long ageMillis) {
        static Stored of(StoredEvent event, long nowMillis) {
            try {
                return new Stored(
                        MirrorReport.of(event, nowMillis),
                        event.position() + 1,
                        Math.max(0, nowMillis - event.timeMillis()));
            } catch (MalformedException e) {
                throw MirrorException.fatal(
                        Standby.REPORTS + " does not end with a mirror's report: " + e.getMessage());
            }
        }
    }

    private final Cluster standby;
    private final RandomGenerator random;
    private final LongSupplier timeOfDay;

    Reports(Cluster standby, RandomGenerator random, LongSupplier timeOfDay) {
        this.timeOfDay = timeOfDay;
        this.standby = standby;
        this.random = random;
    }

    CompletableFuture<Optional<Stored>> find() {
        return standby.last(Standby.REPORTS)
                .thenApply(last -> last.map(event -> Stored.of(event, timeOfDay.getAsLong())));
    }

    CompletableFuture<Stored> last() {
        return find().thenApply(last -> last.orElseThrow(Reports::noStandby));
    }

    /** Says whether it is stored. If not, another has taken that position. */
    CompletableFuture<Boolean> append(long position, MirrorReport report) {
        return standby.append(
                Standby.REPORTS, position, report.toEvent(new UUID(random.nextLong(), random.nextLong())));
    }

    static MirrorException noStandby() {
        return MirrorException.fatal("this cluster is no mirror's standby. Name the one that `mirror run` copies to");
    }
}
