package io.streamlift.sim.cluster;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.backup.mirror.MirrorException;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.mirror.MirrorReport;
import io.streamlift.protocol.mirror.Standby;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.sim.world.Dice;
import io.streamlift.sim.world.Wire;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Streams change in every way while mirrors are killed, paused and cut off, their calls fail or come twice or late, and both clusters lose
 * nodes and move streams, which are also recovered by force. The standby must show a prefix at all times, and all once it is healed. In a second storm it is promoted.
 */
class MirrorStormTest {
    static LongStream seeds() {
        long first = Long.getLong("firstSeed", 1);
        return LongStream.range(first, first + Long.getLong("seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theStandbyIsAPrefixOfItsSourceAndNoMirrorChangesItOnceItIsPromoted(long seed) {
        new Storms(seed).run();
    }

    private static final class Storms {
        private static final int MAX_STREAMS = 24;

        private final TwoClusters clusters;
        private final Dice dice;
        private final boolean sourceFails;
        private final List<MirroredStream> streams = new ArrayList<>();
        private final List<MirrorProcess> mirrors = new ArrayList<>();
        private final List<Throwable> failures = new ArrayList<>();
        private boolean writing;
        private boolean storming;
        private boolean mayIntrude = true;
        private boolean promoting;

        /** The streams that the standby has lost. No lag that reaches back before their recovery speaks for them. */
        private final Set<StreamName> lostOnStandby = new HashSet<>();

        private long recoveredMillis = Long.MAX_VALUE;

        private int faultsOpen;

        Storms(long seed) {
            dice = new Dice(seed);
            clusters = new TwoClusters(seed, dice.chance(0.4) ? ofSeconds(3) : Duration.ofHours(1));
            sourceFails = dice.chance(0.6);
            clusters.source.registry().administer(new AdminRequest.SetDefaultFactor(dice.pick(List.of(1, 3))));
            clusters.world.every(ofMillis(25), this::write);
            clusters.world.every(ofMillis(150), this::probe);
            clusters.world.every(ofMillis(1_500), this::strike);
            // An only copy whose node restarts after its witness has lost its disk waits for the operator.
            clusters.world.every(
                    ofSeconds(10),
                    () -> List.of(clusters.source, clusters.standby)
                            .forEach(cluster -> cluster.vouching().vouchIfTestimonyIsLost()));
        }

        void run() {
            writing = true;
            runFor(ofSeconds(3));
            startMirror();
            storm(ofSeconds(25));
            if (dice.chance(0.5)) {
                loseDiskOfStandby();
                storm(ofSeconds(8));
            }
            Set<StreamName> recovered = new HashSet<>();
            if (dice.chance(0.4)) {
                recovered.addAll(recoverNodeOfSource());
                storm(ofSeconds(5));
            }
            writing = false;
            heal();
            clusters.eventually(() -> streams.stream().allMatch(MirroredStream::isIdle));
            runFor(TwoClusters.LONGEST_DELAY);
            clusters.awaitCaughtUp();
            releaseWhatTheStandbyTakesForLost(recovered);
            assertThat(clusters.report().problems()).isEmpty();
            assertThat(contents(clusters.standby)).isEqualTo(contents(clusters.source));

            lostOnStandby.clear();
            mayIntrude = false;
            writing = true;
            storm(ofSeconds(dice.between(1, 8)));
            promote();
            Map<StreamName, List<String>> promoted = contents(clusters.standby);
            List<StreamName> names = namesOn(clusters.standby);
            // Whatever a mirror has yet to pass on is destructive.
            heal();
            streams.stream().filter(MirroredStream::isIdle).limit(3).forEach(MirroredStream::deleteForGood);
            writing = false;
            runFor(ofSeconds(20));

            assertThat(namesOn(clusters.standby)).isEqualTo(names);
            contents(clusters.standby).forEach((name, lines) -> requireUnchanged(name, promoted.get(name), lines));
            streams.forEach(stream -> clusters.standby
                    .await(TwoClusters.read(clusters.standby, stream.name))
                    .ifPresent(events -> stream.requirePrefix(events, 0)));
            streams.forEach(MirroredStream::requireSubscribersAndRetriesRight);
        }

        /** Only an age limit may have taken more. */
        private static void requireUnchanged(StreamName name, @Nullable List<String> before, List<String> after) {
            if (before != null && before.getFirst().contains("maxAgeMillis=1500")) {
                assertThat(after.getFirst())
                        .as(name.toString())
                        .endsWith(before.getFirst().replaceFirst("[^,]*", ""));
            } else if (before != null) {
                assertThat(after).as(name.toString()).isEqualTo(before);
            }
        }

        private void storm(Duration duration) {
            storming = true;
            clusters.callFaults = dice.pick(List.of(0.0, 0.003, 0.03));
            runFor(duration);
        }

        private void heal() {
            storming = false;
            clusters.callFaults = 0;
            clusters.eventually(() -> faultsOpen == 0);
            mirrors.forEach(MirrorProcess::resume);
        }

        /** The writers and the mirrors go on while the standby's lost streams are recovered by force. */
        private void loseDiskOfStandby() {
            heal();
            clusters.eventually(() -> clusters.standby.streams().stream().noneMatch(SimStream::isMoving));
            SimNode lost = dice.pick(clusters.standby.nodes());
            clusters.standby.streams().stream()
                    .filter(stream -> stream.record().exists()
                            && !stream.record().quorum().majority(id -> id != lost.id()))
                    .forEach(stream -> lostOnStandby.add(stream.name()));
            streams.stream()
                    .filter(stream -> lostOnStandby.contains(stream.name))
                    .forEach(MirroredStream::forgetShown);
            clusters.loseStandbyNodes(lost::equals);
            recoveredMillis = clusters.wallMillis();
            lost.wipeDisk();
            lost.start();
        }

        /** A node is retired by force under load, and its streams are salvaged whole from its disk. */
        private List<StreamName> recoverNodeOfSource() {
            heal();
            SimulatedCluster source = clusters.source;
            clusters.eventually(() -> source.streams().stream().noneMatch(SimStream::isMoving));
            SimNode lost = dice.pick(source.nodes());
            lost.stop();
            clusters.world.runFor(ofSeconds(8));
            lost.retireKeepingDisk();
            lost.start();
            clusters.eventually(lost::isServing);
            List<StreamName> recovered = new ArrayList<>();
            for (SimStream stream : List.copyOf(source.streams())) {
                if (stream.needsRecovery()) {
                    recovered.add(stream.name());
                    OldDisk.Copy copy = lost.oldDisks().getLast().copyOf(stream, 1 << 20);
                    stream.recover(stream.planRecovery(copy == null ? List.of() : List.of(copy)), lost);
                    stream.confirmReset();
                }
            }
            return recovered;
        }

        /**
         * A truncation that a mirror first sees with a recovery counts as a loss, until the source deletes a later event. Only such a stream
         * may be named, and it is compared before anything is deleted.
         */
        private void releaseWhatTheStandbyTakesForLost(Set<StreamName> recovered) {
            List<MirrorReport.Problem> problems = clusters.report().problems();
            for (MirrorReport.Problem problem : problems) {
                assertThat(problem.reason()).contains("recovery has given up");
                assertThat(problem.stream()).isIn(recovered);
                MirroredStream stream = streams.stream()
                        .filter(each -> each.name.equals(problem.stream()))
                        .findFirst()
                        .orElseThrow();
                stream.requireOnlyTruncatedEventsToBeKept();
                stream.append(1, 1);
                clusters.eventually(stream::isIdle);
                stream.truncateAll();
                clusters.eventually(stream::isIdle);
            }
            if (!problems.isEmpty()) {
                runFor(TwoClusters.LONGEST_DELAY);
                clusters.awaitCaughtUp();
            }
        }

        /** Some mirror sleeps through it, and an attempt may be killed at any step. */
        private void promote() {
            MirrorProcess sleeper = dice.pick(mirrors);
            if (dice.chance(0.7)) {
                sleeper.pause();
                mirrors.remove(sleeper);
            }
            promoting = true;
            boolean isDone = false;
            for (int attempt = 0; !isDone; attempt++) {
                assertThat(attempt).isLessThan(40);
                storming = attempt < 5;
                clusters.callFaults = storming ? clusters.callFaults : 0;
                MirrorProcess process = clusters.newProcess();
                CompletableFuture<Boolean> outcome = process.promote(true).exceptionally(this::falseIfExpected);
                Duration patience =
                        storming && dice.chance(0.5) ? dice.spread(ofMillis(5), ofSeconds(1)) : ofSeconds(60);
                clusters.world.runUntil(outcome::isDone, patience);
                isDone = outcome.getNow(false);
                process.kill();
            }
            storming = false;
            if (!mirrors.contains(sleeper)) {
                mirrors.add(sleeper);
            }
        }

        private void startMirror() {
            MirrorProcess process = clusters.newProcess();
            mirrors.add(process);
            var _ = process.mirror("").exceptionally(this::falseIfExpected).thenRun(() -> {
                if (!promoting) {
                    replace(process);
                }
            });
        }

        /** A start may meet an outage, and a mirror ends at a promotion. Nothing else ends one. */
        private boolean falseIfExpected(Throwable failure) {
            Throwable cause = failure.getCause() == null ? failure : failure.getCause();
            if (!(cause instanceof MirrorException)
                    || (!promoting && !String.valueOf(cause.getMessage()).matches("the (source|standby): .*"))) {
                failures.add(cause);
            }
            return false;
        }

        private void replace(MirrorProcess process) {
            if (mirrors.remove(process)) {
                process.kill();
                startMirror();
            }
        }

        private void write() {
            if (!writing) {
                return;
            }
            if (streams.size() < 4
                    || (streams.size() < MAX_STREAMS && dice.chance(0.015))
                    || (promoting && dice.chance(0.002))) {
                streams.add(new MirroredStream(clusters, "s/" + streams.size(), dice.fork()));
            }
            // The first streams are far busier.
            streams.get((int) dice.spread(1, streams.size()) - 1).change();
        }

        /** Reads a stream of the standby, and has an application append there, perhaps before the mirror has created that stream. */
        private void probe() {
            if (promoting
                    || !writing
                    || !clusters.standby.stream(Standby.MARK).record().exists()) {
                return;
            }
            MirroredStream stream = dice.pick(streams);
            long askedMillis = clusters.wallMillis();
            var _ = clusters.askForReport()
                    .thenCompose(report -> {
                        long promisedMillis = report.filter(last -> last.phase() == MirrorReport.Phase.FOLLOWING)
                                .map(last -> askedMillis - last.lagMillis())
                                .orElse(0L);
                        var check = stream.checkOfRead(promisedMillis);
                        return TwoClusters.read(clusters.standby, stream.name)
                                .thenAccept(shown -> shown.ifPresent(events -> {
                                    if (lostOnStandby.contains(stream.name) && promisedMillis <= recoveredMillis) {
                                        stream.requirePrefix(events, 0);
                                    } else {
                                        check.accept(events);
                                    }
                                }));
                    })
                    .exceptionally(this::note);
            if (dice.chance(0.05) && mayIntrude) {
                StreamName name = StreamName.of("s/" + dice.between(0, Math.min(streams.size() + 1, MAX_STREAMS - 1)));
                EventBlock own = EventBlock.of(List.of(new Event(dice.uuid(), "own", new byte[0], new byte[0], false)));
                var _ = TwoClusters.call(
                                clusters.standby, (core, to) -> core.append(name, Request.ANY_POSITION, own, 300, to))
                        .thenAccept(answer -> assertThat(answer).isInstanceOf(Response.Failure.class))
                        .exceptionally(this::note);
            }
        }

        private void strike() {
            if (!storming || mirrors.isEmpty()) {
                return;
            }
            Duration lasts = dice.spread(ofMillis(200), ofSeconds(14));
            MirrorProcess mirror = dice.pick(mirrors);
            SimulatedCluster cluster = sourceFails && dice.chance(0.5) ? clusters.source : clusters.standby;
            SimNode node = dice.pick(cluster.nodes());
            switch (dice.between(0, 9)) {
                case 0 -> {
                    if (!promoting) {
                        replace(mirror);
                    }
                }
                case 1 -> {
                    if (mirrors.size() < 2 && !promoting) {
                        startMirror();
                    }
                    mirror.pause();
                    mendAfter(lasts, mirror::resume);
                }
                case 2, 3, 4 -> {
                    SimulatedCluster far = dice.chance(0.5) ? clusters.source : clusters.standby;
                    Wire.Cut kind = dice.pick(List.of(Wire.Cut.values()));
                    mirrors.forEach(each -> mendAfter(lasts, each.cutFrom(far, kind)));
                }
                case 5 -> {
                    if (cluster.nodes().stream().allMatch(SimNode::isServing)) {
                        node.killProcess();
                        mendAfter(lasts, node::start);
                    }
                }
                case 6 -> {
                    node.pause();
                    mendAfter(lasts.dividedBy(3), node::resume);
                }
                case 7 -> {
                    cluster.registry().stop();
                    mendAfter(lasts.dividedBy(3), cluster.registry()::start);
                }
                case 8 ->
                    cluster.registry()
                            .administer(new AdminRequest.StartWave(
                                    dice.uuid(), WaveSpec.of(Selection.ofPrefix("s/"), dice.pick(List.of(1, 3)))));
                default -> {}
            }
        }

        private void mendAfter(Duration delay, Runnable mend) {
            faultsOpen++;
            clusters.world.after(delay, () -> {
                faultsOpen--;
                mend.run();
            });
        }

        private Map<StreamName, List<String>> contents(SimulatedCluster cluster) {
            Map<StreamName, List<String>> all = new TreeMap<>();
            for (MirroredStream stream : List.copyOf(streams)) {
                all.put(stream.name, TwoClusters.contentsOf(cluster, stream.name));
            }
            return all;
        }

        private static List<StreamName> namesOn(SimulatedCluster cluster) {
            return cluster.registry().listAll().stream()
                    .map(StreamEntry::stream)
                    .toList();
        }

        private void runFor(Duration duration) {
            clusters.world.runUntil(() -> !failures.isEmpty(), duration);
            if (!failures.isEmpty()) {
                throw new AssertionError(failures.getFirst());
            }
        }

        private @Nullable Void note(Throwable failure) {
            failures.add(failure);
            return null;
        }
    }
}
