package io.streamlift.sim.cluster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.backup.mirror.SettingsStanding;
import io.streamlift.client.Checkpoint;
import io.streamlift.client.core.ClientCore;
import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.mirror.MirrorReport;
import io.streamlift.protocol.mirror.Standby;
import io.streamlift.protocol.mirror.StoredReport;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.sim.world.Clock;
import io.streamlift.sim.world.Trace;
import io.streamlift.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A source with a feed, and a cluster to be its standby, in one world. */
final class TwoClusters {
    static final Duration LONGEST_DELAY = Duration.ofSeconds(8);
    static final long PATIENT_MILLIS = 60_000;

    final World world;
    final SimulatedCluster source;
    final SimulatedCluster standby;
    SimFeed feed;

    /** The chance of each kind of fault, for each call of a {@link MirrorProcess}. */
    double callFaults;

    /** What the mirrors are told of the saving of tokens, which needs real clients. */
    SettingsStanding settings = new SettingsStanding(0, "");

    private final Clock clock;
    private int processes;

    TwoClusters(long seed, Duration feedKeeps) {
        this(seed, feedKeeps, ClusterVersion.CURRENT);
    }

    /** Both clusters begin at that version. */
    TwoClusters(long seed, Duration feedKeeps, int version) {
        world = new World(seed, Boolean.getBoolean("sim.trace") ? new Trace(System.out::println, null) : Trace.OFF);
        clock = new Clock(world, world.forkDice());
        source = start(version, "a", "b", "c", "d");
        standby = start(version, "x", "y", "z");
        feed = enableFeed(feedKeeps);
    }

    SimFeed enableFeed(Duration keep) {
        SimFeed enabled = requireNonNull(SimFeed.enable(source, 2, keep));
        enabled.addCollector();
        source.runUntil(enabled::isActive);
        return enabled;
    }

    /** Retires those nodes by force, and recovers every stream that is then lost from whatever is left. */
    void loseStandbyNodes(Predicate<SimNode> isLost) {
        for (SimNode node : standby.nodes().stream().filter(isLost).toList()) {
            node.crash();
            node.retire();
        }
        world.runFor(Duration.ofSeconds(10));
        SimNode heir =
                standby.nodes().stream().filter(isLost.negate()).findFirst().orElseThrow();
        for (SimStream stream : List.copyOf(standby.streams())) {
            if (stream.needsRecovery()) {
                stream.recover(stream.planRecovery(List.of()), heir);
            }
        }
    }

    MirrorProcess newProcess() {
        return new MirrorProcess(this, "mirror" + ++processes);
    }

    long wallMillis() {
        return clock.wallMillis();
    }

    /** Makes a call that no history sees. */
    static CompletableFuture<Response> call(SimulatedCluster cluster, BiConsumer<ClientCore, Consumer<Response>> call) {
        CompletableFuture<Response> answer = new CompletableFuture<>();
        ClientCore core = cluster.client().driver(0).client();
        cluster.client().execute(() -> call.accept(core, answer::complete));
        return answer;
    }

    /** All that the stream keeps, or empty if it could not be read or is deleted for good. */
    static CompletableFuture<Optional<List<StoredEvent>>> read(SimulatedCluster cluster, StreamName stream) {
        return call(cluster, (core, to) -> core.read(stream, 0, Integer.MAX_VALUE, false, 1 << 30, PATIENT_MILLIS, to))
                .thenApply(answer -> answer instanceof Response.Page page
                        ? Optional.of(page.events().toEvents(page.firstPosition()))
                        : Optional.of(List.<StoredEvent>of()).filter(_ -> is(ErrorCode.NO_SUCH_STREAM, answer)));
    }

    static void retain(SimulatedCluster cluster, StreamName stream, RetentionChange change) {
        assertThat(cluster.await(
                        call(cluster, (core, to) -> core.retain(stream, Request.ANY_POSITION, change, 9_000, to))))
                .isInstanceOf(Response.Retained.class);
    }

    static boolean is(ErrorCode code, Response answer) {
        return answer instanceof Response.Failure failure && failure.code() == code;
    }

