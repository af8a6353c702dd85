package io.streamlift.registry.state;

import static io.streamlift.registry.command.Rejection.require;
import static java.util.Objects.requireNonNull;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.AdminRequest.Drain;
import io.streamlift.protocol.registry.AdminRequest.DryRun;
import io.streamlift.protocol.registry.AdminRequest.Explain;
import io.streamlift.protocol.registry.AdminRequest.ListPending;
import io.streamlift.protocol.registry.AdminRequest.Rebalance;
import io.streamlift.protocol.registry.AdminRequest.StartWave;
import io.streamlift.protocol.registry.FactorDefault;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.SampledAppend;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.registry.WaveStatus.Kind;
import io.streamlift.protocol.registry.WaveStatus.State;
import io.streamlift.registry.command.Rejection;
import io.streamlift.registry.nodes.NodeLifecycle;
import io.streamlift.registry.replay.OldRule;
import io.streamlift.registry.table.BesideCommands;
import io.streamlift.registry.table.NameRange;
import io.streamlift.registry.table.NodeEntry;
import io.streamlift.registry.table.NodeTable;
import io.streamlift.registry.table.Shape;
import io.streamlift.registry.table.Tables;
import io.streamlift.registry.work.StreamReports;
import io.streamlift.registry.work.Wave;
import io.streamlift.registry.work.WaveReports;
import io.streamlift.registry.work.Waves;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** An operator's requests about waves, checked and carried out. */
final class WaveCommands {
    private static final long LONGEST_DEADLINE_MILLIS = 365 * 86_400_000L;

    private final Tables tables;
    private final NodeTable nodes;
    private final Waves waves;
    private final NodeLifecycle lifecycle;
    private final WaveReports reports;

    WaveCommands(Tables tables, Waves waves, NodeLifecycle lifecycle) {
        this.tables = tables;
        this.waves = waves;
        this.lifecycle = lifecycle;
        nodes = tables.nodes;
        reports = new WaveReports(tables, waves);
    }

    RegistryReply start(StartWave request) {
        return once(request.token(), Kind.UPGRADE, request.spec().delegate(), () -> {
            WaveSpec spec = request.spec();
            validate(spec);
            new FactorDefaultCommands(tables).requireRoomFor(spec);
            if (!spec.onto().isEmpty()) {
                requireNoActive(
                        wave -> wave.kind() == Kind.REBALANCE, "is a rebalance, which would move the streams back");
            }
            return waves.start(request.token(), Kind.UPGRADE, spec, NodeList.NOBODY);
        });
    }

    RegistryReply drain(Drain request) {
        return once(request.token(), Kind.DRAIN, 0, () -> {
            requireCap(request.capBytesPerSecond());
            NodeEntry node = Rejection.requireUnretiredNode(nodes, request.node());
            requireNoActive(
                    wave -> wave.kind() == Kind.DRAIN
                            && nodes.get(wave.drained()).name().equals(node.name()),
                    "is already draining that node");
            long others = nodes.countLasting() - (node.draining ? 0 : 1);
            FactorDefault highest = tables.factorDefaults.highest();
            require(
                    others >= highest.factor(),
                    "new streams" + highest.scope() + " need " + highest.factor() + " nodes, but only " + others
                            + " would be left; add a node first, or lower that default");
            require(
                    tables.census.sum(shape -> shape.nodes().count(id -> id == node.id() || isBeingDrained(id)) > 0
                                    && highestFactorOf(shape) > others)
                            == 0,
                    "some of the streams to move have, or are getting, a higher factor than the " + others
                            + " nodes that would be left; add a node first");
            Predicate<Wave> starved = wave -> wave.kind() == Kind.UPGRADE
                    && wave.allows(node.id())
                    && nodesLeft(wave, node) < wave.spec().factor();
            requireNoActive(
                    starved.and(wave -> !wave.spec().isDelegated()), "would have fewer nodes left than its factor");
            // The admin of a prefix must not be able to forbid a drain.
            waves.active().stream().filter(starved).forEach(wave -> waves.setState(wave, State.CANCELLED));
            new FactorDefaultCommands(tables).lowerDelegatedTo((int) others);
            lifecycle.setDraining(node.id(), true);
            WaveSpec spec = WaveSpec.of(Selection.ofNode(node.name()), 0).withCap(request.capBytesPerSecond());
            return waves.start(request.token(), Kind.DRAIN, spec, node.id());
        });
    }

