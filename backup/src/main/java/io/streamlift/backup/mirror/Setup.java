package io.streamlift.backup.mirror;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.streamlift.backup.Listing;
import io.streamlift.feed.core.Driver;
import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.mirror.MirrorReport;
import io.streamlift.protocol.mirror.Standby;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.NewStream;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.stream.GoneIds;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Checks both clusters, and makes an empty one a standby. It changes nothing before all has been checked, and may be repeated. */
final class Setup {
    /** A subscriber may name the epoch of a recovery that the mirror never heard of. A random one is unlikely to be the same. */
    private static final int MIN_FIRST_EPOCH = 1_000;

    private static final int MAX_FIRST_EPOCH = 1_000_000;
    private static final int OWN_FACTOR = 3;
    static final Retention LAST_EVENT = new Retention(0, Retention.UNLIMITED, 1, false);

    private final Link toSource;
    private final Link toStandby;
    private final Cluster source;
    private final Cluster standby;
    private final Driver driver;
    private final LongSupplier timeOfDay;
    private final Mirror.Options options;
    private final Reports reports;
    private int sourceVersion;
    private int standbyVersion;

    Setup(Link toSource, Link toStandby, Driver driver, LongSupplier timeOfDay, Mirror.Options options) {
        this.toSource = toSource;
        this.toStandby = toStandby;
        source = Cluster.source(toSource).waiting(options.startMillis());
        standby = Cluster.standby(toStandby).waiting(options.startMillis());
        this.driver = driver;
        this.timeOfDay = timeOfDay;
        this.options = options;
        reports = new Reports(standby, driver.random(), timeOfDay);
    }

    CompletableFuture<MirrorContext> run() {
        return source.view().thenCompose(from -> standby.view().thenCompose(to -> run(from, to)));
    }

    static MirrorException promoted() {
        return MirrorException.fatal("the standby has been promoted, so it takes nothing more from a mirror."
                + " A new mirror needs a new, empty cluster");
    }

    private CompletableFuture<MirrorContext> run(ClusterView from, ClusterView to) {
        require(!from.cluster().equals(to.cluster()), "the source and the standby are the same cluster");
        int nodes = StandbyWatch.nodesOf(to);
        require(
                options.factor() <= nodes,
                "the standby has too few nodes for factor " + options.factor() + "; add nodes, or give a lower one");
        return checkSource()
                .thenCompose(feed -> checkStandby()
                        .thenCompose(_ -> claim(from, to, Math.min(OWN_FACTOR, nodes)))
                        .thenCompose(_ -> mark(Math.min(OWN_FACTOR, nodes)))
                        .thenApply(mark -> new MirrorContext(
                                Cluster.source(toSource),
                                Cluster.standby(toStandby),
                                driver,
                                timeOfDay,
                                from.cluster(),
                                options.prefix(),
                                feed.setting(),
                                feed.vouches(),
                                mark.epoch(),
                                options.factor(),
                                new VersionWatch(Cluster.source(toSource), driver.clockMillis(), sourceVersion),
                                new StandbyWatch(
                                        Cluster.standby(toStandby), driver.clockMillis(), standbyVersion, to))));
    }

    /** The listing needs the right to read the whole prefix. */
    private CompletableFuture<RegistryReply.Feed> checkSource() {
        return source.list(options.prefix(), null)
                .thenCompose(_ -> source.version())
                .thenCompose(version -> {
                    sourceVersion = requireFourthVersion("source", version);
                    return source.ask(new AdminRequest.GetFeed(), RegistryReply.Feed.class);
                })
                .thenCompose(feed -> {
                    require(feed.setting().isOn(), "the source's feed is off. Run `streamlift feed enable` there");
                    require(
                            feed.awaited().isEmpty(),
                            "the source's feed has yet to reach " + String.join(", ", feed.awaited()));
                    return source.survey(feed.setting().partition(0), 0).thenApply(_ -> feed);
                });
    }

    /** Only the cluster's admin is told the lineage. */
    private CompletableFuture<?> checkStandby() {
        return standby.version().thenCompose(version -> {
            standbyVersion = requireFourthVersion("standby", version);
            return standby.ask(new AdminRequest.GetLineage(), RegistryReply.Lineage.class);
        });
    }

