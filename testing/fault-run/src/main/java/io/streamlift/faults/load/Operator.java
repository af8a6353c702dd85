package io.streamlift.faults.load;

import io.streamlift.client.BlockingClient;
import io.streamlift.client.ClientOptions;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.faults.history.Promise;
import io.streamlift.faults.history.Recorder;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.StreamCondition;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.stream.StreamName;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Asks the cluster what an operator would, and has the patience to wait out faults. */
public final class Operator implements AutoCloseable {
    /** How long anything may take once the faults have ended. It is meant to tell "never" from "slowly". */
    public static final Duration PATIENCE = Duration.ofMinutes(3);

    private static final int PAGE = 1000;

    private final StreamliftClient client;
    private final Recorder recorder;
    private volatile long lastSeenAiling;

    /** Something to wait for. */
    public interface Condition {
        boolean holds() throws InterruptedException;
    }

    public Operator(List<String> seeds, Access access, Recorder recorder) {
        this.client = StreamliftClient.connect(
                ClientOptions.of(seeds).withDeadline(Duration.ofSeconds(5)).withCredentials(access.credentials()));
        this.recorder = recorder;
    }

    /** Returns whether the condition came true before {@link #PATIENCE} ran out. */
    public static boolean eventually(Condition condition) throws InterruptedException {
        return within(PATIENCE, condition);
    }

    /** Tests the condition at least once. */
    public static boolean within(Duration limit, Condition condition) throws InterruptedException {
        return poll(limit, 200, condition);
    }

    /** As {@link #within}, for an operator who acts at the first instant that the condition holds. */
    public static boolean asSoonAs(Duration limit, Condition condition) throws InterruptedException {
        return poll(limit, 5, condition);
    }

    private static boolean poll(Duration limit, long millis, Condition condition) throws InterruptedException {
        long deadline = System.nanoTime() + limit.toNanos();
        while (!condition.holds()) {
            if (System.nanoTime() - deadline > 0) {
                return false;
            }
            Thread.sleep(millis);
        }
        return true;
    }

    public ClusterStatus status() throws InterruptedException {
        return insist(() -> client.admin().status());
    }

    public List<NodeInfo> nodes() throws InterruptedException {
        return status().nodes().stream()
                .map(ClusterStatus.NodeStatus::info)
                .filter(node -> node.state() != NodeInfo.State.RETIRED)
                .toList();
    }

    /** The id that now goes by this name, or {@link NodeList#NOBODY}. */
    public int idOf(String name) throws InterruptedException {
        return nodes().stream()
                .filter(node -> node.name().equals(name))
                .mapToInt(NodeInfo::id)
                .max()
                .orElse(NodeList.NOBODY);
    }

    public List<String> quorumOf(String stream) throws InterruptedException {
        var info = insist(() -> client.describe(stream));
        return info.nodes().subList(0, info.factor());
    }

    public List<StreamEntry> streamsOn(int node) throws InterruptedException {
        return list(after -> new AdminRequest.ListStreamsOn(node, after, PAGE));
    }

    public StreamRecord recordOf(String stream) throws InterruptedException {
        return insist(() -> client.describe(stream)).record();
    }

    /** What {@code node safe-to-restart --allow-unreplicated} says. No answer is a no. */
    public boolean isSafeToRestart(String node) {
        return once(client.admin().checkRestart(node))
                .filter(safety -> safety.isSafe(true))
                .isPresent();
    }

    /** Whether the cluster's status passes the test. No answer is a no. */
    public boolean shows(Predicate<ClusterStatus> test) {
        return once(client.admin().status()).filter(test).isPresent();
    }

    /** Whether the registry carries out the request at the first try. */
    public boolean accepts(AdminRequest request) {
        return once(client.admin().send(request, RegistryReply.Done.class)).isPresent();
    }

    public <R extends RegistryReply> R ask(AdminRequest request, Class<R> reply) throws InterruptedException {
        return insist(() -> client.admin().send(request, reply));
    }

