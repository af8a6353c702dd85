package io.streamlift.node;

import io.streamlift.node.call.Caller;
import io.streamlift.node.host.ClientLink;
import io.streamlift.node.replica.Prefetcher;
import io.streamlift.node.replica.ShardContext;
import io.streamlift.node.shard.FeedCollection;
import io.streamlift.node.shard.Shard;
import io.streamlift.node.shard.Shards;
import io.streamlift.node.stats.Timing;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.NeededVersion;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.cluster.ViewChange;
import io.streamlift.protocol.cluster.ViewHistory;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One client's connection to a node. One thread at a time calls it; it passes each request to the right shard. */
public final class ClientSession {
    private static final long NANOS_BETWEEN_CLOCKS = 1_000_000_000;

    private record Received(Request request, long deadlineMillis) {
        @Nullable
        StreamName stream() {
            return request instanceof Request.Routed routed ? routed.stream() : null;
        }
    }

    private final ClientLink link;
    private final Supplier<Node.@Nullable Running> node;

    /** Each element belongs to its shard's loop. */
    private final @Nullable Caller[] callers;

    private final long acceptedNanos;
    private long toldClockNanos;
    private long deadlineMillis = Long.MAX_VALUE;

    ClientSession(ClientLink link, Supplier<Node.@Nullable Running> node, int shards, long acceptedNanos) {
        this.acceptedNanos = acceptedNanos;
        this.toldClockNanos = acceptedNanos;
        this.link = link;
        this.node = node;
        this.callers = new Caller[shards];
    }

    /** {@code arrivedNanos} is when the requests reached this machine, which may be long before they were read. */
    public void receive(List<Request> requests, long arrivedNanos) {
        Node.Running running = node.get();
        if (running == null) {
            // Not even a pong: to a client, a node that has not booted is down.
            return;
        }
        Shards shards = running.shards();
        long readNanos = shards.home().host.nanoTime();
        List<List<Received>> byShard = new ArrayList<>(callers.length);
        for (int i = 0; i < callers.length; i++) {
            byShard.add(new ArrayList<>(Math.ceilDiv(requests.size(), callers.length)));
        }
        for (Request request : requests) {
            if (request instanceof Request.Deadline deadline) {
                deadlineMillis = deadline.nodeMillis();
                if (arrivedNanos - toldClockNanos < NANOS_BETWEEN_CLOCKS) {
                    continue;
                }
                toldClockNanos = arrivedNanos;
            }
            byShard.get(request instanceof Request.ForStream about ? shards.indexOf(about.stream()) : 0)
                    .add(new Received(request, deadlineMillis));
        }
        for (int i = 0; i < callers.length; i++) {
            Shard shard = shards.get(i);
            List<Received> share = byShard.get(i);
            if (!share.isEmpty()) {
                var batch = shard.context().cache.prefetcher().expect(share, Received::stream);
                shard.context().host.execute(() -> serve(shard, batch, arrivedNanos, readNanos));
            }
        }
    }

    /** Ends the session's subscriptions. */
    public void close() {
        Node.Running running = node.get();
        if (running != null) {
            running.shards().tell(shard -> callerOn(shard).close());
        }
    }

    private void serve(Shard shard, Prefetcher.Batch<Received> requests, long arrivedNanos, long readNanos) {
        Caller caller = callerOn(shard);
        requests.forEach(each -> serve(shard, caller, each, arrivedNanos, readNanos));
    }

