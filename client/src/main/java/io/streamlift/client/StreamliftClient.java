package io.streamlift.client;

import io.streamlift.client.core.ClientCore;
import io.streamlift.client.core.Consent;
import io.streamlift.client.core.RetentionChange;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.LastEvent;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.Erasure;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.stream.StreamName;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A client of one cluster. It finds each stream's leader, batches what is asked of it, and retries until a deadline.
 * One instance serves a whole application.
 *
 * <pre>{@code
 * try (StreamliftClient client = StreamliftClient.connect("10.0.0.1:7400", "10.0.0.2:7400")) {
 *     AppendResult result = client.append("channel/42", List.of(Events.json("posted", "{}"))).join();
 * }
 * }</pre>
 *
 * <p>An append's future always completes normally, with an {@link AppendResult}. The others fail with a
 * {@link StreamliftException}. Appends that are in flight to one stream together are stored in the order they were
 * made unless one of them has to be retried; to be sure of the order, wait for each or give expected positions.
 */
public final class StreamliftClient implements AutoCloseable {
    /** As an expected position: append wherever the stream ends. */
    public static final long ANY_POSITION = Request.ANY_POSITION;

    /** As an expected position: wherever the stream ends, unless it has no events or all have been deleted. */
    public static final long STREAM_EXISTS = Request.STREAM_EXISTS;

    /** As the start of a backward read or of a subscription: wherever the stream ends. */
    public static final long END = Request.END;

    private static final long VIEW_PAUSE_MILLIS = 100;

    private final List<Lane> lanes;
    private final UnfinishedSearches unfinishedSearches;
    private final ClientOptions options;
    private final long timeoutMillis;
    private final boolean waitsForRoom;
    private final Consent consent;
    private final long user;

    private StreamliftClient(
            List<Lane> lanes,
            UnfinishedSearches unfinishedSearches,
            ClientOptions options,
            boolean waitsForRoom,
            Consent consent,
            long user) {
        this.lanes = lanes;
        this.unfinishedSearches = unfinishedSearches;
        this.options = options;
        this.timeoutMillis = options.deadline().toMillis();
        this.waitsForRoom = waitsForRoom;
        this.consent = consent;
        this.user = user;
    }

    public static StreamliftClient connect(String... seeds) {
        return connect(ClientOptions.of(seeds));
    }

    /** Returns at once. Requests wait, up to their deadline, until a seed has answered. */
    public static StreamliftClient connect(ClientOptions options) {
        return start(options, Map.of());
    }

    static StreamliftClient start(ClientOptions options, Map<String, String> localAddresses) {
        List<Lane> lanes = IntStream.range(0, options.connectionsPerNode())
                .mapToObj(index -> new Lane(options, localAddresses, index))
                .toList();
        lanes.forEach(lane -> lane.loop.start());
        return new StreamliftClient(lanes, new UnfinishedSearches(), options, false, Consent.ALWAYS, 0);
    }

    /** Stores the events, all or none, at the stream's end. The first append creates the stream. */
    public CompletableFuture<AppendResult> append(String stream, List<Event> events) {
        return append(stream, ANY_POSITION, events);
    }

    /** Stores the events only if the first of them gets the expected position; 0 expects an empty stream. */
    public CompletableFuture<AppendResult> append(String stream, long expected, List<Event> events) {
        StreamName name;
        try {
            name = StreamName.of(stream);
        } catch (IllegalArgumentException e) {
            return invalidAppend(String.valueOf(e.getMessage()), false);
        }
        for (Event event : events) {
            if (event.type().codePoints().anyMatch(point -> Character.getType(point) == Character.SURROGATE)) {
                return invalidAppend("an event's type holds half a surrogate pair", false);
            }
        }
        try {
            return append(name, expected, EventBlock.of(events));
        } catch (IllegalArgumentException e) {
            return invalidAppend(String.valueOf(e.getMessage()), true);
        }
    }

    /**
     * The same, for a caller that keeps names and encodes events itself, or passes on a block that it was given. It never erases: an erased
     * event is stored as an empty one, and the record of an erasure as an ordinary event.
     */
    public CompletableFuture<AppendResult> append(StreamName stream, long expected, EventBlock events) {
        return appendAsItIs(
                stream,
                expected,
                events.hasMarks()
                        ? EventBlock.of(events.toEvents(0).stream()
                                .map(StoredEvent::event)
                                .toList())
                        : events);
    }