    /** Repair grows a stream back to the factor that it had before an exclusion or a recovery. */
    private int highestFactorOf(Shape shape) {
        int owed = tables.globals.replays(OldRule.OWED_FACTOR_OVERLOOKED) ? 0 : shape.owedFactor();
        return Math.max(owed, Math.max(shape.quorum().size(), shape.next().size()));
    }

    RegistryReply undrain(String name) {
        NodeEntry node = Rejection.requireUnretiredNode(nodes, name);
        if (!node.draining) {
            return new RegistryReply.Done("Node '" + name + "' is not drained.");
        }
        lastDrainOf(name).ifPresent(waves::cancelDrain);
        lifecycle.setDraining(node.id(), false);
        return new RegistryReply.Done("Node '" + name + "' takes streams again.");
    }

    private Optional<Wave> lastDrainOf(String name) {
        return waves.all().stream()
                .filter(wave -> wave.kind() == Kind.DRAIN
                        && nodes.get(wave.drained()).name().equals(name))
                .max(Comparator.comparingLong(Wave::id));
    }

    /** Whether the wave is a drain that is done, and is what still keeps streams off its node. */
    private boolean isFinishedDrainInForce(Wave wave) {
        if (wave.kind() != Kind.DRAIN || wave.state() != State.DONE) {
            return false;
        }
        NodeEntry node = requireNonNull(nodes.named(nodes.get(wave.drained()).name()));
        return node.draining && !node.isRetired() && lastDrainOf(node.name()).equals(Optional.of(wave));
    }

    RegistryReply rebalance(Rebalance request) {
        return once(request.token(), Kind.REBALANCE, 0, () -> {
            requireCap(request.capBytesPerSecond());
            requireNoActive(wave -> wave.kind() == Kind.REBALANCE, "is already rebalancing");
            Predicate<Wave> contrary = wave -> !wave.spec().onto().isEmpty();
            requireNoActive(
                    contrary.and(wave -> !wave.spec().isDelegated() || !tables.globals.hasFifthVersion()),
                    "moves streams onto chosen nodes, which a rebalance would undo");
            require(!nodes.placement().accepting().isEmpty(), "no node is up and has room");
            requireEveryZone();
            // Nor must the admin of a prefix be able to forbid a rebalance.
            waves.active().stream().filter(contrary).forEach(wave -> waves.setState(wave, State.CANCELLED));
            lifecycle.spreadSlots();
            WaveSpec spec = WaveSpec.of(Selection.EVERYTHING, 0).withCap(request.capBytesPerSecond());
            return waves.start(request.token(), Kind.REBALANCE, spec, NodeList.NOBODY);
        });
    }

    RegistryReply setState(long id, State state) {
        return withWave(id, wave -> {
            if (state == State.CANCELLED
                    && isFinishedDrainInForce(wave)
                    && !tables.globals.replays(OldRule.FINISHED_DRAINS_STAND)) {
                var _ = undrain(nodes.get(wave.drained()).name());
            } else if (wave.state() != state) {
                requireActive(wave);
                waves.setState(wave, state);
                if (state == State.CANCELLED && wave.kind() == Kind.DRAIN) {
                    lifecycle.setDraining(
                            requireNonNull(nodes.named(nodes.get(wave.drained()).name()))
                                    .id(),
                            false);
                }
            }
        });
    }

    RegistryReply setCap(long id, long bytesPerSecond) {
        return withWave(id, wave -> {
            requireCap(bytesPerSecond);
            if (!wave.isWindingDown()) {
                requireActive(wave);
            }
            waves.setCap(wave, bytesPerSecond);
        });
    }

    RegistryReply get(long id) {
        return withWave(id, _ -> {});
    }

