package io.streamlift.registry.nodes;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.FactorDefault;
import io.streamlift.protocol.registry.NodeHealth;
import io.streamlift.protocol.registry.RegistryReply.Probe;
import io.streamlift.protocol.registry.RegistryReply.RestartSafety;
import io.streamlift.registry.command.Rejection;
import io.streamlift.registry.table.NodeEntry;
import io.streamlift.registry.table.NodeTable;
import io.streamlift.registry.table.RecordCounts;
import io.streamlift.registry.table.Shape;
import io.streamlift.registry.table.Tables;
import io.streamlift.registry.work.Wave;
import io.streamlift.registry.work.Waves;
import io.streamlift.registry.work.Zones;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Answers {@code node safe-to-restart}. A node that died a moment ago still looks up, and an idle link is not pinged, so
 * old heartbeats prove nothing. As with Raft's read index, the check therefore has two steps: {@link #probe} asks the
 * node's peers to ping each other, and the verdict counts only those that have reported on that probe.
 */
public final class RestartCheck {
    private static final int NODES_NAMED = 5;

    private final NodeTable nodes;
    private final Availability availability;
    private final int node;
    private final long probe;
    private final NavigableMap<Integer, String> obstacles = new TreeMap<>();

    /** The quorums that the node is no member of, and that are lost or may turn out to be. */
    private final Set<NodeList> endangered = new HashSet<>();

    /** Whether a node of such another quorum looks up, and has yet to report on the probe. */
    private boolean othersPending;

    private boolean pending;
    private long lastCopies;
    private long unconfirmedCopies;
    private long setAside;
    private long unreplicated;
    private long atRisk;

    private RestartCheck(NodeTable nodes, RecordCounts census, int node, long probe) {
        this.nodes = nodes;
        this.node = node;
        this.probe = probe;
        availability = new Availability(nodes, census);
    }

    /** A command. Each node is given all of its own peers, so a later probe for another node serves this one too. */
    public static Probe probe(Tables tables, String name) {
        int node = Rejection.requireNode(tables.nodes, name).id();
        Map<Integer, NavigableSet<Integer>> peers = new HashMap<>(Map.of(node, new TreeSet<>()));
        tables.census.forEach((shape, _) -> {
            if (shape.lists(node)) {
                shape.nodes().stream().forEach(member -> peers.putIfAbsent(member, new TreeSet<>()));
            } else if (tables.nodes.get(node).toDrop > 0) {
                shape.quorum().stream().forEach(member -> peers.putIfAbsent(member, new TreeSet<>()));
            }
            if (isWitnessedBy(tables.nodes, shape, node, _ -> true)) {
                NodeEntry owner = tables.nodes.get(shape.quorum().get(0));
                shape.quorum().union(owner.panel.members()).union(owner.formerPanel.members()).stream()
                        .forEach(member -> peers.putIfAbsent(member, new TreeSet<>()));
            }
        });
        tables.census.forEach((shape, _) -> {
            NodeList members = shape.nodes();
            members.stream()
                    .mapToObj(peers::get)
                    .filter(Objects::nonNull)
                    .forEach(ofMember -> members.stream().forEach(ofMember::add));
        });
        long number = tables.globals.position;
        peers.forEach((member, ids) -> tables.nodes.edit(member).probe = new Probe(
                number,
                NodeList.of(ids.stream()
                        .mapToInt(Integer::intValue)
                        .filter(id -> id != member)
                        .toArray())));
        return tables.nodes.get(node).probe;
    }

    public static RestartSafety verdict(Tables tables, Waves waves, String name, long probe) {
        Rejection.require(probe > 0, "a restart can be judged only after a probe");
        RestartCheck check = new RestartCheck(
                tables.nodes,
                tables.census,
                Rejection.requireNode(tables.nodes, name).id(),
                probe);
        tables.census.forEach(check::add);
        check.countLastCopies(tables);
        String inflow = check.inflow(tables, waves);
        return new RestartSafety(
                check.pending,
                check.unreplicated + check.lastCopies + check.unconfirmedCopies + check.setAside,
                check.atRisk,
                !inflow.isEmpty(),
                check.explain() + inflow);
    }