    CompletableFuture<AppendResult> appendAsItIs(StreamName stream, long expected, EventBlock events) {
        if (expected < ANY_POSITION) {
            return invalidAppend("an expected position cannot be " + expected, false);
        }
        if (events.count() == 0) {
            return invalidAppend("an append needs at least one event", false);
        }
        if (events.sizeBytes() > Limits.MAX_APPEND_BYTES) {
            return invalidAppend(
                    "the append has " + events.sizeBytes() + " bytes; the limit is " + Limits.MAX_APPEND_BYTES, true);
        }
        return laneOf(stream)
                .call(
                        events.sizeBytes(),
                        timeoutMillis,
                        waitsForRoom,
                        consent,
                        user,
                        (core, timeout, to) -> core.append(stream, expected, events, timeout, to),
                        Answers::toAppendResult);
    }

    /**
     * Reads from a position on, or from the first event that is kept, oldest first. It returns fewer than {@code limit}
     * events only if the stream has no more, they come to {@link ClientOptions#maxReadBytes}, or the next went meanwhile.
     */
    public CompletableFuture<List<StoredEvent>> read(String stream, long from, int limit) {
        return read(stream, from, limit, false);
    }

    /** Like {@link #read}, but from a position or {@link #END} towards the start, newest first. */
    public CompletableFuture<List<StoredEvent>> readBackward(String stream, long from, int limit) {
        return read(stream, from, limit, true);
    }

    /**
     * Follows a stream from a position or from its {@link #END}. If there is no such stream, it is created when the
     * client may append to it, and otherwise waited for.
     *
     * @throws StreamliftException if the name or the position is invalid; all else is told to the listener
     */
    public Subscription subscribe(String stream, long from, SubscriptionListener listener) {
        return subscribe(stream, from, true, listener);
    }

    /** The same, but with {@code create} false the subscription waits for the stream whatever the client's rights. */
    public Subscription subscribe(String stream, long from, boolean create, SubscriptionListener listener) {
        return subscribe(stream, from, false, 0, null, create, listener);
    }

    /** The same, for a caller that has had the events before {@code from}. It ends as lost if the stream is now shorter. */
    public Subscription resume(String stream, long from, boolean create, SubscriptionListener listener) {
        return resume(stream, from, 0, create, listener);
    }

    /**
     * The same, with the last {@link SubscriptionListener#onRecoveryEpoch} before that position was stored, or 0. It ends as lost if a later
     * recovery has cut the stream below {@code from}.
     */
    public Subscription resume(
            String stream, long from, int recoveryEpoch, boolean create, SubscriptionListener listener) {
        if (recoveryEpoch < 0 || recoveryEpoch == Request.Subscribe.UNCHECKED) {
            throw new StreamliftException(ErrorCode.INVALID, "no recovery has the epoch " + recoveryEpoch);
        }
        return subscribe(stream, from, true, recoveryEpoch, null, create, listener);
    }

    /** The same, from a stored checkpoint. Unlike a position, that tells whether the stream still has the events that the caller had. */
    public Subscription resume(String stream, Checkpoint from, boolean create, SubscriptionListener listener) {
        return from.isAwaited()
                ? subscribe(stream, from.nextPosition(), create, listener)
                : subscribe(
                        stream, from.nextPosition(), true, from.recoveryEpoch(), from.lastEvent(), create, listener);
    }

    private Subscription subscribe(
            String stream,
            long from,
            boolean resumes,
            int recoveryEpoch,
            @Nullable LastEvent lastEvent,
            boolean create,
            SubscriptionListener listener) {
        StreamName name = nameOf(stream);
        if (from < END) {
            throw new StreamliftException(ErrorCode.INVALID, "a subscription cannot start at " + from);
        }
        Subscription subscription = new Subscription(laneOf(name), listener);
        subscription.start(
                name,
                from,
                resumes,
                recoveryEpoch,
                lastEvent,
                create,
                user,
                options.subscriptionWindowBytes(),
                timeoutMillis);
        return subscription;
    }

