package io.streamlift.backup.mirror;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.mirror.MirrorReport;
import io.streamlift.protocol.mirror.Standby;
import io.streamlift.protocol.mirror.StoredReport;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.wire.MalformedException;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** The standby's stream of reports. Each is appended at an expected position, so a process finds out when another has written one. */
final class Reports {
    private final Cluster standby;
    private final RandomGenerator random;
    private final LongSupplier timeOfDay;

    Reports(Cluster standby, RandomGenerator random, LongSupplier timeOfDay) {
        this.timeOfDay = timeOfDay;
        this.standby = standby;
        this.random = random;
    }

    CompletableFuture<Optional<StoredReport>> find() {
        return standby.last(Standby.REPORTS)
                .thenCompose(last -> last.isEmpty()
                        ? completedFuture(Optional.empty())
                        : standby.survey(Standby.REPORTS, 0)
                                .thenApply(state -> Optional.of(decode(last.get(), state))));
    }

    CompletableFuture<StoredReport> last() {
        return find().thenApply(last -> last.orElseThrow(Reports::noStandby));
    }

    /** What the report for that position must have as its clock, if it is made from now on. */
    CompletableFuture<Long> clockFor(long position) {
        return standby.survey(Standby.REPORTS, 0).thenApply(state -> StoredReport.clockOf(state.ages(), position - 1));
    }

    /** Says whether it is stored. If not, another has taken that position. */
    CompletableFuture<Boolean> append(long position, MirrorReport report) {
        return standby.append(
                Standby.REPORTS, position, report.toEvent(new UUID(random.nextLong(), random.nextLong())));
    }

    static MirrorException noStandby() {
        return MirrorException.fatal("this cluster is no mirror's standby. Name the one that `mirror run` copies to");
    }

    private StoredReport decode(StoredEvent event, Response.Surveyed state) {
        try {
            return StoredReport.of(event, state.ages(), timeOfDay.getAsLong());
        } catch (MalformedException e) {
            throw MirrorException.fatal(Standby.REPORTS + " does not end with a mirror's report: " + e.getMessage());
        }
    }
}