    /** Says why the node may be given streams with fewer than three replicas before it is stopped, or is empty. */
    private String inflow(Tables tables, Waves waves) {
        NodeEntry self = nodes.get(node);
        if (self.draining || self.isRetired()) {
            return "";
        }
        FactorDefault lowest = tables.factorDefaults.lowest();
        if (lowest.factor() < 3) {
            return " New streams" + lowest.scope() + " start at factor " + lowest.factor()
                    + ", and some will need the disk of '" + self.name() + "'; drain it, or raise the default factor.";
        }
        Zones zones = new Zones(nodes, waves);
        long crowded = tables.census.sum(shape -> isUnreplicated(shape) && zones.maySpreadTo(shape, node));
        if (crowded > 0) {
            return " " + crowded + " streams with two replicas span one zone, and repair may move them to '"
                    + self.name() + "'; let it end, or drain the node.";
        }
        long regrowing = tables.census.sum(shape -> shape.owedFactor() == 2 && !nodes.needsRecovery(shape.quorum()));
        if (regrowing > 0) {
            return " Repair may give the second replica of " + regrowing + " recovered streams to '" + self.name()
                    + "'; let it end, or drain the node.";
        }
        return waves.active().stream()
                .filter(wave -> mayBringUnreplicated(tables, wave))
                .findFirst()
                .map(wave -> " Wave " + wave.id() + " may leave streams with fewer than three replicas on '"
                        + self.name() + "'; let it end, or drain the node.")
                .orElse("");
    }

    private boolean mayBringUnreplicated(Tables tables, Wave wave) {
        return switch (wave.kind()) {
            case UPGRADE -> wave.spec().factor() < 3 && wave.allows(node);
            case DRAIN -> tables.census.sum(shape -> shape.lists(wave.drained()) && isUnreplicated(shape)) > 0;
            case REBALANCE -> tables.census.sum(RestartCheck::isUnreplicated) > 0;
        };
    }

    private static boolean isUnreplicated(Shape shape) {
        return shape.quorum().size() < 3 || (shape.isMoving() && shape.next().size() < 3);
    }

    private void add(Shape shape, long streams) {
        if (!shape.quorum().contains(node)) {
            noteIfEndangered(shape);
        }
        if (!shape.lists(node)) {
            setAside += mayBeSetAside(shape) ? streams : 0;
            unreplicated += mayNeedItsWord(shape) ? streams : 0;
            return;
        }
        // A move may be promoted at any moment, so the stream must be able to do without the node in both quorums.
        if (shape.isOwedAThirdMember() && shape.quorum().contains(node) && !nodes.needsRecovery(shape.quorum())) {
            obstacles.put(node, "is one of their two members, until repair has given them a third");
            atRisk += streams;
        } else if (isIndispensable(shape.quorum())
                || isIndispensable(shape.next())
                || nodes.needsRecovery(shape.quorum())) {
            unreplicated += streams;
        } else if (!canSpare(shape.quorum()) || !canSpare(shape.next())) {
            atRisk += streams;
        } else if (mayNeedItsWord(shape)) {
            unreplicated += streams;
        }
    }

    /** Whether the stream's only node is another, which may have crashed, and then needs this one as a witness or as a sync node. */
    private boolean mayNeedItsWord(Shape shape) {
        boolean witnesses = isWitnessedBy(nodes, shape, node, id -> !hasReported(id));
        boolean syncs = shape.quorum().size() == 1 && shape.lists(node);
        if (!witnesses && !syncs) {
            return false;
        }
        NodeEntry owner = nodes.get(shape.quorum().get(0));
        if (owner.isUp() && (owner.health.probe() < probe || (syncs && !owner.health.audited()))) {
            pending = true;
            return true;
        }
        boolean inDoubt = !owner.isUp() || owner.awaitsTestimony();
        pending |= witnesses && inDoubt && !isWitnessedBy(nodes, shape, node, id -> !nodes.isUp(id));
        return (witnesses && inDoubt) || (syncs && SoleCopies.needsWordOf(node, owner));
    }

    /** Whether the stream needs a recovery, and was on this machine under an earlier id, whose files its disk may still hold. */
    private boolean mayBeSetAside(Shape shape) {
        return nodes.needsRecovery(shape.quorum())
                && shape.nodes()
                                .count(id -> nodes.get(id)
                                        .name()
                                        .equals(nodes.get(node).name()))
                        > 0;
    }

    private void noteIfEndangered(Shape shape) {
        if (nodes.get(node).toDrop == 0) {
            return;
        }
        if (nodes.needsRecovery(shape.quorum()) || availability.mayWait(shape)) {
            endangered.add(shape.quorum());
        } else {
            othersPending |= !shape.quorum()
                    .majority(id -> nodes.isUp(id) && nodes.get(id).health.probe() >= probe);
        }
    }