    /**
     * Erases the data and metadata of up to 10,000 events, which keep their positions, ids, types and times. It needs the right to erase. If
     * one of the positions is not committed, it fails as invalid and erases nothing. After any other failure it may be repeated.
     *
     * @return the position of the event that it adds to the stream, which tells subscribers. See {@link StoredEvent#erases}
     */
    public CompletableFuture<Long> erase(String stream, Collection<Long> positions) {
        return erase(stream, positions, UUID.randomUUID());
    }

    CompletableFuture<Long> erase(String stream, Collection<Long> positions, UUID id) {
        EventBlock erasure;
        try {
            erasure = EventBlock.erasing(
                    Erasure.of(id, positions.stream().mapToLong(Long::longValue).toArray()));
        } catch (IllegalArgumentException e) {
            return CompletableFuture.failedFuture(
                    new StreamliftException(ErrorCode.INVALID, String.valueOf(e.getMessage())));
        }
        return withName(
                stream,
                name -> call(
                        name,
                        erasure.sizeBytes(),
                        (core, timeout, to) -> core.append(name, ANY_POSITION, erasure, timeout, to),
                        answer ->
                                Answers.expect(Response.Appended.class, answer).firstPosition()));
    }

    /** Deleting the stream or its older events, and limits on their age and number. */
    public Keeper retention(String stream) {
        return new Keeper(this, stream);
    }

    /** The stream's metadata, as the gRPC API gets and sets it. */
    public MetadataAccess metadata(String stream) {
        return new MetadataAccess(this, stream);
    }

    /** Reading and writing encoded events with their own times, as a backup and a restore do. */
    public Transfer transfer(StreamName stream) {
        return new Transfer(this, stream);
    }

    /**
     * Lists up to {@code limit} streams whose names begin with the prefix, in the order of their UTF-8 bytes. It leaves out those that
     * are deleted for good, and those that the client may not read. The pages together hold every other stream that existed when the first was asked for.
     *
     * @param after null for the first page, and then the previous page's {@link StreamPage#after}
     * @param limit at most 1,000
     */
    public CompletableFuture<StreamPage> list(String prefix, @Nullable String after, int limit) {
        Function<@Nullable StreamName, CompletableFuture<StreamPage>> page = last -> admin().send(
                        new AdminRequest.ListByPrefix(prefix, last, limit, false), RegistryReply.Streams.class)
                .thenApply(StreamPage::of);
        return after == null ? page.apply(null) : withName(after, page);
    }

    /** Where each of up to 1,000 streams ends, in the order given. Each is read alone, and fails alone. */
    public CompletableFuture<List<Head>> heads(List<String> streams) {
        return Positions.heads(this, streams);
    }

    /** The same, with each stream's last event. Once those come to {@link ClientOptions#maxReadBytes}, the other streams fail as refused. */
    public CompletableFuture<List<HeadWithEvent>> headsWithLastEvents(List<String> streams) {
        return headsWithLastEvents(streams, event -> true);
    }

    CompletableFuture<List<HeadWithEvent>> headsWithLastEvents(List<String> streams, Predicate<StoredEvent> takesRoom) {
        return Positions.heads(this, streams, new LastEvents(new Steps(this), options.maxReadBytes(), takesRoom));
    }

    /**
     * The position of the first event that is kept and has that time or a later one, or else the stream's end. It takes a read for
     * each doubling of the stream's length. Where times have fallen, it also reads the events that lie within the fall of that time.
     */
    public CompletableFuture<Long> positionAt(String stream, Instant time) {
        return placeAt(stream, time).thenApply(Place::position);
    }

    /** The same, for a subscription. A bare position could be from before a recovery or a restore, and would be told "lost". */
    public CompletableFuture<Place> placeAt(String stream, Instant time) {
        return search(
                stream,
                time,
                false,
                (times, event) -> new Place(
                        event.map(StoredEvent::position).orElse(times.nextPosition()), times.recoveryEpoch()));
    }

    /**
     * The event with which a read from that time begins, if there is one. That is the first with that time or a later one, or going
     * backward the last with that time or an earlier one. Like a read, it fails if there is no such stream.
     */
    public CompletableFuture<Optional<StoredEvent>> eventAt(String stream, Instant time, boolean backward) {
        return search(stream, time, backward, (times, event) -> {
            if (times.nextPosition() == 0) {
                throw new StreamliftException(ErrorCode.NO_SUCH_STREAM, "the stream " + stream + " has no events");
            }
            return event;
        });
    }

