package io.streamlift.client.core;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.LastEvent;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.ImportedBirths;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A whole client but for its sockets. Each operation takes a timeout, and a callback that is given the final answer:
 * never a {@code Redirect}, and a {@code Failure} only when retrying is pointless or time has run out. The id in
 * these answers means nothing. Callbacks may start further operations, and must not throw.
 *
 * <p>Nothing is sent until {@link #poll}, so all that was asked since the last one leaves as one batch for each node.
 */
public final class ClientCore {
    /** The longest timeout. Nodes remember ids for this much longer than P6's two minutes. */
    public static final long MAX_TIMEOUT_MILLIS = Limits.MAX_DEADLINE_MILLIS;

    private final Transport transport;
    private final Dispatcher dispatcher;
    private boolean patient;
    private long user = Call.NO_USER;
    private Consent consent = Consent.ALWAYS;

    /**
     * Starts to look for the cluster at the first {@link #poll}.
     *
     * @param seeds {@code host:port} of some of its nodes
     * @param maxRoutes how many streams that are not led by their slot's home to remember
     * @param randomSeed decides the jitter of retries, and nothing else that shows
     */
    public ClientCore(Transport transport, List<String> seeds, int maxRoutes, long randomSeed) {
        this.transport = transport;
        this.dispatcher = new Dispatcher(transport, seeds, maxRoutes, new SplittableRandom(randomSeed));
    }

    /**
     * Answers {@code Appended}, {@code WrongPosition} or {@code Failure}. Every answer but {@code Appended} and
     * {@link ErrorCode#UNKNOWN} means that this call did not store the events and never will.
     */
    public void append(StreamName stream, long expected, EventBlock events, long timeoutMillis, Consumer<Response> to) {
        append(stream, expected, events, 0, ImportedBirths.NONE, timeoutMillis, to);
    }

    /** The same. See {@link Request.Append} for {@code importMillis} and {@code births}. */
    public void append(
            StreamName stream,
            long expected,
            EventBlock events,
            long importMillis,
            ImportedBirths births,
            long timeoutMillis,
            Consumer<Response> to) {
        append(stream, expected, events, importMillis, births, 0, timeoutMillis, to);
    }

    /** The same, for an import that fails as invalid unless the stream's record has that epoch. */
    public void append(
            StreamName stream,
            long expected,
            EventBlock events,
            long importMillis,
            ImportedBirths births,
            int onlyInEpoch,
            long timeoutMillis,
            Consumer<Response> to) {
        long now = transport.nowMillis();
        Call call = new AppendCall(
                stream, expected, events, importMillis, births, onlyInEpoch, deadline(now, timeoutMillis), to);
        call.patient = patient;
        call.user = user;
        call.consent = consent;
        dispatcher.dispatch(call, now);
    }

    /**
     * Answers {@code Failure}, or one {@code Page} in rising order that is short of the limit only if the stream has
     * no more in that direction, or if it holds {@code maxBytes} already, or if the next events went while it was
     * being read.
     */
    public void read(
            StreamName stream,
            long from,
            int limit,
            boolean backward,
            int maxBytes,
            long timeoutMillis,
            Consumer<Response> to) {
        readUnlessDown(stream, from, limit, backward, maxBytes, timeoutMillis, to, null);
    }

    /**
     * As {@link #read}, but once a node has named the stream's quorum and the client reaches no majority of that, it gives the quorum to
     * {@code ifDown} in place of an answer.
     */
    public void readUnlessDown(
            StreamName stream,
            long from,
            int limit,
            boolean backward,
            int maxBytes,
            long timeoutMillis,
            Consumer<Response> to,
            @Nullable Consumer<NodeList> ifDown) {
        StreamCall call = new ReadCall(stream, from, limit, backward, maxBytes, deadline(timeoutMillis), to);
        call.ifDown = ifDown;
        call.patient = patient;
        call.user = user;
        call.consent = consent.forQuestions();
        dispatcher.dispatch(call);
    }

    /** As far as it knows. It goes on looking for those nodes that are down. */
    public boolean reachesMajorityOf(NodeList quorum) {
        return dispatcher.reachesMajorityOf(quorum);
    }

    /** Answers {@code Retained} once the change is in force, {@code WrongPosition}, or {@code Failure}. */
    public void retain(
            StreamName stream, long expected, RetentionChange change, long timeoutMillis, Consumer<Response> to) {
        Call call = new RetainCall(stream, expected, change, deadline(timeoutMillis), to);
        call.consent = change.onlyAsks() ? consent.forQuestions() : consent;
        dispatcher.dispatch(call);
    }

    /** Answers {@code Times} or {@code Failure}. */
    public void times(StreamName stream, long timeoutMillis, Consumer<Response> to) {
        dispatcher.dispatch(new TimesCall(stream, deadline(timeoutMillis), to));
    }

    /** Answers as {@link Request.Retain.Intent#ASKS_FOR_GONE_IDS} says, or {@code Failure}. */
    public void goneIds(StreamName stream, long from, long timeoutMillis, Consumer<Response> to) {
        dispatcher.dispatch(new GoneIdsCall(stream, from, deadline(timeoutMillis), to));
    }

    /** Answers {@code Surveyed} or {@code Failure}. */
    public void survey(StreamName stream, int leastEpoch, long timeoutMillis, Consumer<Response> to) {
        dispatcher.dispatch(new SurveyCall(stream, leastEpoch, deadline(timeoutMillis), to));
    }

    /**
     * Answers {@code Subscribed} once, then deliveries with no gap or overlap, and {@code Failure} if the tail ends.
     * Where events have gone before they could be delivered, another {@code Subscribed} says where it goes on.
     * Deliveries stop while a window of them, at most {@code windowBytes}, has not been passed to {@link Tail#consumed}.
     *
     * @param create see {@link Request.Subscribe}
     * @param timeoutMillis how long the tail may be without a node that serves it, each time
     */
    public Tail subscribe(
            StreamName stream, long from, boolean create, int windowBytes, long timeoutMillis, Consumer<Response> to) {
        return subscribe(stream, from, false, 0, null, create, 0, windowBytes, timeoutMillis, to);
    }

    /** The same. If it {@code resumes} an earlier tail, the stream has reached that position, and a shorter one has lost events.
     * {@code recoveryEpoch} is what {@link Tail#recoveryEpoch} was at that position, or 0 if that is not known. {@code lastEvent} is the one before it. */
    public Tail subscribe(
            StreamName stream,
            long from,
            boolean resumes,
            int recoveryEpoch,
            @Nullable LastEvent lastEvent,
            boolean create,
            long user,
            int windowBytes,
            long timeoutMillis,
            Consumer<Response> to) {
        Tail tail = new Tail(
                stream,
                from,
                resumes,
                recoveryEpoch,
                lastEvent,
                create,
                user,
                windowBytes,
                deadline(timeoutMillis),
                timeoutMillis,
                to);
        dispatcher.dispatch(tail);
        return tail;
    }

    /** Answers that node's {@code Inspected}, or {@code Failure}. */
    public void inspect(int node, StreamName stream, long timeoutMillis, Consumer<Response> to) {
        dispatcher.dispatch(new NodeCall(node, id -> new Request.Inspect(id, stream), deadline(timeoutMillis), to));
    }

    /** Answers that node's {@code CopyPart}, or {@code Failure}. */
    public void readCopy(int node, StreamName stream, long from, long timeoutMillis, Consumer<Response> to) {
        dispatcher.dispatch(
                new NodeCall(node, id -> new Request.ReadCopy(id, stream, from, true), deadline(timeoutMillis), to));
    }

    /** Answers that node's {@code Wiped}, or {@code Failure}. */
    public void askWiped(int node, long maxAgeMillis, long timeoutMillis, Consumer<Response> to) {
        dispatcher.dispatch(
                new NodeCall(node, id -> new Request.AskWiped(id, maxAgeMillis), deadline(timeoutMillis), to));
    }

    /** Answers that node's {@code Version}, or {@code Failure}. */
    public void askVersion(int node, long timeoutMillis, Consumer<Response> to) {
        dispatcher.dispatch(new NodeCall(node, Request.AskVersion::new, deadline(timeoutMillis), to));
    }

    /** Answers that witness's {@code HeldEvents}, or {@code Failure}. */
    public void readHeldEvents(int witness, int owner, long timeoutMillis, Consumer<Response> to) {
        dispatcher.dispatch(
                new NodeCall(witness, id -> new Request.ReadHeldEvents(id, owner), deadline(timeoutMillis), to));
    }

    /** Answers that node's {@code Inspected}, or {@code Failure}. See {@link Request.Restore}. */
    public void restore(
            int node,
            StreamName stream,
            int epoch,
            byte[] rank,
            long copyStart,
            long firstPosition,
            EventBlock events,
            byte[] notes,
            long timeoutMillis,
            Consumer<Response> to) {
        dispatcher.dispatch(new NodeCall(
                node,
                id -> new Request.Restore(id, stream, epoch, rank, copyStart, firstPosition, events, notes),
                deadline(timeoutMillis),
                to));
    }

    /** Answers as that node answers the request, which is made from its id, or {@code Failure}. */
    public void askNode(int node, LongFunction<Request> question, long timeoutMillis, Consumer<Response> to) {
        dispatcher.dispatch(new NodeCall(node, question, deadline(timeoutMillis), to));
    }

    /** Answers some node's {@code View}, or {@code Failure}. */
    public void fetchView(long timeoutMillis, Consumer<Response> to) {
        dispatcher.dispatch(
                new NodeCall(NodeList.NOBODY, id -> new Request.FetchView(id), deadline(timeoutMillis), to));
    }

    /**
     * Answers {@code Administered} with any reply but {@code Unavailable}, or {@code Failure}. The request is repeated
     * when its answer is lost, but a change is applied only once, and never after a later one.
     */
    public void administer(AdminRequest request, long timeoutMillis, Consumer<Response> to) {
        Call call = new AdminCall(request, deadline(timeoutMillis), to);
        call.consent = consent;
        dispatcher.dispatch(call);
    }

    /** Whether the appends and reads that are started from now on wait their turn under overload, instead of being refused. */
    public void setPatient(boolean patient) {
        this.patient = patient;
    }

    /** For whom the appends and reads that are started from now on are made, or 0. One user's crowd of calls holds up no other's. */
    public void setUser(long user) {
        this.user = user;
    }

    /** What the appends, changes of retention and admin requests that are started from now on ask before each attempt. */
    public void setConsent(Consent consent) {
        this.consent = consent;
    }

    /** Whether every address that the client was given last answered as a node of another cluster. */
    public boolean isClusterReplaced() {
        return dispatcher.isClusterReplaced();
    }

    /** The newest view that has come by, or null if none has yet. */
    public @Nullable ClusterView knownView() {
        return dispatcher.view();
    }

    /** Sends what is waiting and does what is due. Returns the time by which it must be called again. */
    public long poll() {
        return dispatcher.poll();
    }

    /** Cuts every connection, and makes none for so long. Calls and tails wait, and then carry on. */
    public void disconnect(long holdOffMillis) {
        dispatcher.disconnect(holdOffMillis);
    }

    /** Cuts every connection, and fails every call and tail, present and future. */
    public void close() {
        dispatcher.close();
    }

    /** How often each rare thing has happened, by name. */
    public Map<String, Long> counters() {
        return dispatcher.counters().snapshot();
    }

    private long deadline(long timeoutMillis) {
        return deadline(transport.nowMillis(), timeoutMillis);
    }

    private static long deadline(long nowMillis, long timeoutMillis) {
        return nowMillis + Math.min(timeoutMillis, MAX_TIMEOUT_MILLIS);
    }
}
