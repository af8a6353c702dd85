package io.streamlift.node.leader;

import io.streamlift.node.call.Subscription;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.replication.LeaderTerm;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.LastEvent;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.EventBlock;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** P7: a stream's subscriptions. Each is sent committed events in order, from history or memory, as its credit allows. */
final class Tails implements Subscription.Source {
    private static final int DELIVERY_BYTES = 128 << 10;

    /** A tail has one read out at a time, and each takes a few turns of the loop. So one that is far behind needs large ones. */
    private static final int CATCH_UP_BYTES = 512 << 10;

    /** What a tail that was passed over gets. With more, a crowd of those that are far behind would keep the quiet ones waiting. */
    private static final int OVERFILL_BYTES = 16 << 10;

    /** As long as a client waits for a page. */
    private static final long READ_PATIENCE_MILLIS = 3_000;

    /** For how long after its expiry an event may still be sent. With none, a tail would chase the expiry position for ever. */
    private static final long EXPIRY_SLACK_MILLIS = 500;

    private final LeaderContext shard;
    private final Replica replica;
    private final Expiry expiry;
    private final Consumer<LongConsumer> askExpiry;
    private final Runnable needsTicks;
    private final List<Subscription> subscriptions = new ArrayList<>(1);

    /** The subscriptions that wait for the disk, and since when. */
    private final Map<Subscription, Long> waitingForDisk = new LinkedHashMap<>(0);

    private int ended;
    private long announcedEnd;
    private boolean blocked;
    private long expiryAskedMillis = Long.MIN_VALUE;
    private long expiryToldMillis = Long.MIN_VALUE;

    Tails(LeaderContext shard, Replica replica, Expiry expiry, Consumer<LongConsumer> askExpiry, Runnable needsTicks) {
        this.askExpiry = askExpiry;
        this.expiry = expiry;
        this.shard = shard;
        this.replica = replica;
        this.needsTicks = needsTicks;
    }

    void add(Subscription subscription) {
        if (subscription.isEnded()) {
            subscription.discard();
            return;
        }
        // It is told of its source as it joins the list, so that it leaves the list however it ends.
        subscriptions.add(subscription);
        subscription.moveTo(this);
        long last = subscription.lastEventPosition(replica.record().recovery());
        if (last >= expiry.firstKept() && last < replica.log().committed().position()) {
            openIfItFollows(subscription, last);
        } else if (replica.record().recovery().isStandby()
                && subscription.beginsBeyond(replica.log().committed().position())) {
            subscription.fail(ErrorCode.REFUSED, "the mirror has yet to bring " + replica.stream() + " that far");
        } else if (last >= replica.log().committed().position()
                && replica.record().recovery().isUnfinishedAt(last)) {
            subscription.fail(
                    ErrorCode.REFUSED, "the restore of " + replica.stream() + " has yet to reach position " + last);
        } else {
            openUncompared(subscription);
        }
    }

    /** Goes on with subscriptions that a row has served. */
    void takeOver(List<Subscription> open) {
        subscriptions.addAll(open);
        open.forEach(subscription -> subscription.moveTo(this));
    }

    /** Whether a row could serve them: they are few, and none is owed anything. */
    boolean areAtRest() {
        long end = replica.log().committed().position();
        boolean atRest = !blocked && !isWaitingForDisk() && subscriptions.size() <= RowTails.MAX_TAILS;
        for (int i = 0; atRest && i < subscriptions.size(); i++) {
            atRest = subscriptions.get(i).isEnded() || subscriptions.get(i).isCaughtUpWith(end);
        }
        return atRest;
    }

    /** Those that have not ended, in a new list. */
    List<Subscription> live() {
        List<Subscription> live = new ArrayList<>(subscriptions);
        live.removeIf(Subscription::isEnded);
        return live;
    }

    /** With no event to compare, only the cuts of the stream's recoveries can show that the subscriber has lost nothing. */
    private void openUncompared(Subscription subscription) {
        String doubt = subscription.doubtAfter(replica.record().recovery());
        if (doubt != null) {
            subscription.fail(ErrorCode.LOST, doubt);
        } else if (subscription.wantsEventBefore()) {
            openNamingEventBefore(subscription);
        } else {
            open(subscription, null);
        }
    }

