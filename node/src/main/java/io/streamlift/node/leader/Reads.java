package io.streamlift.node.leader;

import io.streamlift.node.ballot.Term;
import io.streamlift.node.call.Call;
import io.streamlift.node.call.Subscription;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.replica.ShardContext;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.EventBlock;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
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
    private final Supplier<Keeper> keeper;
    private final Consumer<Subscription> subscribe;
    private final ArrayDeque<Pending> pending = new ArrayDeque<>(0);

    Reads(ShardContext shard, Replica replica, Supplier<Keeper> keeper, Consumer<Subscription> subscribe) {
        this.keeper = keeper;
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
                && term.hasCommitted(pending.element().end())
                && keeper.get().isUpToDateFor(pending.element().call())) {
            Pending ready = pending.remove();
            Call call = ready.call();
            if (replica.record().retention().deleted()) {
                call.failAsDeleted();
                continue;
            }
            switch (call.request()) {
                case Request.Read read -> Pages.serve(shard, replica, call, read, keeper.get());
                case Request.Append append -> answerConflict(call, append, ready.end());
                case Request.Retain retain -> keeper.get().serve(call, retain);
                case Request.Subscribe _ -> subscribe.accept((Subscription) call);
            }
        }
    }

    /**
     * P3 trusts no clock, but ids are forgotten by one. So before a writer is told that it lost, the events at its
     * expected position are looked at: they may be its own.
     */
    private void answerConflict(Call call, Request.Append append, long end) {
        EventBlock own = append.events();
        long first = append.expected();
        if (first > end - own.count() || first < replica.log().floor()) {
            call.answer(new Response.WrongPosition(call.id(), end));
            return;
        }
        Pages.fetch(shard, replica, call, first, first + 1, false, stored -> {
            if (stored.idHigh(0) == own.idHigh(0) && stored.idLow(0) == own.idLow(0)) {
                call.answer(new Response.Appended(call.id(), first, first + own.count()));
            } else {
                call.answer(new Response.WrongPosition(call.id(), end));
            }
        });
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
        // Not only the first: a conflict joins the queue after it has waited among the appends.
        pending.removeIf(each -> each.call().timeOutIfOverdue(nowMillis, replica.record()));
    }

    long oldestMillis(long nowMillis) {
        return pending.isEmpty() ? 0 : pending.element().call().ageMillis(nowMillis);
    }

    boolean isEmpty() {
        return pending.isEmpty();
    }
}