    /** A copy that a move has left behind is kept until the new quorum has confirmed its own, and may be all that a recovery has. */
    private void countLastCopies(Tables tables) {
        pending |= othersPending;
        if (othersPending) {
            lastCopies = nodes.get(node).toDrop;
        } else {
            lastCopies = tables.drops.count(node, endangered::contains);
            // Nobody may have met the damage in the only other copy. It is read back before this one is freed.
            unconfirmedCopies = tables.drops.count(node, quorum -> quorum.size() == 1 && !endangered.contains(quorum));
        }
    }

    /** Whether the stream's only node, if it has stopped, needs this one to prove its disk while those other witnesses are away. */
    private static boolean isWitnessedBy(NodeTable nodes, Shape shape, int node, IntPredicate away) {
        return shape.quorum().size() == 1
                && DiskVerification.hingesOn(nodes, nodes.get(shape.quorum().get(0)), node, away);
    }

    private boolean hasReported(int id) {
        return nodes.isUp(id) && nodes.get(id).health.probe() >= probe;
    }

    private boolean isIndispensable(NodeList quorum) {
        return quorum.size() < 3 && quorum.contains(node);
    }

    private boolean canSpare(NodeList quorum) {
        if (!quorum.contains(node)) {
            return true;
        }
        NodeList others = quorum.filter(id -> id != node && !nodes.get(id).isRetired());
        boolean spare = quorum.majority(others::contains);
        if (!spare) {
            quorum.filter(id -> nodes.get(id).isRetired()).stream()
                    .forEach(id -> obstacles.put(id, "is retired, and has yet to be replaced"));
        }
        for (int member : others.stream().toArray()) {
            spare &= note(member, obstacle(nodes.get(member), others));
        }
        // Only the node itself knows which members lag behind the streams that it leads.
        NodeEntry self = nodes.get(node);
        return note(node, self.isUp() ? silence(self) : null) && spare;
    }

    private boolean note(int member, @Nullable String obstacle) {
        if (obstacle != null) {
            // The census has no fixed order, and the answer should not depend on it.
            obstacles.merge(member, obstacle, (one, other) -> one.compareTo(other) <= 0 ? one : other);
        }
        return obstacle == null;
    }

    private @Nullable String obstacle(NodeEntry member, NodeList others) {
        if (!member.isUp()) {
            return "is down";
        }
        String silence = silence(member);
        if (silence != null) {
            return silence;
        }
        return switch (availability.of(member.id())) {
            case UNPROVEN -> "has restarted, and has replicas that are not proven yet";
            case UNREACHABLE -> "cannot be reached by some of its peers";
            case FULL -> "has no room for appends";
            case CATCHING_UP -> "has replicas that are still catching up";
            case BACKLOGGED -> "is slow, or working off a backlog";
            case WRONG_CLOCK, READY -> missingLink(member, others);
        };
    }

    private @Nullable String silence(NodeEntry member) {
        NodeHealth health = member.health;
        if (health.audited() && health.probe() >= probe) {
            return null;
        }
        pending = true;
        return health.audited() ? "has not reported since this check began" : "has not finished checking its replicas";
    }

    private @Nullable String missingLink(NodeEntry member, NodeList others) {
        if (!member.health.reached().contains(member.id())) {
            pending = true;
            return "has not flushed its disk since this check began";
        }
        int missing = others.first(other -> other != member.id()
                && nodes.isUp(other)
                && !member.health.reached().contains(other));
        if (missing == NodeList.NOBODY) {
            return null;
        }
        pending = true;
        return "has had no answer from " + nodes.get(missing).name();
    }

    private String explain() {
        String name = "'" + nodes.get(node).name() + "'";
        String causes = obstacles.entrySet().stream()
                .limit(NODES_NAMED)
                .map(each -> nodes.get(each.getKey()).name() + " " + each.getValue())
                .collect(Collectors.joining("; "));
        String replicated = atRisk == 0
                ? "No replicated stream needs " + name + "."
                : "Up to " + atRisk + " replicated streams could wait for " + name + ": " + causes + ".";
        String left = lastCopies == 0
                ? ""
                : " " + name + " may have the last copy of up to " + lastCopies
                        + " streams that have left it, and that are lost or whose nodes do not answer; keep its disk.";
        if (unconfirmedCopies > 0) {
            left += " " + name + " still has copies of " + unconfirmedCopies
                    + " streams at factor 1 that have left it, and whose new nodes have yet to read theirs back; keep its disk for a minute.";
        }
        if (setAside > 0) {
            left += " " + setAside
                    + " streams await `streamlift stream recover`, which may need a set-aside-N on the disk of " + name
                    + ".";
        }
        return unreplicated == 0
                ? replicated + left
                : replicated + left + " " + unreplicated
                        + " streams with fewer than three replicas will wait for as long as " + name
                        + " is down, and need its disk.";
    }
}