    /** This only saves the client a read. So in any but the plain case, the event is not named, and the client asks for it. */
    private void openNamingEventBefore(Subscription subscription) {
        long start = startOf(subscription);
        if (start <= expiry.firstKept() || start > replica.log().committed().position()) {
            open(subscription, null);
            return;
        }
        subscription.awaitLastEvent();
        read(subscription, start - 1, start, 1, () -> isStillOpening(subscription), events -> {
            boolean isPlain = events.count() == 1
                    && start == startOf(subscription)
                    && start > expiry.firstKept()
                    && !expiry.wasDueAt(shard.nowMillis(), start - 1, events);
            open(subscription, isPlain ? LastEvent.of(events) : null);
        });
    }

    private long startOf(Subscription subscription) {
        return subscription.start(expiry.firstKept(), replica.log().committed().position());
    }

    /** A forced recovery or an old disk may have given the positions that the subscriber has seen to other events. */
    private void openIfItFollows(Subscription subscription, long last) {
        subscription.awaitLastEvent();
        read(subscription, last, last + 1, 1, () -> isStillOpening(subscription), events -> {
            if (last < expiry.firstKept()) {
                openUncompared(subscription);
            } else if (events.count() > 0 && subscription.follows(events)) {
                open(subscription, null);
            } else if (events.count() == 0) {
                subscription.failToRead(replica.record(), shard.self());
            } else {
                subscription.fail(
                        ErrorCode.LOST,
                        "the stream " + replica.stream() + " has lost events that this tail was given: position " + last
                                + " now holds another");
            }
        });
    }

    private static boolean isStillOpening(Subscription subscription) {
        subscription.setReading(!subscription.isEnded());
        return !subscription.isEnded();
    }

    private void open(Subscription subscription, @Nullable LastEvent before) {
        if (expiry.refusesInDoubt(subscription)) {
            return;
        }
        subscription.open(this, expiry.firstKept(), replica.log().committed().position(), replica.record(), before);
        pump(subscription);
    }

    /** Reads events for a subscription, and hands them over unless it has ended meanwhile. */
    private void read(
            Subscription subscription,
            long from,
            long toExclusive,
            int maxBytes,
            BooleanSupplier stillWanted,
            Consumer<EventBlock> done) {
        subscription.setReading(true);
        if (from < replica.log().memoryStart()) {
            waitingForDisk.put(subscription, shard.nowMillis());
            needsTicks.run();
        }
        BooleanSupplier goesAhead = () -> {
            boolean wanted = stillWanted.getAsBoolean();
            if (!wanted) {
                waitingForDisk.remove(subscription);
            }
            return wanted;
        };
        shard.history.events(replica, from, toExclusive, false, maxBytes, goesAhead, events -> {
            waitingForDisk.remove(subscription);
            subscription.setReading(false);
            if (!subscription.isEnded()) {
                done.accept(events);
            }
        });
    }

    /** Delivers what has been committed since the last call. */
    void advance(LeaderTerm term) {
        long committed = replica.log().committed().position();
        if (replica.record().retention().deleted() && term.hasCommittedMark()) {
            List.copyOf(subscriptions).forEach(Subscription::failAsDeleted);
        } else if (committed > announcedEnd) {
            announcedEnd = committed;
            pumpAll();
        }
    }

    /** Tries again for clients that were not taking what they were sent, and says whether to be called again. */
    boolean tick() {
        if (blocked) {
            blocked = false;
            pumpAll();
        }
        long now = shard.nowMillis();
        // P4: one that has yet to be opened is a request like any other.
        waitingForDisk.keySet().stream()
                .filter(subscription -> !subscription.isOpened())
                .toList()
                .forEach(subscription -> subscription.timeOutIfOverdue(now, replica.record()));
        if (shard.history.openReads.stuckMillis() >= READ_PATIENCE_MILLIS) {
            waitingForDisk.entrySet().stream()
                    .filter(waiting -> now - waiting.getValue() >= READ_PATIENCE_MILLIS)
                    .map(Map.Entry::getKey)
                    .toList()
                    .forEach(this::giveUpReading);
        }
        return blocked || isWaitingForDisk();
    }

    boolean isWaitingForDisk() {
        return !waitingForDisk.isEmpty();
    }

    private void giveUpReading(Subscription subscription) {
        if (replica.record().factor() == 1) {
            subscription.fail(ErrorCode.REFUSED, "the disk that holds " + replica.stream() + " does not answer");
        } else {
            subscription.redirect(replica.record(), NodeList.NOBODY);
        }
    }

    /** A client that knows the stream's nodes can fail over without the registry, and ahead of streams that cannot. */
    void recordChanged(StreamRecord record) {
        subscriptions.forEach(subscription -> subscription.announce(record));
    }