    /** With its lags as of now. */
    CompletableFuture<Optional<MirrorReport>> askForReport() {
        return call(standby, (core, to) -> core.read(Standby.REPORTS, Request.END, 1, true, 1, PATIENT_MILLIS, to))
                .thenCompose(answer -> call(standby, (core, to) -> core.survey(Standby.REPORTS, 0, PATIENT_MILLIS, to))
                        .thenApply(surveyed ->
                                answer instanceof Response.Page page && surveyed instanceof Response.Surveyed state
                                        ? page.events().toEvents(page.firstPosition()).stream()
                                                .findFirst()
                                                .map(last -> StoredReport.of(last, state.ages(), wallMillis())
                                                        .report())
                                        : Optional.empty()));
    }

    MirrorReport report() {
        return standby.await(askForReport()).orElseThrow();
    }

    /** Waits until the mirror says that it has all that the source had some seconds from now. */
    void awaitCaughtUp() {
        long fromMillis = wallMillis() + 2_000;
        eventually(() -> standby.await(askForReport())
                .filter(report -> wallMillis() - Math.max(report.lagMillis(), report.sweptMillis()) > fromMillis)
                .isPresent());
    }

    void eventually(BooleanSupplier condition) {
        for (int seconds = 0; !condition.getAsBoolean(); seconds++) {
            if (seconds == 150) {
                throw new AssertionError("it has not happened in time; the last report is " + report());
            }
            world.runFor(Duration.ofSeconds(1));
        }
    }

    /** Everything that a client can learn of the stream, but for its epoch and its nodes. */
    static List<String> contentsOf(SimulatedCluster cluster, StreamName stream) {
        Response answer = cluster.await(call(cluster, (core, to) -> core.survey(stream, 0, PATIENT_MILLIS, to)));
        if (is(ErrorCode.DELETED, answer)) {
            return List.of("deleted");
        }
        var state = (Response.Surveyed) answer;
        List<String> lines = new ArrayList<>();
        Retention kept = state.record().retention().hidingBelow(state.firstPosition());
        lines.add(state.record().exists() + " "
                + (cluster.registry().wasFoundedAtFifthVersion() ? kept : kept.withOnePosition()) + " to "
                + state.nextPosition());
        var metadata =
                ((RegistryReply.Metadata) cluster.registry().ask(new AdminRequest.GetMetadata(stream, null))).latest();
        lines.add(metadata == null ? "no metadata" : describe(metadata.asEvent()));
        cluster.await(read(cluster, stream)).orElseThrow().forEach(event -> lines.add(describe(event)));
        return lines;
    }

    /** Whether a subscriber that resumes on the standby is told "lost". Otherwise its tail must open. */
    boolean isToldLost(StreamName stream, Checkpoint from) {
        Response first = standby.await(call(
                standby,
                (core, to) -> core.subscribe(
                        stream,
                        from.nextPosition(),
                        true,
                        from.recoveryEpoch(),
                        from.lastEvent(),
                        true,
                        0,
                        1,
                        PATIENT_MILLIS,
                        to)));
        if (!is(ErrorCode.LOST, first) && !(first instanceof Response.Subscribed)) {
            throw new AssertionError(stream + " from " + from + ": " + first);
        }
        return is(ErrorCode.LOST, first);
    }

    private static String describe(StoredEvent stored) {
        var event = stored.event();
        return List.of(
                        stored.position(),
                        stored.timeMillis(),
                        stored.kind(),
                        event.id(),
                        event.type(),
                        event.json(),
                        Arrays.hashCode(event.metadata()),
                        Arrays.hashCode(event.data()))
                .toString();
    }

    private SimulatedCluster start(int version, String... names) {
        SimulatedCluster cluster = new SimulatedCluster(world);
        cluster.trustRetentions();
        if (version != ClusterVersion.CURRENT) {
            cluster.registry().foundAtVersion(version);
        }
        for (String name : names) {
            cluster.addNode(name, Hardware.ordinary("zone", 1));
        }
        cluster.startAll();
        cluster.runFor(Duration.ofSeconds(2));
        return cluster;
    }
}
