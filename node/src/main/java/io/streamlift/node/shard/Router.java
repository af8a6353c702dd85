package io.streamlift.node.shard;

import io.streamlift.node.call.Call;
import io.streamlift.node.call.Caller;
import io.streamlift.node.call.Intake;
import io.streamlift.node.leader.Leader;
import io.streamlift.node.leader.Leaders;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.replica.ShardContext;
import io.streamlift.node.stats.Stat;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.cluster.StreamRecord;

/** Takes a client's request to the stream's leader if that is here, or can be, and otherwise says where to go. */
final class Router {

    private final ShardContext shard;
    private final Leaders leaders;
    private final Intake intake;
    private final WaitingTails waitingTails;
    private final Inquiries inquiries;

    Router(ShardContext shard, Leaders leaders, Intake intake) {
        this.shard = shard;
        this.leaders = leaders;
        this.intake = intake;
        this.waitingTails = new WaitingTails(shard, this::accept);
        this.inquiries = new Inquiries(shard, this::route, waitingTails);
    }

    void accept(Caller caller, Request.Routed request) {
        Call call = intake.accept(caller, request);
        if (Validation.rejects(call)) {
            return;
        }
        Replica replica = shard.cache.get(request.stream());
        if (isOverloaded(request) || (replica == null && shard.cache.isSwamped())) {
            shard.stats.count(Stat.REQUESTS_OVERLOADED);
            call.fail(ErrorCode.REFUSED, "the node is overloaded");
        } else if (replica == null) {
            shard.cache.with(request.stream(), loaded -> consider(call, loaded));
        } else {
            consider(call, replica);
        }
    }

    private boolean isOverloaded(Request.Routed request) {
        return (request instanceof Request.Append && shard.isBehind())
                || (request instanceof Request.Subscribe && intake.hasTooManySubscriptions())
                || !intake.admit(inquiries.openSearches());
    }

    private void consider(Call call, Replica replica) {
        StreamRecord record = replica.record();
        Request.Routed request = call.request();
        boolean doubtful = !record.exists()
                || request.epoch() > record.epoch()
                || (request.insist() && !record.quorum().contains(shard.self()))
                || shard.membership.view().isLost(record);
        if (doubtful) {
            inquiries.add(call, replica);
        } else {
            route(call, replica);
        }
    }

    void tick() {
        inquiries.tick();
        waitingTails.tick();
    }

    void recordChanged(Replica replica) {
        waitingTails.created(replica.stream());
    }

    private void route(Call call, Replica replica) {
        StreamRecord record = replica.record();
        if (!record.quorum().contains(shard.self())) {
            call.redirect(record, record.quorum().get(0));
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
}