    RegistryReply list() {
        return new RegistryReply.Waves(waves.all().stream().map(reports::status).toList());
    }

    RegistryReply pending(ListPending request) {
        require(request.limit() >= 1, "the limit must be at least 1");
        Wave wave = waves.get(request.wave());
        return wave == null
                ? new RegistryReply.NotFound("there is no wave " + request.wave())
                : new StreamReports(tables, waves).pending(wave, request.after(), request.limit());
    }

    RegistryReply appends(long id, List<SampledAppend> latestFirst, BesideCommands beside) {
        Wave wave = waves.get(id);
        return wave == null
                ? new RegistryReply.NotFound("there is no wave " + id)
                : reports.appends(wave, latestFirst, beside);
    }

    RegistryReply explain(Explain request) {
        return new StreamReports(tables, waves).explain(request.streams());
    }

    RegistryReply dryRun(DryRun request) {
        validate(request.spec());
        return reports.estimate(request.spec(), request.after());
    }

    private RegistryReply once(UUID token, Kind kind, long delegate, Supplier<Wave> start) {
        Wave wave = waves.withToken(token);
        if (wave == null) {
            require(
                    waves.hasRoom(kind, delegate),
                    "there are too many waves at once; let the oldest end or cancel it, and try again in half a minute");
            wave = start.get();
        }
        return new RegistryReply.Wave(reports.status(wave));
    }

    private RegistryReply withWave(long id, Consumer<Wave> action) {
        Wave wave = waves.get(id);
        if (wave == null) {
            return new RegistryReply.NotFound("there is no wave " + id);
        }
        action.accept(wave);
        return new RegistryReply.Wave(reports.status(wave));
    }

    private void validate(WaveSpec spec) {
        requireCap(spec.capBytesPerSecond());
        require(
                spec.finishInMillis() >= 0 && spec.finishInMillis() <= LONGEST_DEADLINE_MILLIS,
                "the time to finish in must be at most a year, or 0 for none");
        Selection selection = spec.selection();
        require(!NameRange.of(selection).isEmpty(), "no name can be in that range");
        if (selection.node() != null) {
            Rejection.requireNode(nodes, selection.node());
        }
        for (String name : spec.onto()) {
            require(!Rejection.requireUnretiredNode(nodes, name).draining, "node '" + name + "' is being drained");
        }
        require(new HashSet<>(spec.onto()).size() == spec.onto().size(), "a node to move onto is named twice");
        Rejection.requireFactor(
                spec.factor(),
                spec.onto().isEmpty() ? nodes.countLasting() : spec.onto().size());
    }

    /** Slots are spread over the nodes that are up, so a rebalance would take every stream out of a zone that is down. */
    private void requireEveryZone() {
        Set<String> up = nodes.all().stream()
                .filter(NodeEntry::isUp)
                .map(node -> node.info.zone())
                .collect(Collectors.toSet());
        for (NodeEntry node : nodes.all()) {
            require(
                    nodes.isOverdue(node.id()) || node.draining || up.contains(node.info.zone()),
                    "every node of zone '" + node.info.zone()
                            + "' is down; wait until one is back, or for the grace period");
        }
    }

    private boolean isBeingDrained(int node) {
        return nodes.get(node).draining && !nodes.get(node).isRetired();
    }

    private long nodesLeft(Wave wave, NodeEntry leaving) {
        return nodes.all().stream()
                .filter(node ->
                        node.id() != leaving.id() && !node.isRetired() && !node.draining && wave.allows(node.id()))
                .count();
    }

    private void requireNoActive(Predicate<Wave> conflicts, String why) {
        for (Wave wave : waves.active()) {
            require(!conflicts.test(wave), "wave " + wave.id() + " " + why + "; let it end, or cancel it");
        }
    }

    private static void requireActive(Wave wave) {
        require(
                wave.isActive(),
                "wave " + wave.id() + " is already " + wave.state().name().toLowerCase(Locale.ROOT));
    }

    private static void requireCap(long bytesPerSecond) {
        require(bytesPerSecond >= 0, "the cap must be a number of bytes a second, or 0 for none");
    }
}
