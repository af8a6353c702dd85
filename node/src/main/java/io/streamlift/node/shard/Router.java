package io.streamlift.node.shard;

import io.streamlift.node.batch.Registrar;
import io.streamlift.node.call.Call;
import io.streamlift.node.call.Caller;
import io.streamlift.node.call.Intake;
import io.streamlift.node.leader.Leader;
import io.streamlift.node.leader.Leaders;
import io.streamlift.node.leader.Pages;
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
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Takes a client's request to the stream's leader if that is here, or can be, and otherwise says where to go. */
final class Router {
    private static final int MAX_LOADS_PENDING = 20_000;

    /** How long a request waits for the registry before the node makes do with what it knows. */
    private static final long REGISTRY_PATIENCE_MILLIS = 1_000;

    /** Calls for one stream that wait for the registry. The answer can speak only for those that preceded the question. */
    private static final class Inquiry {
        final List<Call> covered;
        final List<Call> later = new ArrayList<>(0);
        final long askedMillis;

        /** Whether the answer cannot be stale. Nothing less may tell a client that its stream is lost. */
        final boolean fresh;

        Inquiry(List<Call> covered, long askedMillis, boolean fresh) {
            this.fresh = fresh;
            this.covered = covered;
            this.askedMillis = askedMillis;
        }
    }

    /** The same, once it has failed to answer. A client may have several nodes to try before it finds a member. */
    private static final long SILENT_PATIENCE_MILLIS = 50;

    private final ShardContext shard;
    private final Leaders leaders;
    private final Intake intake;
    private final LinkedHashMap<StreamName, Inquiry> inquiries = new LinkedHashMap<>();
    private boolean registryIsSilent;

    Router(ShardContext shard, Leaders leaders, Intake intake) {
        this.shard = shard;
        this.leaders = leaders;
        this.intake = intake;
    }

    void accept(Caller caller, Request.Routed request) {
        Call call = intake.accept(caller, request);
        if (Validation.rejects(call)) {
            return;
        }
        Replica replica = shard.cache.get(request.stream());
        if (isOverloaded(request) || (replica == null && shard.cache.loadsPending() > MAX_LOADS_PENDING)) {
            refuse(call);
        } else if (replica == null) {
            shard.cache.with(request.stream(), loaded -> consider(call, loaded));
        } else {
            consider(call, replica);
        }
    }

    private boolean isOverloaded(Request.Routed request) {
        return intake.isFull()
                || (request instanceof Request.Append && shard.isBehind())
                || (request instanceof Request.Subscribe && intake.hasTooManySubscriptions());
    }

    private void consider(Call call, Replica replica) {
        StreamRecord record = replica.record();
        Request.Routed request = call.request();
        boolean doubtful = !record.exists()
                || request.epoch() > record.epoch()
                || (request.insist() && !record.quorum().contains(shard.self()))
                || isLost(replica);
        if (!doubtful) {
            route(call, replica);
            return;
        }
        Inquiry inquiry = inquiries.get(replica.stream());
        if (inquiry == null) {
            inquire(replica, List.of(call));
        } else {
            inquiry.later.add(call);
        }
    }

    private void inquire(Replica replica, List<Call> calls) {
        if (shard.registrar.isOverloaded()) {
            calls.forEach(this::refuse);
            return;
        }
        StreamName stream = replica.stream();
        Inquiry inquiry = new Inquiry(calls, shard.nowMillis(), isLost(replica));
        inquiries.put(stream, inquiry);
        Registrar.Outcome outcome = record -> shard.cache.with(stream, loaded -> resolve(inquiry, loaded, record));
        if (!replica.record().exists() && calls.stream().anyMatch(this::mayCreate)) {
            shard.stats.count(Stat.STREAM_CREATIONS);
            shard.registrar.change(new RecordChange.Create(stream), outcome);
        } else if (inquiry.fresh) {
            shard.registrar.lookUpFresh(stream, outcome);
        } else {
            shard.registrar.lookUp(stream, outcome);
        }
    }