    private <T> CompletableFuture<T> search(
            String stream,
            Instant time,
            boolean backward,
            BiFunction<Response.Times, Optional<StoredEvent>, T> answer) {
        Steps steps = new Steps(this);
        long timeMillis = (backward ? time : time.plusNanos(999_999)).toEpochMilli();
        return withName(
                stream,
                name -> transfer(name)
                        .times()
                        .thenCompose(times -> new TimeLookup(
                                        TimeLookup.pagesWithin(steps, name, backward),
                                        unfinishedSearches,
                                        name,
                                        timeMillis,
                                        backward,
                                        times)
                                .search()
                                .thenApply(event -> answer.apply(times, event))));
    }

    /** Asks the registry where the stream lives. */
    public CompletableFuture<StreamInfo> describe(String stream) {
        long dueNanos = System.nanoTime() + options.deadline().toNanos();
        return withName(stream, name -> admin().send(new AdminRequest.Describe(name), RegistryReply.Records.class))
                .thenCompose(reply -> {
                    StreamRecord record = reply.records().stream()
                            .filter(StreamRecord::exists)
                            .findFirst()
                            .orElseThrow(() ->
                                    new StreamliftException(ErrorCode.NO_SUCH_STREAM, "no stream is named " + stream));
                    return withNames(record, dueNanos);
                });
    }

    /** Asks the node of that name what it holds of the stream, whether or not it leads it. */
    public CompletableFuture<Response.Inspected> inspect(String node, String stream) {
        return withName(
                stream,
                name -> viewThat(view -> idOf(node, view).isPresent()).thenCompose(view -> {
                    int id = idOf(node, view)
                            .orElseThrow(() -> new StreamliftException.NotFound("no node is named " + node));
                    return call(
                            (core, timeout, to) -> core.inspect(id, name, timeout, to),
                            answer -> Answers.expect(Response.Inspected.class, answer));
                }));
    }

    /** Reads what the node of that id holds of a stream, for an operator's recovery. See {@link Request.ReadCopy}. */
    public CompletableFuture<Response.CopyPart> readCopy(int node, StreamName stream, long from) {
        return viewThat(view -> view.node(node) != null)
                .thenCompose(view -> call(
                        (core, timeout, to) -> core.readCopy(node, stream, from, timeout, to),
                        answer -> Answers.expect(Response.CopyPart.class, answer)));
    }

    /** Reads what one node holds of another's last events, for an operator's recovery. See {@link Request.ReadHeldEvents}. */
    public CompletableFuture<Response.HeldEvents> readHeldEvents(int witness, int owner) {
        return viewThat(view -> view.node(witness) != null)
                .thenCompose(view -> call(
                        (core, timeout, to) -> core.readHeldEvents(witness, owner, timeout, to),
                        answer -> Answers.expect(Response.HeldEvents.class, answer)));
    }

    /** Asks the node of that id how far it has wiped its files. See {@link Request.AskWiped}. */
    public CompletableFuture<Response.Wiped> askWiped(int node, long maxAgeMillis) {
        return viewThat(view -> view.node(node) != null)
                .thenCompose(view -> call(
                        (core, timeout, to) -> core.askWiped(node, maxAgeMillis, timeout, to),
                        answer -> Answers.expect(Response.Wiped.class, answer)));
    }

    /** Asks the node of that id which cluster version it follows. It hears of a new one with its next heartbeat. */
    public CompletableFuture<Integer> askVersion(int node) {
        return viewThat(view -> view.node(node) != null)
                .thenCompose(view -> call(
                        (core, timeout, to) -> core.askVersion(node, timeout, to),
                        answer -> Answers.expect(Response.Version.class, answer).cluster()));
    }

    /** Gives the node of that id part of a lost stream, for an operator's recovery. See {@link Request.Restore}. */
    public CompletableFuture<Response.Inspected> restore(
            int node,
            StreamName stream,
            int epoch,
            byte[] rank,
            long copyStart,
            long firstPosition,
            EventBlock events,
            byte[] notes) {
        return viewThat(view -> view.node(node) != null)
                .thenCompose(view -> call(
                        (core, timeout, to) -> core.restore(
                                node, stream, epoch, rank, copyStart, firstPosition, events, notes, timeout, to),
                        answer -> Answers.expect(Response.Inspected.class, answer)));
    }

