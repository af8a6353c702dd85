package io.streamlift.node.shard;

import io.streamlift.node.call.Call;
import io.streamlift.node.call.Subscription;
import io.streamlift.node.outbox.RegistryClient;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.replica.ShardContext;
import io.streamlift.node.stats.Stat;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Requests that wait for the registry, because this node has no record of their stream or doubts the one it has. There
 * is one question for each stream at a time, and no request waits for longer than {@link RegistryClient#patienceMillis}.
 */
final class PendingLookups {
    private enum Question {
        LOOK_UP,
        /** The answer cannot be stale. Nothing less may tell a client that its stream is lost. */
        LOOK_UP_FRESH,
        CREATE
    }

    private final class Inquiry {
        final StreamName stream;
        final Question question;

        /** The calls that preceded the question. The answer can speak only for these. */
        final List<Call> covered;

        final List<Call> later = new ArrayList<>(0);
        long waitingSinceMillis;

        Inquiry(StreamName stream, Question question, List<Call> covered, long nowMillis) {
            this.stream = stream;
            this.question = question;

            this.covered = new ArrayList<>(covered);
            this.waitingSinceMillis = nowMillis;
        }

        /** For calls that have also waited for the disk, or whose answer does because the replica has been evicted. */
        void timeOutCalls(long nowMillis) {
            int before = covered.size() + later.size();
            covered.removeIf(call -> call.timeOutIfOverdue(nowMillis, StreamRecord.NONE));
            later.removeIf(call -> call.timeOutIfOverdue(nowMillis, StreamRecord.NONE));
            waitingCalls -= before - covered.size() - later.size();
        }

        void endCalls(Consumer<Call> end) {
            waitingCalls -= covered.size() + later.size();
            covered.forEach(end);
            later.forEach(end);
            covered.clear();
            later.clear();
        }
    }

    private final ShardContext shard;
    private final BiConsumer<Call, Replica> route;
    private final WaitingTails waitingTails;

    /** The longest waiting first. */
    private final LinkedHashMap<StreamName, Inquiry> open = new LinkedHashMap<>();

    private int waitingCalls;

    /** {@code route} takes a call on once its stream is known, as well as it is going to be. */
    PendingLookups(ShardContext shard, BiConsumer<Call, Replica> route, WaitingTails waitingTails) {
        this.shard = shard;
        this.route = route;
        this.waitingTails = waitingTails;
    }

    void add(Call call, Replica replica) {
        Inquiry inquiry = open.get(replica.stream());
        if (inquiry != null || !shard.registryClient.isOverloaded()) {
            call.defer(false);
        }
        if (inquiry == null) {
            ask(replica, List.of(call));
        } else {
            inquiry.later.add(call);
            waitingCalls++;
        }
    }

    /** Routes the stream's waiting calls that a peer's message has settled, so that a later call does not overtake them. */
    void release(Replica replica, Predicate<Call> settled) {
        Inquiry inquiry = open.isEmpty() ? null : open.get(replica.stream());
        if (inquiry != null) {
            List<Call> ready = Stream.concat(inquiry.covered.stream(), inquiry.later.stream())
                    .filter(settled)
                    .toList();
            inquiry.covered.removeIf(settled);
            inquiry.later.removeIf(settled);
            waitingCalls -= ready.size();
            ready.forEach(call -> route.accept(call, replica));
        }
    }

    boolean hasCallsFor(StreamName stream) {
        return !open.isEmpty() && open.containsKey(stream);
    }

    /** These are in nobody's way. When another node dies, each of its streams may bring one. */
    int waitingCalls() {
        return waitingCalls;
    }

    void tick() {
        long now = shard.nowMillis();
        long patienceMillis = shard.registryClient.patienceMillis();
        List<Inquiry> overdue = open.values().stream()
                .takeWhile(inquiry -> now - inquiry.waitingSinceMillis > patienceMillis)
                .toList();
        for (Inquiry inquiry : overdue) {
            if (inquiry.question != Question.CREATE || !isHome(inquiry.stream) || shard.registryClient.isSilent()) {
                shard.cache.with(inquiry.stream, replica -> resolve(inquiry, replica, null));
            } else if (now - inquiry.waitingSinceMillis > RegistryClient.PATIENCE_MILLIS) {
                // The stream may only be new to this node. Naming itself has the client ask others without insisting.
                inquiry.endCalls(call -> call.redirect(StreamRecord.NONE, shard.self()));
                inquiry.waitingSinceMillis = now;
                open.putLast(inquiry.stream, inquiry);
            }
        }
        open.values().forEach(inquiry -> inquiry.timeOutCalls(now));
    }

    private void ask(Replica replica, List<Call> calls) {
        if (shard.registryClient.isOverloaded()) {
            shard.stats.add(Stat.REQUESTS_OVERLOADED, calls.size());
            calls.forEach(call -> call.fail(ErrorCode.REFUSED, "too many requests are waiting for the registry"));
            return;
        }
        StreamName stream = replica.stream();
        Question question = !replica.record().exists() && calls.stream().anyMatch(this::mayCreate)
                ? Question.CREATE
                : needsRecovery(replica) || replica.record().recovery().awaitsReset()
                        ? Question.LOOK_UP_FRESH
                        : Question.LOOK_UP;
        Inquiry inquiry = new Inquiry(stream, question, calls, shard.nowMillis());
        open.put(stream, inquiry);
        waitingCalls += calls.size();
        RegistryClient.Outcome outcome = record -> shard.cache.with(stream, loaded -> resolve(inquiry, loaded, record));
        switch (question) {
            case LOOK_UP -> shard.registryClient.lookUp(stream, outcome);
            case LOOK_UP_FRESH ->
                shard.registryClient.lookUpFresh(stream, shard.registryClient.unlessDisplaced(outcome));
            case CREATE -> {
                shard.stats.count(Stat.STREAM_CREATIONS);
                shard.registryClient.change(creationFor(stream, calls), outcome);
            }
        }
    }

    private RecordChange creationFor(StreamName stream, List<Call> calls) {
        return shard.membership.hasFifthVersion()
                        && calls.stream().filter(this::mayCreate).allMatch(Subscription.class::isInstance)
                ? new RecordChange.CreateForSubscriber(stream)
                : new RecordChange.Create(stream);
    }

    private void resolve(Inquiry inquiry, Replica replica, @Nullable StreamRecord answer) {
        if (answer != null) {
            shard.replicas.learn(replica, answer);
        }
        if (!open.remove(inquiry.stream, inquiry)) {
            return;
        }

        if (replica.record().exists() && !needsRecovery(replica)) {
            inquiry.endCalls(call -> {
                if (answer == null
                        && call instanceof Subscription tail
                        && tail.needsReset(replica.record().recovery())) {
                    // "Lost" is final, and the reset may have been confirmed.
                    sendElsewhere(call);
                } else {
                    route.accept(call, replica);
                }
            });
            return;
        }
        if (answer == null) {
            inquiry.endCalls(PendingLookups::sendElsewhere);
            return;
        }
        waitingCalls -= inquiry.covered.size() + inquiry.later.size();
        List<Call> left = new ArrayList<>();
        if (!replica.record().exists()) {
            inquiry.covered.forEach(call -> answerAbsent(call, inquiry.question));
        } else if (inquiry.question == Question.LOOK_UP_FRESH && answer.equals(replica.record())) {
            inquiry.covered.forEach(call -> answerStopped(call, answer));
        } else {
            left.addAll(inquiry.covered);
        }
        left.addAll(inquiry.later);
        // A second question gets a full measure of patience too, so those who have waited long are answered now (P4).
        Predicate<Call> tooOld = call -> call.ageMillis(shard.nowMillis()) > RegistryClient.PATIENCE_MILLIS / 2;
        left.stream().filter(tooOld).forEach(PendingLookups::sendElsewhere);
        left.removeIf(tooOld);
        if (!left.isEmpty()) {
            ask(replica, left);
        }
    }

    private void answerAbsent(Call call, Question question) {
        Request.Routed request = call.request();
        if (createsStream(request) && (request.insist() || isHome(request.stream())) && question == Question.CREATE) {
            call.fail(
                    ErrorCode.REFUSED,
                    "the stream cannot be created: this cluster is a mirror's standby, or has fewer nodes than the default factor"
                            + (call instanceof Subscription
                                    ? ", or a restore under the stream's prefix has not ended"
                                    : ""));
        } else if (call instanceof Subscription tail
                && !createsStream(request)
                && (request.insist() || isHome(request.stream()))) {
            waitingTails.add(tail);
        } else if (createsStream(request) || call instanceof Subscription) {
            call.redirect(StreamRecord.NONE, shard.homeOf(request.stream()));
        } else if (request instanceof Request.Append append && !append.isErasure()) {
            call.answer(new Response.WrongPosition(call.id(), 0));
        } else {
            call.fail(ErrorCode.NO_SUCH_STREAM, "there is no stream " + request.stream());
        }
    }

    private void answerStopped(Call call, StreamRecord record) {
        StreamName stream = call.request().stream();
        String help = "; see `streamlift stream recover --help`";
        if (record.retention().deleted()) {
            call.failAsDeleted();
        } else if (shard.membership.view().isLost(record)) {
            call.fail(ErrorCode.LOST, "most of the nodes that held " + stream + " are retired" + help);
        } else {
            call.fail(
                    ErrorCode.REFUSED,
                    stream
                            + " waits for an operator, since a retired node's disk may have events that its other nodes lack"
                            + help);
        }
    }

    /** Not a refusal, which a client would wait out here: another node may know the stream without the registry. */
    private static void sendElsewhere(Call call) {
        call.redirect(StreamRecord.NONE, NodeList.NOBODY);
    }

    /** In an outage clients insist at every node, and whichever the registry heard first would keep the stream. */
    private boolean mayCreate(Call call) {
        Request.Routed request = call.request();
        boolean mayBeNew = request.epoch() == 0;
        return createsStream(request)
                && (isHome(request.stream()) || (request.insist() && mayBeNew && !shard.registryClient.isSilent()));
    }

    private static boolean createsStream(Request.Routed request) {
        return (request instanceof Request.Subscribe subscribe && subscribe.create())
                || (request instanceof Request.Retain retain && !retain.onlyAsks())
                || (request instanceof Request.Append append && append.expected() <= 0 && !append.isErasure());
    }

    private boolean needsRecovery(Replica replica) {
        return shard.membership.view().needsRecovery(replica.record());
    }

    private boolean isHome(StreamName stream) {
        return shard.homeOf(stream) == shard.self();
    }
}
