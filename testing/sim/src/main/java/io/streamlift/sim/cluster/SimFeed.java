package io.streamlift.sim.cluster;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.streamlift.client.core.ClientCore;
import io.streamlift.feed.core.GroupWorker;
import io.streamlift.feed.core.NoticeEvents;
import io.streamlift.feed.core.Room;
import io.streamlift.feed.item.FeedItem;
import io.streamlift.node.log.Announced;
import io.streamlift.node.log.ReplicaState;
import io.streamlift.node.peer.StreamMessage;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.feed.Notice;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.sim.check.FeedHistory;
import io.streamlift.sim.world.Dice;
import io.streamlift.sim.world.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One feed, from its enabling on, with one group of all streams. It holds to P10 every item that a worker hands over, and every announced
 * position that a node shows in a notice or a copy, or is told in a confirmation.
 */
public final class SimFeed {
    static final GroupWorker.Group GROUP = new GroupWorker.Group("checker", "", false, 64);

    /** Until every replica's last change has been sealed, so that its state shows any debt. */
    private static final Duration TIME_TO_SEAL = Duration.ofSeconds(11);

    private static final long CALL_MILLIS = 10_000;
    private static final Duration TIME_TO_CLOSE = Duration.ofSeconds(5);

    private final SimulatedCluster cluster;
    private final FeedSetting setting;
    private final Dice dice;

    /** What nodes announce is judged by the group that was made first. */
    private final SimGroup first;

    private final Map<Long, SimGroup> groups = new LinkedHashMap<>();
    private final List<FeedProcess> deleters = new ArrayList<>();
    private final List<FeedProcess> collectors = new ArrayList<>();
    private final List<FeedProcess> workers = new ArrayList<>();
    private Consumer<FeedItem> listener = _ -> {};
    private Response.@Nullable Failure failure;
    private int processes;

    /** How many deletions have begun, less those that have said that they had no effect. */
    private int deletions;

    private boolean replacesEnded;
    private boolean expectsFailure;
    private boolean broken;

    private SimFeed(SimulatedCluster cluster, FeedSetting setting) {
        this.cluster = cluster;
        this.setting = setting;
        dice = cluster.world().forkDice();
        first = new SimGroup(cluster);
    }

    /** Null if the registry refuses, as it does when too few nodes take streams. */
    public static @Nullable SimFeed enable(SimulatedCluster cluster, int partitions, Duration keep) {
        RegistryReply reply = cluster.registry().administer(new AdminRequest.EnableFeed(partitions, keep.toMillis()));
        if (!(reply instanceof RegistryReply.Feed(FeedSetting setting, var _, int _))) {
            return null;
        }
        cluster.count("feeds_enabled");
        SimFeed feed = new SimFeed(cluster, setting);
        cluster.setFeed(feed);
        return feed;
    }

    public void disable() {
        killProcesses();
        cluster.registry().administer(new AdminRequest.DisableFeed());
        cluster.setFeed(null);
    }

    public FeedSetting setting() {
        return setting;
    }

    /** Whether {@code feed enable} would have been answered. */
    public boolean isActive() {
        return cluster.registry().ask(new AdminRequest.GetFeed()) instanceof RegistryReply.Feed feed
                && feed.awaited().isEmpty();
    }

    /** How many vouches the registry has counted. */
    private int vouches() {
        return cluster.registry().ask(new AdminRequest.GetFeed()) instanceof RegistryReply.Feed feed
                ? feed.vouches()
                : 0;
    }

    public boolean hasGroup() {
        return first.isMade();
    }

    /** Those that have been started and not removed. The caller removes those that it ends. */
    public List<FeedProcess> collectors() {
        return collectors;
    }

    public List<FeedProcess> workers() {
        return workers;
    }

    @CanIgnoreReturnValue
    public FeedProcess addCollector() {
        collectors.add(
                FeedProcess.collector(cluster, "collector" + setting.id() + "." + ++processes, setting, dice.fork()));
        return collectors.getLast();
    }

    /** The feed must be active. */
    @CanIgnoreReturnValue
    public FeedProcess addWorker() {
        return addWorker(Room.AMPLE);
    }

    @CanIgnoreReturnValue
    public FeedProcess addWorker(Room room) {
        return addWorker(room, GroupWorker.Group.ANY);
    }

    /** It works only for that incarnation of the group. */
    @CanIgnoreReturnValue
    public FeedProcess addWorker(Room room, long incarnation) {
        return addWorker(room, new GroupWorker.Group(GROUP.name(), GROUP.prefix(), false, GROUP.window(), incarnation));
    }

    public FeedProcess addWorkerFromStart() {
        return addWorker(Room.AMPLE, new GroupWorker.Group(GROUP.name(), GROUP.prefix(), true, GROUP.window()));
    }

    private FeedProcess addWorker(Room room, GroupWorker.Group group) {
        String name = "worker" + setting.id() + "." + ++processes;
        workers.add(FeedProcess.worker(cluster, name, this, group, room, dice.fork()));
        return workers.getLast();
    }

