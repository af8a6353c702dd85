package io.streamlift.node.shard;

import static java.util.Objects.requireNonNull;

import io.streamlift.node.call.Caller;
import io.streamlift.node.call.Subscription;
import io.streamlift.node.peer.StreamMessage;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.replica.ShardContext;
import io.streamlift.node.stats.Stat;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.StreamName;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Resumed subscriptions that have nothing to deliver, and whose streams have lost their leaders. Opening one takes an election.
 * After a failover there are tens of thousands, and the few whose streams are in use must not queue behind the rest.
 *
 * <p>So they are held here. Any sign of life from a stream opens its tails at once, since a new leader needs a majority and so
 * speaks to this member. This member may lack the last events that the old leader committed, so it asks the other members
 * whether they have more, and again when one returns. That needs no flush. The rest are opened in the background, and all within seconds, in case that
 * question or its answer was lost (P7).
 */
final class IdleTails implements Subscription.Source {
    /** The rest of the time that the client allows is for the election. */
    private static final long MOST_WAIT_MILLIS = Response.Deferred.MOST_MILLIS - 2_000;

    /** The first seconds of a failover belong to the appends that have waited for it. */
    private static final long LEAST_WAIT_MILLIS = 1_000;

    private static final int LEAST_PER_TICK = 16;

    /** An event that this member lacks waits for its stream's question. */
    private static final int TICKS_TO_ASK = 6;

    /** By then a member that has answered this node's ping has had the answer to one of its own. */
    private static final int TICKS_TO_BE_FOUND = 4;

    private static final int LEAST_QUESTIONS_PER_TICK = 256;

    private record Held(long sinceMillis, StreamRecord record, long position, Set<Subscription> tails) {}

    private final ShardContext shard;
    private final BiConsumer<Caller, Request.Subscribe> open;

    /** The longest waiting first. */
    private final LinkedHashMap<StreamName, Held> held = new LinkedHashMap<>();

    /** The members that have yet to be asked about them. */
    private final LinkedHashMap<StreamName, NodeList> unasked = new LinkedHashMap<>();

    /** The members that could not be asked, since they were silent or down. */
    private NodeList missed = NodeList.EMPTY;

    private NodeList returned = NodeList.EMPTY;
    private int ticksUntilFound;
    private int questionsPerTick = LEAST_QUESTIONS_PER_TICK;

    /** {@code open} takes a request as if its client had just sent it, and ahead of other subscriptions. */
    IdleTails(ShardContext shard, BiConsumer<Caller, Request.Subscribe> open) {
        this.shard = shard;
        this.open = open;
    }

    void add(Subscription tail, Replica replica) {
        if (tail.isEnded()) {
            tail.discard();
            return;
        }
        Held same = held.get(replica.stream());
        if (same == null) {
            same = new Held(
                    shard.nowMillis(),
                    replica.record(),
                    replica.log().last().position(),
                    LinkedHashSet.newLinkedHashSet(1));
            held.put(replica.stream(), same);
            unasked.put(replica.stream(), replica.record().quorum());
        }
        hold(tail, same);
    }

    /** Holds it if others of its stream are held at the same place, and says whether it did. That needs no look at the replica. */
    boolean joinsOthers(Subscription tail) {
        Held same = held.get(tail.request().stream());
        if (same == null
                || !tail.startsAt(same.position())
                || tail.request().epoch() != same.record().epoch()) {
            return false;
        }
        hold(tail, same);
        return true;
    }

    private void hold(Subscription tail, Held with) {
        shard.stats.count(Stat.TAILS_DEFERRED);
        with.tails().add(tail);
        tail.hold(this);
    }

    void wake(StreamName stream) {
        Held woken = held.isEmpty() ? null : held.remove(stream);
        if (woken != null) {
            unasked.remove(stream);
            // Later, because whoever woke them is still acting on the stream.
            shard.host.execute(() -> {
                for (Subscription tail : woken.tails()) {
                    if (!tail.isEnded()) {
                        open.accept(tail.caller(), tail.resumption());
                    }
                }
            });
        }
    }

    void tick() {
        askAgainIfAMemberIsBack();
        if (!unasked.isEmpty()) {
            questionsPerTick = Math.max(questionsPerTick, unasked.size() / TICKS_TO_ASK);
            for (int left = questionsPerTick; left > 0 && !unasked.isEmpty(); left--) {
                ask(unasked.firstEntry().getKey());
            }
        } else {
            questionsPerTick = LEAST_QUESTIONS_PER_TICK;
        }
        openInTheBackground();
    }

    /** An old leader that returns may commit with the other member before it has found this one again. */
    private void askAgainIfAMemberIsBack() {
        NodeList still = held.isEmpty() ? NodeList.EMPTY : missed.filter(shard.peers.health::isMissed);
        if (still.size() < missed.size()) {
            returned = returned.union(missed.filter(node -> !still.contains(node)));
            ticksUntilFound = TICKS_TO_BE_FOUND;
        }
        missed = still;
        if (!returned.isEmpty() && --ticksUntilFound == 0) {
            held.forEach((stream, each) -> {
                NodeList members = each.record().quorum().filter(returned::contains);
                if (!members.isEmpty()) {
                    unasked.merge(stream, members, NodeList::union);
                }
            });
            returned = NodeList.EMPTY;
        }
    }

    /** Spreads the streams over the time that the youngest has left, and takes all that are due. */
    private void openInTheBackground() {
        if (held.isEmpty()) {
            return;
        }
        long now = shard.nowMillis();
        long leftMillis = held.lastEntry().getValue().sinceMillis() + MOST_WAIT_MILLIS - now;
        long share = Math.max(LEAST_PER_TICK, held.size() * Shard.TICK_MILLIS / Math.max(1, leftMillis));
        for (int taken = 0; !held.isEmpty(); taken++) {
            long waitedMillis = now - held.firstEntry().getValue().sinceMillis();
            if (waitedMillis < (taken < share ? LEAST_WAIT_MILLIS : MOST_WAIT_MILLIS)) {
                return;
            }
            wake(held.firstEntry().getKey());
        }
    }

    private void ask(StreamName stream) {
        NodeList members = requireNonNull(unasked.remove(stream));
        Held about = requireNonNull(held.get(stream));
        StreamMessage question =
                new StreamMessage(stream, about.record(), new StreamMessage.AskBeyond(about.position()));
        for (int i = 0; i < members.size(); i++) {
            int node = members.get(i);
            if (!shard.peers.health.isMissed(node) && node != shard.self()) {
                shard.peers.send(node, question);
            } else if (node != shard.self() && !missed.contains(node)) {
                missed = missed.union(NodeList.of(node));
            }
        }
    }

    @Override
    public void credited(Subscription tail) {}

    @Override
    public void ended(Subscription tail) {
        StreamName stream = tail.request().stream();
        Held same = held.get(stream);
        if (same != null && same.tails().remove(tail) && same.tails().isEmpty()) {
            held.remove(stream);
            unasked.remove(stream);
        }
    }
}