    <T extends Response> CompletableFuture<T> askNode(int node, LongFunction<Request> question, Class<T> kind) {
        return viewThat(view -> view.node(node) != null)
                .thenCompose(view -> call(
                        (core, timeout, to) -> core.askNode(node, question, timeout, to),
                        answer -> Answers.expect(kind, answer)));
    }

    /** Fetches the nodes and the slot table, as some node has them now. Needs no registry. */
    public CompletableFuture<ClusterView> view() {
        return call(
                ClientCore::fetchView,
                answer -> Answers.expect(Response.View.class, answer).view());
    }

    /**
     * Runs the work on an I/O thread, so it must not block. The requests that it makes leave together, in one frame for
     * each node, and that thread is woken once for all of them. Nothing about them is atomic. It is for a caller with
     * hundreds at hand, who must itself bound how many batches it has waiting.
     *
     * @return completes when the work has run, which is before its requests are answered
     */
    public CompletableFuture<Void> batch(Runnable work) {
        return CompletableFuture.runAsync(work, lanes.get(0).loop::executeBatch);
    }

    /** Waves, and whatever else an operator asks of the registry. */
    public Admin admin() {
        return new Admin(this);
    }

    /** The same operations, waiting for their results. */
    public BlockingClient blocking() {
        return new BlockingClient(waitingForRoom());
    }

    /** This client, with the same connections, under another deadline. */
    public StreamliftClient withDeadline(Duration deadline) {
        return new StreamliftClient(
                lanes, unfinishedSearches, options.withDeadline(deadline), waitsForRoom, consent, user);
    }

    /** This client, with the same connections, under another {@link ClientOptions#maxReadBytes}. */
    public StreamliftClient withMaxReadBytes(int bytes) {
        return new StreamliftClient(
                lanes, unfinishedSearches, options.withMaxReadBytes(bytes), waitsForRoom, consent, user);
    }

    /**
     * This client, with the same connections, but holding the calling thread back at
     * {@link ClientOptions#maxBytesInFlight} instead of refusing at once, and waiting its turn at an overloaded node. Suits a bulk load.
     *
     * <p>It is off by default, because a thread that serves users is better refused than held. Without it a preload was
     * refused as overload; the gain was not measured. See journal/overload.md.
     */
    public StreamliftClient waitingForRoom() {
        return new StreamliftClient(lanes, unfinishedSearches, options, true, consent, user);
    }

    StreamliftClient withConsent(Consent given) {
        return new StreamliftClient(lanes, unfinishedSearches, options, waitsForRoom, given, user);
    }

    StreamliftClient onBehalfOf(Object caller) {
        return new StreamliftClient(lanes, unfinishedSearches, options, waitsForRoom, consent, caller.hashCode());
    }

    /** Cuts every connection and makes none for so long, as an outage would. Requests and subscriptions carry on. */
    public void disconnect(Duration holdOff) {
        lanes.forEach(lane -> lane.loop.execute(core -> core.disconnect(holdOff.toMillis())));
    }

    /** How many redirects, refusals, broken connections and so on there have been, by name. */
    public CompletableFuture<Map<String, Long>> counters() {
        CompletableFuture<Map<String, Long>> total = CompletableFuture.completedFuture(new TreeMap<>());
        for (Lane lane : lanes) {
            total = total.thenCombine(onLoop(lane, ClientCore::counters), (sum, part) -> {
                part.forEach((name, count) -> sum.merge(name, count, Long::sum));
                return sum;
            });
        }
        return total;
    }

    /** Ends every request, as refused or unknown, and every subscription, of this client and all forms of it. */
    @Override
    public void close() {
        lanes.forEach(lane -> lane.loop.stop());
    }

    <T> CompletableFuture<T> call(Lane.Operation operation, Function<Response, T> meaning) {
        return lanes.get(0).call(0, timeoutMillis, waitsForRoom, consent, user, operation, meaning);
    }

    void onCore(Consumer<ClientCore> task) {
        lanes.get(0).loop.execute(task);
    }

    Duration deadline() {
        return options.deadline();
    }

    <T> CompletableFuture<T> call(
            StreamName stream, int payloadBytes, Lane.Operation operation, Function<Response, T> meaning) {
        return laneOf(stream).call(payloadBytes, timeoutMillis, waitsForRoom, consent, user, operation, meaning);
    }