    /** From now on, a worker that is told of its group's deletion is replaced by one that may make it anew. */
    public void replaceEndedWorkers() {
        replacesEnded = true;
    }

    /** Begins to delete the group. The outcome is whether it existed, or the failure. */
    @CanIgnoreReturnValue
    public FeedProcess deleteGroup(Consumer<Object> outcome) {
        deletions++;
        cluster.count("feed_group_deletions");
        String name = "deleter" + setting.id() + "." + ++processes;
        deleters.add(FeedProcess.deleter(cluster, name, setting, dice.fork(), result -> {
            boolean hadNoEffect =
                    result instanceof Response.Failure why ? why.code() != ErrorCode.UNKNOWN : result.equals(false);
            deletions -= hadNoEffect ? 1 : 0;
            outcome.accept(result);
        }));
        return deleters.getLast();
    }

    /** Appends to one of the group's streams, as its token or a worker of another release can. */
    public void write(StreamName stream, Event event) {
        EventBlock events = EventBlock.of(List.of(event));
        var _ = (Response.Appended)
                call((core, to) -> core.append(stream, Request.ANY_POSITION, events, CALL_MILLIS, to));
    }

    public Event lastEventOf(StreamName stream) {
        var page = (Response.Page) call((core, to) -> core.read(stream, Request.END, 1, true, 1, CALL_MILLIS, to));
        return page.events().toEvents(page.firstPosition()).getFirst().event();
    }

    private Response call(BiConsumer<ClientCore, Consumer<Response>> call) {
        CompletableFuture<Response> answer = new CompletableFuture<>();
        ClientCore core = cluster.client().driver(0).client();
        cluster.client().execute(() -> call.accept(core, answer::complete));
        return cluster.await(answer);
    }

    private void killProcesses() {
        Stream.of(collectors, workers, deleters)
                .flatMap(List::stream)
                .filter(FeedProcess::isAlive)
                .forEach(FeedProcess::kill);
    }

    /** Kills every collector and worker, and starts as many new ones. */
    void restartProcesses() {
        int collecting = collectors.size();
        int working = workers.size();
        killProcesses();
        collectors.clear();
        workers.clear();
        IntStream.range(0, collecting).forEach(_ -> addCollector());
        IntStream.range(0, working).forEach(_ -> addWorker());
    }

    public void onHandled(Consumer<FeedItem> newListener) {
        listener = newListener;
    }

    /** Why a worker has stopped, if one has. */
    public Response.@Nullable Failure failure() {
        return failure;
    }

    /** Whether one of its own streams has lost events, or may have. Nothing is promised of such a feed. */
    public boolean isBroken() {
        broken = broken
                || cluster.feedStreams().stream()
                        .filter(stream -> stream.name().toString().startsWith(FeedSetting.PREFIX + setting.id() + "/"))
                        .anyMatch(stream -> stream.needsRecovery()
                                || stream.record().recovery().epoch() != 0
                                || stream.history().isForgiven()
                                || cluster.excuses().mayBeUnreadable(stream));
        return broken;
    }

    void joined(FeedProcess worker, GroupWorker.Group wanted) {
        long incarnation = worker.incarnation();
        if (wanted.incarnation() != GroupWorker.Group.ANY && wanted.incarnation() != incarnation) {
            throw new Violation("P10", worker.name() + " has joined another group than it named");
        }
        if (!groups.containsKey(incarnation)) {
            cluster.world().note("checker", "the group exists as " + incarnation);
            SimGroup made = hasGroup() ? new SimGroup(cluster) : first;
            groups.put(incarnation, made);
            made.made();
        }
        if (groups.size() > 1 + deletions && !isBroken()) {
            throw new Violation("P10", worker.name() + " has begun the group anew, though nobody had deleted it");
        }
    }

    void handing(FeedProcess worker, FeedItem item, long readNanos) {
        StreamName stream = streamOf(item);
        if (cluster.world().isTracing()) {
            Object what = item instanceof FeedItem.Events(var _, var events)
                    ? events.size() + " events from " + events.getFirst().position()
                    : item;
            cluster.world().note(worker.name(), String.valueOf(stream), "hands over " + what);
        }
        if (stream != null && !isBroken()) {
            groupOf(worker).begins(worker.name(), stream, readNanos);
            groupOf(worker)
                    .historyOf(stream)
                    .handing(item, cluster.stream(stream).record());
        } else if (item instanceof FeedItem.FellBehind) {
            broken = true;
        }
    }

    void handled(FeedProcess worker, FeedItem item) {
        cluster.count("feed_" + item.getClass().getSimpleName().toLowerCase(Locale.ROOT));
        StreamName stream = streamOf(item);
        if (stream != null && groupOf(worker).historyOf(stream).handled(item) > 0) {
            cluster.count("feed_repeats");
        }
        if (item instanceof FeedItem.Vouched vouch) {
            groupOf(worker).told(vouch);
        }
        listener.accept(item);
    }

