package io.streamlift.node.agent;

import io.streamlift.node.replica.ShardContext;
import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.storage.NodeStorage;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notes which nodes were retired with no stream lost or waiting for their disks. A salvage with no registry asks for the
 * directory of every node that has had a witness, since it may hold streams alone, unless one of the others has this note.
 *
 * <p>A retired node is never given a stream, so a note stays true. Only a few nodes ask: its witnesses, the first few that are up,
 * and the one that answers the operator.
 */
final class VacatedNodes {
    private static final Logger LOG = LoggerFactory.getLogger(VacatedNodes.class);

    /** The pause between questions doubles for as long as streams stay lost. */
    private static final long FIRST_PAUSE_MILLIS = 1_000;

    private static final long LONGEST_PAUSE_MILLIS = 60_000;
    private static final int WATCHERS_OF_ALL = 3;

    private final ShardContext home;
    private final NodeStorage storage;
    private final BooleanSupplier save;
    private NodeList vacated;
    private long pauseMillis = FIRST_PAUSE_MILLIS;
    private long nextQuestionMillis;

    /** {@code save} makes {@link #all} durable, and says whether it could. */
    VacatedNodes(ShardContext home, NodeStorage storage, NodeList vacated, BooleanSupplier save) {
        this.home = home;
        this.storage = storage;
        this.vacated = vacated;
        this.save = save;
        nextQuestionMillis = home.nowMillis();
    }

    NodeList all() {
        return vacated;
    }

    void tick() {
        if (home.nowMillis() < nextQuestionMillis) {
            return;
        }
        ClusterView view = home.membership.view();
        NodeList retired = NodeList.of(watchedIn(view)
                .filter(node -> view.isRetired(node) && !vacated.contains(node))
                .toArray());
        if (retired.isEmpty()) {
            pauseMillis = FIRST_PAUSE_MILLIS;
            return;
        }
        nextQuestionMillis = home.nowMillis() + pauseMillis;
        pauseMillis = Math.min(2 * pauseMillis, LONGEST_PAUSE_MILLIS);
        ask(node -> retired.contains(node.id()), () -> {});
    }

    /** The operator may discard the directory as soon as the retirement is answered, before any witness has heard of it. */
    void noteRetirementOf(String name, Runnable done) {
        ask(node -> node.name().equals(name), done);
    }

    private void ask(Predicate<NodeInfo> concerned, Runnable done) {
        home.host.ask(new AdminRequest.Status(), reply -> {
            if (reply instanceof RegistryReply.Cluster(var status)) {
                note(NodeList.of(status.nodes().stream()
                        .filter(node -> node.replicas() == 0
                                || (status.lost() == 0 && node.unvouched().isEmpty()))
                        .map(ClusterStatus.NodeStatus::info)
                        .filter(node -> node.state() == NodeInfo.State.RETIRED && concerned.test(node))
                        .mapToInt(NodeInfo::id)
                        .filter(node -> !vacated.contains(node))
                        .toArray()));
            }
            done.run();
        });
    }

    /** A node that led no stream at factor 1 has no witness, and one that came back on an empty disk was retired by no operator. */
    private IntStream watchedIn(ClusterView view) {
        boolean watchesAll = view.nodes().stream()
                .filter(node -> node.state() == NodeInfo.State.UP)
                .limit(WATCHERS_OF_ALL)
                .anyMatch(node -> node.id() == home.self());
        return watchesAll
                ? view.nodes().stream().mapToInt(NodeInfo::id)
                : storage.witnessed().stream().mapToInt(DiskWatermark::node);
    }

    private void note(NodeList nodes) {
        if (nodes.isEmpty()) {
            return;
        }
        NodeList before = vacated;
        vacated = before.union(nodes);
        if (save.getAsBoolean()) {
            nodes.stream().forEach(node -> LOG.info("Node {} has been retired, and no stream was lost with it", node));
        } else {
            vacated = before;
        }
    }
}