    private void resolve(Inquiry inquiry, Replica replica, @Nullable StreamRecord answer) {
        registryIsSilent = answer == null;
        if (answer != null) {
            shard.replicas.learn(replica, answer);
        }
        if (!inquiries.remove(replica.stream(), inquiry)) {
            return;
        }
        boolean known = replica.record().exists() && !isLost(replica);
        if (known || answer == null) {
            Consumer<Call> action = known ? call -> route(call, replica) : Router::sendElsewhere;
            inquiry.covered.forEach(action);
            inquiry.later.forEach(action);
            return;
        }
        List<Call> left = new ArrayList<>();
        if (!replica.record().exists()) {
            inquiry.covered.forEach(this::answerAbsent);
        } else if (inquiry.fresh && answer.equals(replica.record())) {
            inquiry.covered.forEach(Router::answerLost);
        } else {
            left.addAll(inquiry.covered);
        }
        left.addAll(inquiry.later);
        // A second question gets a full measure of patience too, so those who have waited long are answered now (P4).
        Predicate<Call> tooOld = call -> call.ageMillis(shard.nowMillis()) > REGISTRY_PATIENCE_MILLIS / 2;
        left.stream().filter(tooOld).forEach(Router::sendElsewhere);
        left.removeIf(tooOld);
        if (!left.isEmpty()) {
            inquire(replica, left);
        }
    }

    void tick() {
        long askedBefore = shard.nowMillis() - (registryIsSilent ? SILENT_PATIENCE_MILLIS : REGISTRY_PATIENCE_MILLIS);
        List<Map.Entry<StreamName, Inquiry>> overdue = inquiries.entrySet().stream()
                .takeWhile(entry -> entry.getValue().askedMillis < askedBefore)
                .map(Map.Entry::copyOf)
                .toList();
        for (Map.Entry<StreamName, Inquiry> entry : overdue) {
            shard.cache.with(entry.getKey(), replica -> resolve(entry.getValue(), replica, null));
        }
    }

    private void route(Call call, Replica replica) {
        StreamRecord record = replica.record();
        if (!record.quorum().contains(shard.self())) {
            call.redirect(record, record.quorum().get(0));
            return;
        }
        if (call.request() instanceof Request.Read read
                && Pages.isSettled(replica, read)
                && shard.membership.needs(replica.state()).isEmpty()) {
            shard.stats.count(Stat.READS_WITHOUT_ROUND);
            Pages.serve(shard, replica, call, read);
            return;
        }
        Leader leader = leaders.current(replica);
        if (leader != null) {
            leader.serve(call);
        } else {
            int likely = leaders.likelyLeader(replica);
            if (likely == shard.self() || call.request().insist()) {
                leaders.volunteer(replica, call);
            } else {
                call.redirect(record, likely);
            }
        }
    }

    private boolean isLost(Replica replica) {
        return shard.membership.view().isLost(replica.record());
    }

    private static void answerLost(Call call) {
        call.fail(
                ErrorCode.LOST,
                "most of the nodes that held " + call.request().stream()
                        + " are retired; see `streamlift stream recover --help`");
    }

    private void answerAbsent(Call call) {
        Request.Routed request = call.request();
        if (createsStream(request) && request.insist()) {
            call.fail(ErrorCode.REFUSED, "the cluster has fewer nodes than the default factor");
        } else if (createsStream(request)) {
            call.redirect(StreamRecord.NONE, homeOf(request.stream()));
        } else if (request instanceof Request.Append) {
            call.answer(new Response.WrongPosition(call.id(), 0));
        } else {
            call.fail(ErrorCode.NO_SUCH_STREAM, "there is no stream " + request.stream());
        }
    }

    private boolean mayCreate(Call call) {
        Request.Routed request = call.request();
        return createsStream(request) && (request.insist() || homeOf(request.stream()) == shard.self());
    }

    private static boolean createsStream(Request.Routed request) {
        return request instanceof Request.Subscribe
                || (request instanceof Request.Append append && append.expected() <= 0);
    }

    private int homeOf(StreamName stream) {
        NodeList slot = shard.membership.view().slotOf(stream);
        return slot.isEmpty() ? shard.self() : slot.get(0);
    }

    private void refuse(Call call) {
        shard.stats.count(Stat.REQUESTS_OVERLOADED);
        call.fail(ErrorCode.REFUSED, "the node is overloaded");
    }

    /** Not a refusal, which a client would wait out here: another node may know the stream without the registry. */
    private static void sendElsewhere(Call call) {
        call.redirect(StreamRecord.NONE, NodeList.NOBODY);
    }
}