    void redirectAll(int leader) {
        for (Subscription subscription : List.copyOf(subscriptions)) {
            if (!subscription.isEnded()) {
                subscription.redirect(replica.record(), leader);
            }
        }
    }

    int count() {
        return subscriptions.size() - ended;
    }

    boolean isEmpty() {
        return count() == 0;
    }

    long sizeBytes() {
        return 256L * subscriptions.size();
    }

    @Override
    public void credited(Subscription subscription) {
        pump(subscription);
    }

    @Override
    public void ended(Subscription subscription) {
        waitingForDisk.remove(subscription);
        // Removed in bulk and outside any loop over them, so that a mass disconnect is not quadratic.
        if (++ended == subscriptions.size() / 2 + 1) {
            shard.turn.defer(() -> {
                subscriptions.removeIf(Subscription::isEnded);
                ended = 0;
            });
        }
    }

    private void pumpAll() {
        for (Subscription subscription : subscriptions) {
            pump(subscription);
        }
    }

    /** If its client is not taking what it was sent, the subscription is left for a later tick. */
    private boolean canTake(Subscription subscription) {
        if (subscription.isEnded()) {
            subscription.setReading(false);
            return false;
        }
        boolean writable = subscription.claimRoom();
        if (!writable) {
            subscription.setReading(false);
            blocked = true;
            needsTicks.run();
        }
        return writable;
    }

    /** Only requests raise the expiry position, so a tail that is behind has it raised when it meets events that are due. */
    private boolean waitsForExpiry(long position, EventBlock events) {
        long lately = shard.nowMillis() - EXPIRY_SLACK_MILLIS;
        if (expiryToldMillis >= lately || !expiry.wasDueAt(lately, position, events)) {
            return false;
        }
        // Each question starts the work anew, and one may never be answered.
        if (expiryAskedMillis <= expiryToldMillis || shard.nowMillis() - expiryAskedMillis >= READ_PATIENCE_MILLIS) {
            expiryAskedMillis = shard.nowMillis();
            // Outside the loop over the subscriptions, which the leader may begin again.
            shard.host.execute(() -> {
                if (!isEmpty()) {
                    askExpiry.accept(_ -> expiryToldMillis = shard.nowMillis());
                }
            });
        }
        blocked = true;
        needsTicks.run();
        return true;
    }

    private void pump(Subscription subscription) {
        if (subscription.next() >= replica.log().memoryStart()) {
            send(subscription, DELIVERY_BYTES);
        } else if (subscription.roomBytes() > 0) {
            long lagBytes = (replica.log().committed().position() - subscription.next()) * subscription.eventBytes();
            int costBytes = Math.clamp(Math.min(lagBytes, subscription.roomBytes()), 0, CATCH_UP_BYTES);
            subscription.setReading(true);
            shard.catchUpReads.add(costBytes, () -> {
                subscription.setReading(false);
                send(subscription, Math.max(DELIVERY_BYTES, costBytes));
            });
        }
    }

    private void send(Subscription subscription, int mostBytes) {
        long committed = replica.log().committed().position();
        if (subscription.next() >= committed || subscription.roomBytes() == 0) {
            return;
        }
        if (!canTake(subscription)) {
            return;
        }
        if (subscription.next() < expiry.firstKept() && expiry.hidesInDoubt()) {
            blocked = true;
            needsTicks.run();
            return;
        }
        subscription.skipTo(expiry.firstKept(), replica.record());
        if (subscription.next() >= committed) {
            return;
        }
        int maxBytes = (int) Math.min(subscription.isWritable() ? mostBytes : OVERFILL_BYTES, subscription.roomBytes());
        read(subscription, subscription.next(), committed, maxBytes, () -> canTake(subscription), events -> {
            if (subscription.next() >= replica.log().floor()) {
                if (events.count() == 0) {
                    subscription.failToRead(replica.record(), shard.self());
                    return;
                }
                if (waitsForExpiry(subscription.next(), events)) {
                    return;
                }
                if (expiry.mayShow(subscription, subscription.next(), events)) {
                    if (expiry.refusesAsDueAtUpgrade(subscription, subscription.next(), events)) {
                        return;
                    }
                    subscription.deliver(events);
                }
            }
            if (subscription.next() < replica.log().committed().position()) {
                // In a later turn, by when the connection has had its say about what it was just given.
                shard.host.execute(() -> pump(subscription));
            }
        });
    }
}