    <T> CompletableFuture<T> retain(
            String stream, long expected, RetentionChange change, Function<Response, T> result) {
        return withName(
                stream,
                name -> laneOf(name)
                        .call(
                                0,
                                timeoutMillis,
                                waitsForRoom,
                                consent,
                                user,
                                (core, timeout, to) -> core.retain(name, expected, change, timeout, to),
                                result));
    }

    private CompletableFuture<List<StoredEvent>> read(String stream, long from, int limit, boolean backward) {
        return read(stream, from, limit, backward, answer -> Answers.toEvents(answer, backward));
    }

    CompletableFuture<ReadPage> readPage(String stream, long from, int limit, boolean backward) {
        return read(
                stream, from, limit, backward, answer -> ReadPage.of(answer, limit, backward, options.maxReadBytes()));
    }

    private <T> CompletableFuture<T> read(
            String stream, long from, int limit, boolean backward, Function<Response, T> meaning) {
        if (limit < 1 || from < (backward ? END : 0)) {
            return CompletableFuture.failedFuture(
                    new StreamliftException(ErrorCode.INVALID, "cannot read " + limit + " events from " + from));
        }
        int maxBytes = options.maxReadBytes();
        return withName(
                stream,
                name -> laneOf(name)
                        .call(
                                0,
                                timeoutMillis,
                                waitsForRoom,
                                consent,
                                user,
                                (core, timeout, to) -> core.read(name, from, limit, backward, maxBytes, timeout, to),
                                meaning));
    }

    /** A record can list a node that has joined so lately that the others have yet to hear of it. */
    private CompletableFuture<StreamInfo> withNames(StreamRecord record, long dueNanos) {
        Predicate<ClusterView> namesAll = view -> record.nodes().all(node -> view.node(node) != null);
        return viewThat(namesAll).thenCompose(view -> {
            if (namesAll.test(view)) {
                return CompletableFuture.completedFuture(StreamInfo.of(record, view));
            }
            Duration left = Duration.ofNanos(dueNanos - System.nanoTime()).minusMillis(VIEW_PAUSE_MILLIS);
            if (left.toMillis() <= 0) {
                throw new StreamliftException(
                        ErrorCode.REFUSED, "the stream has a node that the others have yet to hear of");
            }
            return CompletableFuture.runAsync(
                            () -> {}, CompletableFuture.delayedExecutor(VIEW_PAUSE_MILLIS, TimeUnit.MILLISECONDS))
                    .thenCompose(paused -> withDeadline(left).withNames(record, dueNanos));
        });
    }

    /** The view at hand if it is good enough, or else a fresh one, whatever that is like. */
    private CompletableFuture<ClusterView> viewThat(Predicate<ClusterView> suffices) {
        return onLoop(lanes.get(0), core -> Optional.ofNullable(core.knownView()))
                .thenCompose(known -> known.filter(suffices)
                        .map(CompletableFuture::completedFuture)
                        .orElseGet(this::view));
    }

    /** By slot, as a node picks its shard, so that a batch tends to stay whole when it arrives. */
    private Lane laneOf(StreamName stream) {
        return lanes.get(stream.slot() % lanes.size());
    }

    private static <T> CompletableFuture<T> onLoop(Lane lane, Function<ClientCore, T> question) {
        CompletableFuture<T> result = new CompletableFuture<>();
        lane.loop.execute(core -> result.complete(question.apply(core)));
        return result;
    }

    private static Optional<Integer> idOf(String name, ClusterView view) {
        return view.nodes().stream()
                .filter(node -> node.name().equals(name) && node.state() != NodeInfo.State.RETIRED)
                .map(NodeInfo::id)
                .findFirst();
    }

    static <T> CompletableFuture<T> withName(String stream, Function<StreamName, CompletableFuture<T>> action) {
        try {
            return action.apply(nameOf(stream));
        } catch (StreamliftException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private static StreamName nameOf(String stream) {
        try {
            return StreamName.of(stream);
        } catch (IllegalArgumentException e) {
            throw new StreamliftException(ErrorCode.INVALID, String.valueOf(e.getMessage()));
        }
    }

    private static CompletableFuture<AppendResult> invalidAppend(String reason, boolean tooLarge) {
        return CompletableFuture.completedFuture(new AppendResult.Invalid(reason, tooLarge));
    }
}