    void failed(FeedProcess worker, Response.Failure why) {
        failure = why;
        boolean isDeleted = why.code() == ErrorCode.DELETED && deletions > 0;
        if (!isDeleted && !expectsFailure && !isBroken()) {
            throw new Violation("P10", worker.name() + " has stopped: " + why);
        }
        if (isDeleted && workers.remove(worker)) {
            cluster.count("feed_workers_told_of_deletion");
            if (replacesEnded) {
                addWorker();
            }
            cluster.world().after(TIME_TO_CLOSE, worker::kill);
        }
    }

    /** For a scenario that damages the group behind the simulator's back. */
    public void expectFailure() {
        expectsFailure = true;
    }

    private SimGroup groupOf(FeedProcess worker) {
        return requireNonNull(groups.get(worker.incarnation()));
    }

    /** A node is sending a client this answer. */
    void answered(SimNode node, Request request, Response response) {
        if (request instanceof Request.Append append
                && response instanceof Response.Appended
                && isPartition(append.stream())) {
            append.events().toEvents(0).stream()
                    .flatMap(stored -> NoticeEvents.decode(stored.event()).stream())
                    .forEach(notice -> historyOf(notice.stream()).stored(notice));
        } else if (request instanceof Request.Collect collect
                && response instanceof Response.Collected collected
                && collect.feed() == setting.id()) {
            collect.confirmed().stream()
                    .map(Notice.Confirmation::notice)
                    .forEach(notice -> announced(notice.stream(), notice.toExclusive(), "a confirmation"));
            collected
                    .offers()
                    .forEach(offer ->
                            announced(offer.notice().stream(), offer.notice().from(), node.name()));
        }
    }

    /** A node is sending another this message. */
    void sent(StreamMessage message) {
        if (message.body() instanceof StreamMessage.Replicate replicate) {
            Announced announced = replicate.notes().announced();
            if (announced.feed() == setting.id()) {
                announced(message.stream(), announced.position(), "a copy");
            }
        }
    }

    /** With no new request for any stream, the group must come to be told everything, and no running replica may still owe a notice. */
    public void requireNoDebt() {
        cluster.runFor(TIME_TO_SEAL);
        new Convergence(cluster).eventually("P10", this::debt);
        cluster.count(isBroken() ? "feeds_broken" : "feed_checks");
    }

    private Optional<String> debt() {
        if (isBroken()) {
            return Optional.empty();
        }
        if (deleters.stream().anyMatch(FeedProcess::isAlive)) {
            return Optional.of("the deletion of the group has not ended");
        }
        List<Long> incarnations = workers.stream()
                .filter(FeedProcess::isAlive)
                .map(FeedProcess::incarnation)
                .distinct()
                .toList();
        SimGroup group = incarnations.size() == 1 ? groups.get(incarnations.getFirst()) : null;
        if (group == null) {
            return Optional.of("the workers do not all work for one group, but for " + incarnations);
        }
        if (group.toldVouches() < vouches()) {
            return Optional.of("the group has not been told of a vouch");
        }
        return cluster.streams().stream()
                .filter(stream -> !historyOf(stream.name()).isExcused()
                        && !group.historyOf(stream.name()).isExcused())
                .filter(stream -> !stream.needsRecovery() && !cluster.excuses().mayBeUnreadable(stream))
                .flatMap(stream ->
                        group.historyOf(stream.name()).missing(stream.record()).or(() -> debtOf(stream)).stream())
                .findFirst();
    }

    private Optional<String> debtOf(SimStream stream) {
        for (int node : stream.record().quorum().stream().toArray()) {
            Life life = cluster.machineOf(node).life();
            if (life == null || cluster.excuses().isHarmed(node)) {
                continue;
            }
            ReplicaState state = ReplicaState.of(stream.name(), life.storage.loadNow(stream.name()));
            if (state.announced().feed() == setting.id()) {
                announced(stream.name(), state.announced().position(), "node " + node);
            }
            if (state.owesNotice()) {
                return Optional.of("%s: node %d still owes a notice: its log ends at %s, and it has %s"
                        .formatted(stream, node, state.log().last(), state.announced()));
            }
        }
        return Optional.empty();
    }

    private void announced(StreamName stream, long position, String where) {
        if (!isBroken()) {
            historyOf(stream).announced(position, where);
        }
    }

    private boolean isPartition(StreamName stream) {
        return FeedSetting.owns(stream)
                && IntStream.range(0, setting.partitions())
                        .mapToObj(setting::partition)
                        .anyMatch(stream::equals);
    }

    private FeedHistory historyOf(StreamName stream) {
        return first.historyOf(stream);
    }

    private static @Nullable StreamName streamOf(FeedItem item) {
        return item instanceof FeedItem.OfStream about ? StreamName.of(about.stream()) : null;
    }
}