    private CompletableFuture<Boolean> claim(ClusterView from, ClusterView to, int factor) {
        return reports.find().thenCompose(last -> {
            if (last.isPresent()) {
                return requireOwn(last.get().report(), from);
            }
            String group = "mirror-" + to.cluster().toString().substring(0, 8);
            var first = new MirrorReport(
                    from.cluster(),
                    options.prefix(),
                    group,
                    0,
                    MirrorReport.Phase.COPYING,
                    0,
                    null,
                    timeOfDay.getAsLong(),
                    0,
                    0,
                    List.of(),
                    MirrorReport.Evidence.NONE);
            return requireEmpty(null)
                    .thenCompose(_ -> create(
                            new NewStream(Standby.REPORTS, factor, LAST_EVENT),
                            new NewStream(Standby.SETTINGS, factor, LAST_EVENT)))
                    .thenCompose(_ -> reports.append(0, first))
                    .thenCompose(_ -> reports.last())
                    .thenCompose(stored -> requireOwn(stored.report(), from));
        });
    }

    private CompletableFuture<Boolean> requireOwn(MirrorReport last, ClusterView from) {
        if (!last.phase().isMirroring()) {
            throw promoted();
        }
        require(
                last.prefix().equals(options.prefix()),
                "the standby mirrors the prefix '" + last.prefix() + "', not '" + options.prefix() + "'");
        if (last.source().equals(from.cluster())) {
            return completedFuture(true);
        }
        String other = "the standby mirrors the cluster " + last.source() + ", but the source is " + from.cluster();
        // A rebuilt registry has given the source a new id.
        return source.ask(new AdminRequest.GetLineage(), RegistryReply.Lineage.class)
                .handle((lineage, failure) -> {
                    require(
                            failure == null,
                            other + ". If its registry has been rebuilt, run the mirror once as the source's admin");
                    require(lineage.formerClusters().contains(last.source()), other);
                    return true;
                });
    }

    /** Another process may have begun meanwhile. Its report then says whose copies those are. */
    private CompletableFuture<Boolean> requireEmpty(@Nullable StreamName after) {
        return standby.list("", after).thenCompose(page -> {
            for (StreamEntry each : page.streams()) {
                require(
                        !Listing.isOfApplications(each.stream())
                                || each.record().recovery().isStandby(),
                        "the standby holds other data, such as the stream '" + each.stream()
                                + "'. A mirror needs a new, empty cluster");
            }
            return page.resumeAfter() == null ? completedFuture(true) : requireEmpty(page.resumeAfter());
        });
    }

    private CompletableFuture<ForcedRecovery> mark(int factor) {
        int epoch = driver.random().nextInt(MIN_FIRST_EPOCH, MAX_FIRST_EPOCH);
        ForcedRecovery mark = StandbyRecords.recoveryFor(StreamRecord.NONE, epoch, GoneIds.NONE);
        return standby.describe(Standby.MARK)
                .thenCompose(record -> record.exists()
                        ? completedFuture(record)
                        : create(new NewStream(Standby.MARK, factor, Retention.EVERYTHING, mark))
                                .thenCompose(_ -> standby.describe(Standby.MARK)))
                .thenCompose(record -> {
                    if (!record.recovery().isStandby()) {
                        throw promoted();
                    }
                    // So its nodes store the record, and a rebuilt registry still has it.
                    return standby.survey(Standby.MARK, record.epoch()).thenApply(_ -> record.recovery());
                });
    }

    private CompletableFuture<RegistryReply.Streams> create(NewStream... streams) {
        return standby.ask(new AdminRequest.CreateStreams(List.of(streams)), RegistryReply.Streams.class);
    }

    private static int requireFourthVersion(String cluster, int version) {
        require(
                version >= ClusterVersion.FOURTH,
                "the " + cluster + " needs cluster version 4. Upgrade it, and run `streamlift cluster finalize`");
        return version;
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw MirrorException.fatal(otherwise);
        }
    }
}