    private void serve(Shard shard, Caller caller, Received received, long arrivedNanos, long readNanos) {
        ShardContext context = shard.context();
        Request request = received.request();
        long nowNanos = context.host.nanoTime();
        caller.noteUnread(nowNanos - arrivedNanos);
        long clockMillis = (nowNanos - acceptedNanos) / 1_000_000;
        if (clockMillis > received.deadlineMillis() && Request.Deadline.appliesTo(request)) {
            // The client may only have misjudged the clock.
            caller.send(new Response.Clock(clockMillis));
            caller.send(
                    new Response.Failure(request.id(), ErrorCode.REFUSED, "the request arrived after its deadline"));
            return;
        }
        Response refusal = refusalIfStale(request, nowNanos - arrivedNanos);
        if (refusal != null) {
            caller.send(refusal);
            return;
        }
        // The registry judges its own requests.
        if (!(request instanceof Request.Administer)
                && NeededVersion.refusal(request, context.membership.clusterVersion())
                        instanceof Response.Failure early) {
            refuseAsTooEarly(shard, caller, early);
            return;
        }
        if (request instanceof Request.Append) {
            context.stats.record(Timing.APPEND_QUEUE, nowNanos - readNanos);
        }
        switch (request) {
            case Request.ForStream about -> shard.serve(caller, about);
            case Request.Ping(var id) ->
                caller.send(new Response.Pong(id, context.membership.view().version()));
            case Request.SyncTokens sync ->
                caller.send(new Response.Failure(sync.id(), ErrorCode.INVALID, "this node checks no tokens"));
            case Request.Forward forward ->
                caller.send(new Response.Failure(forward.id(), ErrorCode.INVALID, "this node serves no HTTP"));
            case Request.ReadHeldEvents(long id, int owner) ->
                caller.send(new Response.HeldEvents(
                        id, Objects.requireNonNull(node.get()).agent().heldEventsOf(owner)));
            case Request.AskWiped ask ->
                Objects.requireNonNull(node.get()).agent().answer(ask, caller::send);
            case Request.AskVersion(long id) ->
                caller.send(new Response.Version(id, context.membership.clusterVersion()));
            case Request.Collect collect ->
                FeedCollection.answer(Objects.requireNonNull(node.get()).shards(), collect, caller::send);
            case Request.AskFeedLag ask ->
                Objects.requireNonNull(node.get()).agent().answer(ask, caller::send);
            case Request.AllowExpiry allow -> caller.send(answer(allow, context));
            case Request.Deadline _ -> caller.send(new Response.Clock(clockMillis));
            case Request.FetchView fetch -> caller.send(answer(fetch, context.membership.views()));
            case Request.Administer administer -> shard.forward(administer, reply -> passOn(caller, administer, reply));
        }
    }

    /** This node may be the last to hear of a new version, so the refusal is final only if the registry bears it out. */
    private static void refuseAsTooEarly(Shard shard, Caller caller, Response.Failure refusal) {
        shard.forward(new Request.Administer(refusal.id(), new AdminRequest.GetVersions()), reply -> {
            boolean isFinal = reply instanceof RegistryReply.Versions(var versions)
                    && versions.cluster() < ClusterVersion.CURRENT;
            caller.send(isFinal ? refusal : new Response.Failure(refusal.id(), ErrorCode.REFUSED, refusal.message()));
        });
    }

    private void passOn(Caller caller, Request.Administer request, RegistryReply reply) {
        Runnable send = () -> caller.send(new Response.Administered(request.id(), reply));
        if (request.request().unwrapped() instanceof AdminRequest.Retire retire
                && reply instanceof RegistryReply.Done) {
            Objects.requireNonNull(node.get()).agent().noteRetirementOf(retire.node(), send);
        } else {
            send.run();
        }
    }

    private static Response answer(Request.AllowExpiry allow, ShardContext context) {
        long readingMillis = context.clock.judged();
        if (allow.boot() == context.membership.boot()) {
            context.clock.standbyExpiry().allow(Math.min(allow.readingMillis(), readingMillis), allow.outages());
        }
        return new Response.AgeReading(allow.id(), context.membership.boot(), readingMillis);
    }

    private static Response answer(Request.FetchView fetch, ViewHistory views) {
        ViewChange change = fetch.knownVersion() == 0 ? null : views.since(fetch.knownVersion());
        return change == null
                ? new Response.View(fetch.id(), views.view())
                : new Response.ViewChanged(fetch.id(), change);
    }

    /**
     * The answer to a change that has waited for too long, as behind a pause of this process; otherwise null. Its sender
     * may have made it elsewhere and gone on, so that it would now be stored twice, or undo what came after it.
     */
    public static @Nullable Response refusalIfStale(Request request, long waitedNanos) {
        if (waitedNanos < Limits.MAX_UNREAD_MILLIS * 1_000_000) {
            return null;
        }
        String reason = "the request waited too long for this node to read it";
        return switch (request) {
            case Request.Retain retain when retain.ifEpoch() == Request.Retain.ONLY_ASK -> null;
            case Request.Append _, Request.Retain _, Request.Restore _ ->
                new Response.Failure(request.id(), ErrorCode.REFUSED, reason);
            case Request.Administer _ -> new Response.Administered(request.id(), new RegistryReply.Unavailable(reason));
            default -> null;
        };
    }

    private Caller callerOn(Shard shard) {
        int index = shard.context().index;
        Caller caller = callers[index];
        if (caller == null) {
            caller = shard.caller(link);
            callers[index] = caller;
        }
        return caller;
    }
}
