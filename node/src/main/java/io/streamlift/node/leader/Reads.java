package io.streamlift.node.leader;

import io.streamlift.node.ballot.Term;
import io.streamlift.node.call.Call;
import io.streamlift.node.call.Subscription;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.replica.ShardContext;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The rule for reading (P2, P3). Whatever tells a client where the stream ends, be it a read, a conflict or a new
 * subscription, waits for the mark to commit and for a round that began after it arrived.
 */
final class Reads {
    /** Stands for the round of a call that arrived while no ballot was won. */
    private static final long NOT_ASKED = 0;

    /** {@code end} must be committed before the call is answered; for a conflict, it is also the answer. */
    private record Pending(Call call, long round, long end) {}

    private final ShardContext shard;
    private final Replica replica;
    private final Consumer<Subscription> subscribe;
    private final ArrayDeque<Pending> pending = new ArrayDeque<>(0);

    Reads(ShardContext shard, Replica replica, Consumer<Subscription> subscribe) {
        this.shard = shard;
        this.replica = replica;
        this.subscribe = subscribe;
    }

    void add(Call call, @Nullable Term term) {
        pending.add(new Pending(call, term == null ? NOT_ASKED : term.requestRound(), 0));
    }

    /** The entries that beat the append may yet be lost, so it is told of them only once they are committed. */
    void addConflict(Call call, Term term, long end) {
        pending.add(new Pending(call, term.requestRound(), end));
    }

    void advance(Term term) {
        while (!pending.isEmpty()
                && term.hasConfirmed(pending.element().round())
                && term.hasCommitted(pending.element().end())) {
            Pending ready = pending.remove();
            Call call = ready.call();
            switch (call.request()) {
                case Request.Read read -> Pages.serve(shard, replica, call, read);
                case Request.Append append -> call.answer(new Response.WrongPosition(append.id(), ready.end()));
                case Request.Subscribe _ -> subscribe.accept((Subscription) call);
            }
        }
    }

    /** Hands back every call, since rounds and uncommitted ends mean nothing under another ballot. */
    List<Call> takeAll() {
        List<Call> calls = pending.isEmpty()
                ? List.of()
                : pending.stream().map(Pending::call).toList();
        pending.clear();
        return calls;
    }

    void timeOut(long nowMillis) {
        while (!pending.isEmpty() && pending.element().call().isOverdue(nowMillis)) {
            pending.remove().call().timeOut(replica.record());
        }
    }

    long oldestMillis(long nowMillis) {
        return pending.isEmpty() ? 0 : pending.element().call().ageMillis(nowMillis);
    }

    boolean isEmpty() {
        return pending.isEmpty();
    }
}
