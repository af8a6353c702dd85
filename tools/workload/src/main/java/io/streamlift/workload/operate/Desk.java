package io.streamlift.workload.operate;

import static io.streamlift.protocol.Invariants.check;

import io.streamlift.client.BlockingClient;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.local.LocalCluster;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.registry.WaveStatus;
import io.streamlift.workload.display.Display;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** The operator's means: a client, and the processes if they are the runner's own. Any thread may use it. */
public final class Desk {
    private static final long POLL_NANOS = 50_000_000;

    private final StreamliftClient client;
    private final @Nullable LocalCluster cluster;
    private final Display display;
    private final boolean paced;
    private final long capBytesPerSecond;
    private final long finishInMillis;
    private final AtomicReference<ClusterView> newestView;
    private final List<String> firstNodeNames;
    private volatile String obstacle = "";
    private volatile boolean closed;

    public Desk(
            StreamliftClient client,
            @Nullable LocalCluster cluster,
            Display display,
            boolean paced,
            long capBytesPerSecond,
            long finishInMillis) {
        this.finishInMillis = finishInMillis;
        this.client = client;
        this.cluster = cluster;
        this.display = display;
        this.paced = paced;
        this.capBytesPerSecond = capBytesPerSecond;
        this.newestView = new AtomicReference<>(BlockingClient.await(client.view()));
        this.firstNodeNames = view().nodes().stream().map(NodeInfo::name).toList();
    }

    /** Asks until the registry answers, as it may be down for longer than a client waits. Throws if it says no. */
    public <R extends RegistryReply> R ask(AdminRequest request, Class<R> reply) {
        while (true) {
            try {
                return BlockingClient.await(client.admin().send(request, reply));
            } catch (StreamliftException e) {
                if (e.code() == ErrorCode.INVALID || e.code() == ErrorCode.DENIED) {
                    throw e;
                }
                obstacle = "the registry does not answer: " + e.getMessage();
                pause();
            }
        }
    }

    /** Ends every wait with an exception. */
    public void close() {
        closed = true;
    }

    boolean isClosed() {
        return closed;
    }

    /** The pause between two polls. */
    void pause() {
        check(!closed, "the run is over");
        LockSupport.parkNanos(POLL_NANOS);
    }

    WaveStatus waveStatus(long id) {
        WaveStatus status =
                ask(new AdminRequest.GetWave(id), RegistryReply.Wave.class).status();
        if (!status.hasEnded()) {
            obstacle = status.upgraded() + " of " + status.selected() + " streams were done. " + status.obstacle();
        }
        return status;
    }

    String lastObstacle() {
        return obstacle.isEmpty() ? "" : "; " + obstacle;
    }

    WaveSpec spec(Selection selection, int factor, List<String> onto) {
        return new WaveSpec(selection, factor, onto, capBytesPerSecond, paced, finishInMillis).withExistingOnly(true);
    }

    /** Never older than one that it gave before, though each comes from any node, and nodes hear of a change at different times. */
    ClusterView view() {
        return newestView.accumulateAndGet(
                BlockingClient.await(client.view()),
                BinaryOperator.maxBy(Comparator.comparingLong(ClusterView::version)));
    }

    /** Of the nodes that there were before the run, up or not. */
    List<String> firstNodeNames() {
        return firstNodeNames;
    }

    /** Of the nodes that are up. */
    List<String> nodeNames() {
        return view().nodes().stream()
                .filter(node -> node.state() == NodeInfo.State.UP)
                .map(NodeInfo::name)
                .toList();
    }

    LocalCluster ownCluster() {
        if (cluster == null) {
            throw new IllegalStateException("the runner does not touch processes that it did not start");
        }
        return cluster;
    }

    @Nullable
    LocalCluster cluster() {
        return cluster;
    }

    StreamliftClient client() {
        return client;
    }

    Display display() {
        return display;
    }

    long capBytesPerSecond() {
        return capBytesPerSecond;
    }
}
