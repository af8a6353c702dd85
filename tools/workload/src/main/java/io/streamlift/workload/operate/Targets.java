package io.streamlift.workload.operate;

import static java.util.Objects.requireNonNull;

import io.streamlift.client.StreamliftClient;
import io.streamlift.local.LocalCluster;
import io.streamlift.local.LocalProcess;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.workload.format.Target;
import io.streamlift.workload.traffic.Stage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Resolves roles to processes, and remembers which are taken by a fault. Any thread may use it. */
final class Targets {
    private static final Duration ANSWER_WITHIN = Duration.ofSeconds(1);

    private final Stage stage;
    private final Desk desk;
    private final ClusterView firstView;
    private final Set<String> taken = new HashSet<>();
    private final Set<String> draining = new HashSet<>();

    /** A role, with what resolving it may need. */
    record Wish(Target target, int hottest, CompletableFuture<List<String>> added, SplittableRandom random) {}

    /** The note is empty, or the start of a remark that says how the choice fell short. */
    record Choice(List<String> names, String note) {}

    Targets(Stage stage, Desk desk) {
        this.stage = stage;
        this.desk = desk;
        this.firstView = desk.view();
    }

    /** Chooses processes for a fault. They are taken until they are released. */
    Choice take(Wish wish, int count) {
        Ranking ranking = rank(wish);
        synchronized (this) {
            Choice choice = ranking.choose(count, this::isFree);
            taken.addAll(choice.names);
            return choice;
        }
    }

    /** Chooses a node to drain. Faults can still hit it. */
    Choice chooseToDrain(Wish wish) {
        if (wish.target == Target.REGISTRY_LEADER) {
            throw new IllegalStateException("a registry member holds no streams");
        }
        Ranking ranking = rank(wish);
        synchronized (this) {
            Choice choice = ranking.choose(1, name -> isFree(name) && !draining.contains(name));
            draining.addAll(choice.names);
            return choice;
        }
    }

    synchronized boolean claim(String name) {
        return taken.add(name);
    }

    synchronized void release(List<String> names) {
        names.forEach(taken::remove);
    }

    /** The processes that fit a role, those that go with them in a fault of several, and all nodes; each in order. */
    private record Ranking(Target target, List<String> fitting, List<String> companions, List<String> anyone) {
        Choice choose(int count, Predicate<String> free) {
            Optional<String> first = fitting.stream().filter(free).findFirst();
            List<String> names = Stream.of(
                            first.stream(), first.stream().flatMap(_ -> companions.stream()), anyone.stream())
                    .flatMap(Function.identity())
                    .filter(free)
                    .distinct()
                    .limit(count)
                    .toList();
            if (names.size() < count) {
                throw new IllegalStateException("only " + names.size() + " nodes were free, of " + count + " needed");
            }
            return new Choice(names, first.isPresent() ? "" : "no node was " + target.label() + ", so a random one; ");
        }
    }

    private Ranking rank(Wish wish) {
        LocalCluster cluster = desk.cluster();
        List<String> nodes = cluster == null
                ? desk.nodeNames()
                : cluster.nodes().stream()
                        .filter(LocalProcess::isRunning)
                        .map(LocalProcess::name)
                        .toList();
        List<String> anyone = shuffled(nodes, wish.random);
        List<String> listed = wish.target == Target.HOTTEST_OWNER || wish.target == Target.HOTTEST_REPLICA
                ? nodesOf(wish.hottest, nodes)
                : List.of();
        List<String> fitting = switch (wish.target) {
            case RANDOM -> anyone;
            case ADDED -> shuffled(wish.added.getNow(List.of()), wish.random);
            case HOTTEST_OWNER -> listed.stream().limit(1).toList();
            case HOTTEST_REPLICA -> listed.stream().skip(1).toList().reversed();
            case REGISTRY_LEADER ->
                desk.ownCluster().registryLeader().map(LocalProcess::name).stream()
                        .toList();
            case ORIGINAL_OWNER -> {
                int home =
                        firstView.slotOf(stage.population().name(wish.hottest)).get(0);
                yield List.of(requireNonNull(firstView.node(home)).name());
            }
        };
        return new Ranking(wish.target, fitting, listed, anyone);
    }

    /** The stream's nodes, its leader first. The nodes are asked, since the registry may be down and does not know. */
    private List<String> nodesOf(int stream, List<String> nodes) {
        String name = stage.population().name(stream).toString();
        StreamliftClient client = desk.client().withDeadline(ANSWER_WITHIN);
        Map<String, CompletableFuture<Optional<Response.Inspected>>> asked = new TreeMap<>();
        nodes.stream()
                .filter(this::isFree)
                .forEach(node ->
                        asked.put(node, client.inspect(node, name).handle((copy, _) -> Optional.ofNullable(copy))));
        StreamRecord newest = StreamRecord.NONE;
        Optional<String> leader = Optional.empty();
        for (var answer : asked.entrySet()) {
            Response.Inspected copy = answer.getValue().join().orElse(null);
            if (copy != null && copy.record().epoch() > newest.epoch()) {
                newest = copy.record();
            }
            if (copy != null
                    && copy.leading()
                    && (leader.isEmpty() || copy.record().epoch() == newest.epoch())) {
                leader = Optional.of(answer.getKey());
            }
        }
        ClusterView view = desk.view();
        Stream<String> listed = newest.nodes().stream()
                .filter(id -> !view.isRetired(id))
                .mapToObj(view::node)
                .filter(Objects::nonNull)
                .map(NodeInfo::name);
        return Stream.concat(leader.stream(), listed).distinct().toList();
    }

    private synchronized boolean isFree(String name) {
        return !taken.contains(name);
    }

    private static List<String> shuffled(List<String> names, SplittableRandom random) {
        List<String> copy = new ArrayList<>(names);
        Collections.shuffle(copy, random);
        return copy;
    }
}