    /**
     * Waits until every process is up, every node is ready and every repair is done. Waves may go on.
     */
    public boolean awaitHealth() throws InterruptedException {
        boolean healthy = asSoonAs(
                PATIENCE,
                () -> glance().filter(each -> isWhole(each) && unready(each).isEmpty() && each.waiting() == 0)
                        .isPresent());
        recorder.expect(Promise.RECOVERY, healthy, "the cluster is healthy again; it shows " + summary());
        return healthy;
    }

    @Override
    public void close() {
        client.close();
    }

    StreamliftClient client() {
        return client;
    }

    /** A stream that was lost in mid-move is listed as lost instead, and needs an excuse for that. */
    boolean noStreamIsMoving() throws InterruptedException {
        return streamsThatAre(StreamCondition.MOVING).isEmpty();
    }

    /** Whether every look at the cluster since then has shown it healthy. */
    boolean seemedHealthySince(long time) {
        return lastSeenAiling < time;
    }

    String summary() {
        return glance().map(status -> "by factor " + status.streamsByFactor() + ", moving " + status.syncing()
                        + ", degraded " + status.degraded() + ", waiting " + status.waiting() + ", lost "
                        + status.lost()
                        + ", down or unproven " + ailing(status) + ", not ready " + unready(status))
                .orElse("no registry");
    }

    private Optional<ClusterStatus> glance() {
        Optional<ClusterStatus> status = once(client.admin().status());
        if (status.filter(Operator::isHealthy).isEmpty()) {
            lastSeenAiling = recorder.now();
        }
        return status;
    }

    static <T> Optional<T> once(CompletableFuture<T> request) {
        try {
            return Optional.of(BlockingClient.await(request));
        } catch (StreamliftException unanswered) {
            return Optional.empty();
        }
    }

    /** Repeats a request for as long as its error is a retryable one. */
    <T> T insist(Supplier<CompletableFuture<T>> request) throws InterruptedException {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (true) {
            try {
                return BlockingClient.await(request.get());
            } catch (StreamliftException e) {
                if ((e.code() != ErrorCode.REFUSED && e.code() != ErrorCode.UNKNOWN)
                        || System.nanoTime() - deadline > 0) {
                    throw e;
                }
                Thread.sleep(200);
            }
        }
    }

    public List<StreamEntry> streamsThatAre(StreamCondition condition) throws InterruptedException {
        return list(after -> new AdminRequest.ListStreams(condition, after, PAGE));
    }

    private List<StreamEntry> list(Function<@Nullable StreamName, AdminRequest> pageAfter) throws InterruptedException {
        List<StreamEntry> streams = new ArrayList<>();
        StreamName after = null;
        do {
            RegistryReply.Streams page = ask(pageAfter.apply(after), RegistryReply.Streams.class);
            streams.addAll(page.streams());
            after = page.resumeAfter();
        } while (after != null);
        return streams;
    }

    private static boolean isHealthy(ClusterStatus status) {
        return isWhole(status) && status.waiting() == 0;
    }

    private static boolean isWhole(ClusterStatus status) {
        return status.degraded() == 0 && ailing(status).isEmpty();
    }

    private static List<String> unready(ClusterStatus status) {
        return status.nodes().stream()
                .filter(node -> !node.isHealthy())
                .map(node -> node.info().name() + " " + node.readiness())
                .toList();
    }

    private static List<String> ailing(ClusterStatus status) {
        List<String> names = new ArrayList<>();
        for (ClusterStatus.NodeStatus node : status.nodes()) {
            NodeInfo.State state = node.info().state();
            if (state == NodeInfo.State.DOWN || (state == NodeInfo.State.UP && !node.proven())) {
                names.add(node.info().name());
            }
        }
        status.members().stream().filter(member -> !member.up()).forEach(member -> names.add(member.name()));
        return names;
    }
}
