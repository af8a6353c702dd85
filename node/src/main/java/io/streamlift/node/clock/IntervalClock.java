package io.streamlift.node.clock;

import io.streamlift.node.host.Host;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.ClusterTime;
import io.streamlift.protocol.registry.KeptTime;
import java.time.Duration;
import java.util.ArrayDeque;

/**
 * A shard's time of day: an interval that the cluster's clocks have agreed on, carried forward by the monotonic clock.
 * Events are stamped by its late end and judged by its early end, so doubt about the time can only keep them longer.
 *
 * <p>The interval spans all that was agreed within {@link Limits#ID_MEMORY_MILLIS}, so even a step of every clock counts
 * only once it has lasted that long. Until there has been an agreement, it spans every clock that has been heard from,
 * but begins no earlier than the last time that two machines are known to have reached.
 *
 * <p>The monotonic clock may be wrong too. So while there is no agreement the interval is widened to the time that other
 * nodes have kept, and nothing is deleted by a time that no other machine has confirmed. See journal/one-wrong-machine.md.
 *
 * <p>Times are kept as offsets: how far they are ahead of the monotonic clock.
 */
public final class IntervalClock {
    /** The system's clock is consulted while it is this close, since it is finer than a time from the network. */
    private static final long CLOSE_MILLIS = 1_000;

    /** The most that one answer counts for, so that a pause or an outage does not pass for time in agreement. */
    private static final long MAX_COUNTED_MILLIS = 2_000;

    /** A peer's time may seem this far behind by the delay of its frame alone. The memory of ids has slack for it. */
    private static final long PEER_SLACK_MILLIS = Limits.MAX_CLOCK_SKEW_MILLIS / 3;

    /** The longest that nodes are taken to serve on while the registry is down, and so to hide events unknown to it. */
    private static final long MAX_OUTAGE_MILLIS = Duration.ofDays(30).toMillis();

    /** How long the monotonic clock is trusted alone, after another machine has confirmed the time. */
    private static final long CONFIRMED_MILLIS = 5_000;

    /** The most that one correction of the timer counts for. Corrections are at most this far apart while any peer answers. */
    private static final long MAX_GAIN_MILLIS = 2 * CONFIRMED_MILLIS;

    /** A machine whose time the registry has passed on. */
    private static final int UNNAMED = 0;

    private static final long NONE = Long.MIN_VALUE;

    /** The registry's answer, with the times on the monotonic clock between which it was true. */
    public record Reading(ClusterTime time, long askedMillis, long answeredMillis) {
        /** An answer that took longer is too vague to be agreed with. */
        public boolean isPrompt() {
            return answeredMillis - askedMillis <= MAX_COUNTED_MILLIS;
        }
    }

    /**
     * A moment of the monotonic clock since which no other process has served some stream.
     *
     * @param latestMillis the time of day was then no later than this, by what was known at the time
     */
    public record Takeover(long monotonicMillis, long latestMillis) {}

    /** The registry's own clock had reached a time by a moment of the monotonic clock. */
    private record Worked(long registryMillis, long monotonicMillis) {}

    private final Host host;
    private final StaleVotes staleVotes = new StaleVotes();
    private final DisputedClocks disputed = new DisputedClocks();
    private final SlidingMinimum earliest = new SlidingMinimum(Limits.ID_MEMORY_MILLIS);
    private final SlidingMinimum negatedLatest = new SlidingMinimum(Limits.ID_MEMORY_MILLIS);
    private final SlidingMinimum slowest = new SlidingMinimum(Limits.ID_MEMORY_MILLIS);
    private final SlidingMinimum backed = new SlidingMinimum(Limits.ID_MEMORY_MILLIS);
    private final SlidingMinimum worked = new SlidingMinimum(Limits.ID_MEMORY_MILLIS);
    private final ArrayDeque<Worked> recentlyWorked = new ArrayDeque<>();
    private final long bootedMillis;
    private final long inheritedSinceMillis;

    private long earliestOffset = Long.MAX_VALUE;
    private long latestOffset = Long.MIN_VALUE;

    /** The late end of the last agreement alone. */
    private long lastLatestOffset;

    private long lastEarliestOffset;

    /** The latest time by which a peer has lately said that it judges ages. */
    private long peersJudgedOffset = NONE;

    private long peersJudgedAtMillis;

    /** The machine that has last told the latest time that it has both kept and reached, and that time. */
    private int aheadNode;

    private long aheadOffset = NONE;
    private long aheadAtMillis;

    /** How long the monotonic clock has been found to have stood still, which the early end has yet to make up. */
    private long lostMillis;

    /** When the late end was last found to be too early, and since when it may have been. */
    private long foundBehindMillis = NONE;

    private long behindSinceMillis;

    /** The latest time that ages were judged by before {@link #earliestMillis} went back. */
    private long takenBackFromMillis;

    /** From {@link ClusterTime#reachedMillis}, until the first agreement. */
    private long reachedOffset = NONE;

    /** The early end when another machine last confirmed it, or 0, and when that was on the monotonic clock. */
    private long confirmedMillis;

    private long confirmedAtMillis;
    private long lateEndConfirmedAtMillis;

    /** The lowest of all clocks that were heard before the first agreement. */
    private long lowestOffset = Long.MAX_VALUE;

    /** From {@link ClusterTime#carriedMillis}, until the first agreement. */
    private long carriedOffset = NONE;

    /** The most that it can be. A later answer cannot raise this, since the registry's one clock may be running fast. */
    private long carriedAtMostOffset;

    private boolean carriedExactly;

    /** What most of the clocks have stood behind throughout {@link Limits#ID_MEMORY_MILLIS}, agreed or not. */
    private long backedOffset = NONE;

    private long backedForMillis;
    private long backedAtMillis;

    /** The lowest by which this shard, or a peer that it hears from, has lately stamped. */
    private long slowestOffset;

    /** The system's, when the registry last answered. */
    private long comparedOffset;

    private Takeover lastTakeover;
    private boolean agreed;
    private boolean corroborated;
    private long registryWorkedMillis;

    /** What the registry's own clock showed at least {@link Limits#ID_MEMORY_MILLIS} ago, by this machine's timer. */
    private long workedLongAgoMillis = NONE;

    private long agreedForMillis;
    private long agreedAtMillis;
    private long registryAskedMillis = NONE;
    private long setbacks;

    /** How much the monotonic clock has been found to have run ahead, in all, and when that last grew. */
    private long gainedMillis;

    private long gainedAtMillis;
    private long stampedOffset;
    private long sawFutureMillis;

    /** {@code inheritedSinceMillis} is {@link #retriesSinceMillis} of the node's last process, or less. */
    public IntervalClock(Host host, Reading first, long inheritedSinceMillis) {
        this.host = host;
        this.inheritedSinceMillis = inheritedSinceMillis;
        bootedMillis = monotonicMillis(host);
        sawFutureMillis = bootedMillis;
        gainedAtMillis = bootedMillis;
        lastTakeover = boot();
        believe(first);
    }

    public static long monotonicMillis(Host host) {
        return Math.floorDiv(host.nanoTime(), 1_000_000);
    }

    /** Takes what the registry says of the time. */
    public void take(Reading reading) {
        long now = monotonicMillis(host);
        long asked = reading.askedMillis();
        // A peer has a say, since this machine may have stood still together with the registry's leader.
        long reached = Math.max(
                Math.max(earliestOffset, lastEarliestOffset),
                now - peersJudgedAtMillis <= MAX_COUNTED_MILLIS ? peersJudgedOffset : NONE);
        boolean doubted = agreed
                ? staleVotes.mayBeBehindKeptTime(reading.time(), asked + reached)
                : staleVotes.mayBeBehind(reading.time(), asked + host.wallMillis() - now);
        believe(
                doubted
                        ? new Reading(
                                reading.time().withoutAgreement(), reading.askedMillis(), reading.answeredMillis())
                        : reading);
    }

    private void believe(Reading reading) {
        long now = monotonicMillis(host);
        long own = host.wallMillis() - now;
        long before = earliestOffset;
        ClusterTime time = reading.time();
        long low = offsetOf(time.earliestMillis(), reading, own, reading.answeredMillis());
        long high = offsetOf(time.latestMillis(), reading, own, reading.askedMillis());
        corroborated |= time.corroborated();
        if (reading.isPrompt()) {
            registryAskedMillis = reading.askedMillis();
            disputed.heardRegistry(time.leaderClockMillis() - reading.askedMillis(), reading.askedMillis());
        }
        if (!time.agreed() && time.keptByOthers().exists()) {
            noteIfAhead(UNNAMED, time.keptByOthers().latestMillis() - now, now);
        }
        takeWorkedTime(reading, now);
        if (time.agreed() && reading.isPrompt()) {
            if (agreed && time.latestMillis() - reading.answeredMillis() - lastLatestOffset > CLOSE_MILLIS) {
                noteBehind(now);
            }
            agreedForMillis += agreed ? Math.min(now - agreedAtMillis, MAX_COUNTED_MILLIS) : 0;
            agreedAtMillis = now;
            agreed = true;
            followOtherNodes(time.judgedByOthersMillis(), low, reading);
            earliestOffset = earliest.add(low, agreedForMillis);
            lostMillis = 0;
            disputed.settle();
            latestOffset = -negatedLatest.add(-high, agreedForMillis);
            lastLatestOffset = high;
            lastEarliestOffset = low;
            comparedOffset = own;
            confirm(now);
            lateEndConfirmedAtMillis = now;
        } else if (agreed) {
            if (time.backedMillis() != 0 && hasCome(time.backedMillis() - reading.askedMillis())) {
                confirm(now);
            }
            checkTimer(time.keptByOthers(), reading.askedMillis(), now);
        } else {
            // It only widens, since the clocks that have fallen silent may be the right ones.
            lowestOffset = Math.min(lowestOffset, Math.min(own, low));
            takeCarriedTime(reading);
            if (time.reachedMillis() != 0) {
                reachedOffset = Math.max(reachedOffset, time.reachedMillis() - reading.answeredMillis());
            }
            if (time.keptByOthers().exists()) {
                reachedOffset = Math.min(reachedOffset, time.keptByOthers().earliestMillis() - reading.askedMillis());
            }
            earliestOffset = Math.max(lowestOffset, reachedOffset);
            latestOffset =
                    Math.max(Math.max(latestOffset, earliestOffset), Math.max(carriedOffset, Math.max(own, high)));
            comparedOffset = own;
        }
        if (time.backedMillis() != 0 && reading.isPrompt()) {
            backedForMillis += backedOffset == NONE ? 0 : Math.min(now - backedAtMillis, MAX_COUNTED_MILLIS);
            backedAtMillis = now;
            backedOffset = backed.add(time.backedMillis() - reading.answeredMillis(), backedForMillis);
        }
        noteSetback(before, now);
        tick();
    }

    /**
     * The early end holds back from a step of all clocks. A node whose monotonic clock has stood still, as in a suspended machine,
     * sees such a step too. But then the other nodes have seen none, and already judge ages by the later time.
     */
    private void followOtherNodes(long judgedMillis, long low, Reading reading) {
        long reached = Math.min(low, judgedMillis - reading.answeredMillis());
        if (judgedMillis != 0 && reached - CLOSE_MILLIS > earliestOffset) {
            earliest.raiseTo(reached);
        }
    }

    private void takeWorkedTime(Reading reading, long now) {
        long workedMillis = reading.time().workedMillis();
        // A hold on retries must last its time by this machine's timer too, in case the registry's runs fast.
        long workedByOwnTimer = now + worked.add(workedMillis - reading.askedMillis(), now);
        registryWorkedMillis = Math.max(registryWorkedMillis, Math.min(workedMillis, workedByOwnTimer));
        recentlyWorked.add(new Worked(workedMillis, now));
    }

    /** Whether the clocks have agreed, but not lately. Only other nodes can then show that the monotonic clock is wrong. */
    public boolean goesByItsTimer() {
        return agreed && monotonicMillis(host) - agreedAtMillis > MAX_COUNTED_MILLIS;
    }

    /** Takes the time that a peer has kept, and that by which it judges ages, from its answer to a ping that was sent at that moment. */
    public void heardBack(int node, KeptTime peer, long judgedMillis, long askedMillis) {
        long now = monotonicMillis(host);
        if (peer.exists() && (judgedMillis - now >= peersJudgedOffset || now - peersJudgedAtMillis > CLOSE_MILLIS)) {
            peersJudgedOffset = judgedMillis - now;
            peersJudgedAtMillis = now;
        }
        if (agreed && peer.exists()) {
            makeUpForAStandstill(node, peer.latestMillis() - now, judgedMillis - now, now);
        } else if (peer.exists()) {
            noteIfAhead(node, peer.latestMillis() - now, now);
        }
        if (goesByItsTimer() && now - askedMillis <= MAX_COUNTED_MILLIS) {
            long before = earliestOffset;
            checkTimer(peer, askedMillis, now);
            noteSetback(before, now);
        }
    }

    /** A time that two machines have reached has come. If it is past the late end, this one's monotonic clock has stood still. */
    private void makeUpForAStandstill(int node, long offset, long judgedOffset, long now) {
        boolean second = node != aheadNode && aheadNode != UNNAMED && now - aheadAtMillis <= MAX_COUNTED_MILLIS;
        long reached = Math.min(offset, Math.max(host.wallMillis() - now, second ? aheadOffset : NONE));
        noteIfAhead(node, offset, now);
        if (reached - lastLatestOffset > CLOSE_MILLIS) {
            lostMillis += reached - lastLatestOffset;
            moveLateEndTo(reached);
        }
        // It may be a step of all clocks, which the others have only heard of first. They then hold back from it too.
        long madeUp = Math.min(lostMillis, judgedOffset - earliestOffset);
        if (madeUp > CLOSE_MILLIS && goesByItsTimer()) {
            earliestOffset += madeUp;
            earliest.raiseTo(earliestOffset);
            lostMillis -= madeUp;
        }
    }

    private void noteIfAhead(int node, long offset, long now) {
        if (offset - (agreed ? lastLatestOffset : latestOffset) > CLOSE_MILLIS) {
            aheadNode = node;
            aheadOffset = offset;
            aheadAtMillis = now;
        }
    }

    /** Whether the registry has told the time in answer to a question that left after that moment. */
    public boolean hasHeardRegistrySince(long monotonicMillis) {
        return registryAskedMillis > monotonicMillis;
    }

    /** Whether the peer has kept a later time than this node would stamp by itself. If not, its word outweighs a bare clock. */
    public boolean isBehind(KeptTime peer) {
        long now = monotonicMillis(host);
        boolean behind = peer.latestMillis() - now - ownStampOffset(now) > CLOSE_MILLIS;
        if (!behind) {
            disputed.settle();
        }
        return behind;
    }

    /** Takes the time of day of a peer that has kept no time, and says whether events may be stamped. It moves nothing but the stamps. */
    public boolean heardOnlyAClock(int node, long clockMillis, long askedMillis) {
        long now = monotonicMillis(host);
        return disputed.heard(node, clockMillis - now, clockMillis - askedMillis, ownStampOffset(now), now);
    }

    /** No peer has confirmed the time since then. If one is ahead, stamping late is the lesser harm. */
    public void followLonePeer(long sinceMillis) {
        if (aheadOffset > (agreed ? lastLatestOffset : latestOffset) && aheadAtMillis >= sinceMillis) {
            moveLateEndTo(aheadOffset);
        }
    }

    /** Whether any other machine has said, since that moment, that more time had passed than the monotonic clock showed. */
    public boolean wasFoundBehindSince(long monotonicMillis) {
        return foundBehindMillis >= monotonicMillis || (aheadOffset != NONE && aheadAtMillis >= monotonicMillis);
    }

    private void noteBehind(long now) {
        if (foundBehindMillis == NONE || now - foundBehindMillis > Limits.ID_MEMORY_MILLIS) {
            behindSinceMillis = lateEndConfirmedAtMillis - CONFIRMED_MILLIS;
        }
        foundBehindMillis = now;
    }

    private void moveLateEndTo(long offset) {
        noteBehind(monotonicMillis(host));
        lastLatestOffset = offset;
        latestOffset = Math.max(latestOffset, offset);
    }

    /**
     * If this machine's timer is wrong, the others' are right. So an end that nobody has confirmed for a while moves out to
     * theirs. A small difference is left alone, or two nodes would push each other further out with every round trip.
     */
    private void checkTimer(KeptTime others, long askedMillis, long now) {
        if (!others.exists()) {
            return;
        }
        long low = others.earliestMillis() - askedMillis;
        long high = others.latestMillis() - now;
        if (!hasCome(low) && now - confirmedAtMillis > CONFIRMED_MILLIS) {
            earliestOffset = low;
        }
        if (hasCome(low)) {
            confirm(now);
        }
        if (lastLatestOffset >= high - CLOSE_MILLIS) {
            lateEndConfirmedAtMillis = now;
        } else if (now - lateEndConfirmedAtMillis > CONFIRMED_MILLIS) {
            moveLateEndTo(high);
        }
    }

    /** Whether the early end has come, or all but, by a time that others have reached. */
    private boolean hasCome(long othersOffset) {
        return earliestOffset <= othersOffset + CLOSE_MILLIS;
    }

    private void noteSetback(long beforeOffset, long now) {
        setbacks += earliestOffset < beforeOffset - CLOSE_MILLIS ? 1 : 0;
        if (earliestOffset < beforeOffset && beforeOffset != Long.MAX_VALUE) {
            takenBackFromMillis = Math.max(takenBackFromMillis, now + beforeOffset);
            // A timer cannot have gained more than it has run. The rest is a step of the clocks.
            gainedMillis += agreed
                    ? Math.min(beforeOffset - earliestOffset, Math.min(now - gainedAtMillis, MAX_GAIN_MILLIS))
                    : 0;
            gainedAtMillis = now;
        }
        // What was hidden far too early must show again. For a little, it is better to wait until it has expired.
        takenBackFromMillis = Math.min(takenBackFromMillis, now + atMostOffset() + CONFIRMED_MILLIS);
    }

    private void confirm(long now) {
        confirmedAtMillis = now;
        confirmedMillis = now + earliestOffset;
    }

    private void takeCarriedTime(Reading reading) {
        ClusterTime time = reading.time();
        if (time.carriedMillis() != 0) {
            long offset = time.carriedMillis() - reading.answeredMillis();
            long atMost = time.carriedMillis() - reading.askedMillis();
            if (carriedOffset == NONE || (time.carriedExactly() && !carriedExactly)) {
                carriedAtMostOffset = atMost;
            } else if (time.carriedExactly()) {
                carriedAtMostOffset = Math.min(carriedAtMostOffset, atMost);
            }
            carriedOffset = Math.min(Math.max(carriedOffset, offset), carriedAtMostOffset);
            carriedExactly |= time.carriedExactly();
        }
    }

    public void tick() {
        while (!recentlyWorked.isEmpty()
                && monotonicMillis(host) - recentlyWorked.element().monotonicMillis() >= Limits.ID_MEMORY_MILLIS) {
            workedLongAgoMillis = recentlyWorked.remove().registryMillis();
        }
        slowestOffset = slowest.add(agreed ? earliestOffset : lowestOffset, monotonicMillis(host));
        var _ = stampMillis(); // Notices if earlier stamps have come to lie in the future.
    }

    /** Notes the time by which a peer stamps. It may be another than this node's, if one of the two is out of touch. */
    public void heard(long peerStampMillis) {
        long now = monotonicMillis(host);
        long offset = peerStampMillis - now;
        if (offset < earliestOffset - PEER_SLACK_MILLIS) {
            slowestOffset = slowest.add(offset, now);
        } else if (offset > latestOffset + PEER_SLACK_MILLIS) {
            sawFutureMillis = now;
        }
    }

    /** It is at least this late. Ages are judged by it. */
    public long earliestMillis() {
        return read(earliestOffset);
    }

    /**
     * Another node, or this one before it booted, may have judged ages by a time as late as this. It is 0 unless the
     * clocks are far apart and nothing says which is right.
     */
    public long mayHaveJudgedByMillis() {
        long offset = carriedOffset == NONE ? latestOffset : Math.min(latestOffset, carriedOffset + MAX_OUTAGE_MILLIS);
        boolean inDoubt = !agreed && !carriedExactly && offset - earliestOffset > Limits.MAX_CLOCK_SKEW_MILLIS;
        return inDoubt ? read(offset) : 0;
    }

    /** For a stream that another node led last. */
    public Takeover takeOver() {
        lastTakeover = new Takeover(monotonicMillis(host), agreed ? stampMillis() : Long.MAX_VALUE);
        return lastTakeover;
    }

    /** For a stream that this process led last, and has forgotten since when. */
    public Takeover lastTakeover() {
        return lastTakeover;
    }

    /** For a stream that an earlier process of this node led last. */
    public Takeover boot() {
        return new Takeover(bootedMillis, Long.MAX_VALUE);
    }

    /**
     * The latest time by which ages may have been judged, by anyone before the takeover or by this node before its time
     * went back. No node goes by a time that has not come.
     */
    public long mayHaveHiddenByMillis(Takeover takeover) {
        // What was known at the takeover may have been from before a standstill that had yet to be found.
        boolean misled =
                takeover.monotonicMillis() >= behindSinceMillis && takeover.monotonicMillis() <= foundBehindMillis;
        long byOthers = Math.min(
                misled ? Long.MAX_VALUE : takeover.latestMillis(), takeover.monotonicMillis() + atMostOffset());
        return Math.max(byOthers, takenBackFromMillis);
    }

    private long atMostOffset() {
        if (agreed || carriedOffset == NONE) {
            return agreed ? lastLatestOffset : latestOffset;
        }
        // The carried time rests on one timer, which may have stood still.
        return Math.min(latestOffset, carriedOffset + MAX_OUTAGE_MILLIS);
    }

    /** What it tells the other nodes of its time. */
    public KeptTime kept() {
        return agreed ? new KeptTime(earliestMillis(), read(lastLatestOffset)) : KeptTime.NONE;
    }

    /** It is no later than this. */
    public long latestMillis() {
        return read(latestOffset);
    }

    /**
     * The time for an event's stamp. A step forward of the system's clock is followed until the others have overruled it,
     * since it may be the monotonic clock that is wrong: that stands still while a machine is suspended.
     */
    public long stampMillis() {
        long now = monotonicMillis(host);
        long offset = disputed.stampOffset(ownStampOffset(now));
        if (Math.max(offset, stampedOffset) > latestOffset + PEER_SLACK_MILLIS) {
            sawFutureMillis = now;
        }
        stampedOffset = offset;
        return now + offset;
    }

    private long ownStampOffset(long now) {
        long own = host.wallMillis() - now;
        boolean followed = own > Math.max(comparedOffset + CLOSE_MILLIS, latestOffset)
                || (own >= latestOffset && own - latestOffset <= CLOSE_MILLIS);
        return followed ? own : latestOffset;
    }

    /** The time by which ids are forgotten: that moment of the monotonic clock, less what other machines have shown it to gain. */
    public long forIds(long monotonicMillis) {
        return monotonicMillis - gainedMillis;
    }

    /** Whatever was stored within {@link Limits#ID_MEMORY_MILLIS} has a stamp from this time on, whichever clock was right. */
    public long retriesSinceMillis() {
        long now = monotonicMillis(host);
        long since = now + slowestOffset - Limits.ID_MEMORY_MILLIS;
        return now - bootedMillis < Limits.ID_MEMORY_MILLIS ? Math.min(since, inheritedSinceMillis) : since;
    }

    /**
     * Whether the stream's last forced recovery lost the ids of deleted events, and their retries may still come. The
     * registry's clock may have run fast, so either this machine's timer or the time of day must also show that they cannot.
     * Without the registry it takes both, the system's clock, which no timer carries, and a peer that confirms the time.
     */
    public boolean isBlindToRetries(StreamRecord record) {
        ForcedRecovery recovery = record.recovery();
        if (recovery.blindUntilMillis() == 0) {
            return false;
        }
        boolean overByTimer = workedLongAgoMillis >= recovery.blindUntilMillis() - Limits.ID_MEMORY_MILLIS;
        boolean overByDay = earliestMillis() >= recovery.blindUntilWallMillis();
        boolean overByOwnClock = host.wallMillis() >= recovery.blindUntilWallMillis();
        return registryWorkedMillis >= recovery.blindUntilMillis()
                ? !overByTimer && !overByDay
                : !(overByTimer && overByDay && overByOwnClock && isConfirmed() && goesByItsTimer());
    }

    /** Whether something that was stamped within {@link Limits#ID_MEMORY_MILLIS} may lie in the future. */
    public boolean mayHaveFutureStamps() {
        return monotonicMillis(host) - sawFutureMillis <= Limits.ID_MEMORY_MILLIS;
    }

    /** Whether the registry has told it a time that was once agreed, and has been kept without a gap since. */
    public boolean isCarriedExactly() {
        return carriedExactly;
    }

    /** Whether the clocks have agreed once, and another machine has just confirmed that {@link #earliestMillis} has come. */
    public boolean isConfirmed() {
        return agreed && monotonicMillis(host) - confirmedAtMillis <= CONFIRMED_MILLIS;
    }

    /** Whether some clock other than this machine's has had a say. Until then nothing may be stamped or judged for an age limit. */
    public boolean isCorroborated() {
        return corroborated;
    }

    /** Whether most of the clocks have been heard for long enough that events may be freed by their age, which cannot be undone. */
    public boolean isSettled() {
        return backedForMillis >= Limits.ID_MEMORY_MILLIS;
    }

    /** The time by which they are freed, or 0. Without a lasting agreement it is one that most of the clocks have passed. */
    public long settledMillis() {
        if (agreedForMillis >= Limits.ID_MEMORY_MILLIS) {
            return Math.min(earliestMillis(), confirmedMillis);
        }
        return isSettled() ? Math.min(earliestMillis(), backedAtMillis + backedOffset) : 0;
    }

    /** How often {@link #earliestMillis} has gone back. What was found to have expired before then may not have. */
    public long setbacks() {
        return setbacks;
    }

    private long read(long offset) {
        return monotonicMillis(host) + offset;
    }

    /**
     * The answer was true at some moment while it was awaited. A clock that is close says which, but cannot move the time
     * beyond that. Otherwise it is taken to have been true at the moment that errs on the safe side.
     */
    private static long offsetOf(long timeMillis, Reading reading, long own, long safeMillis) {
        return isClose(own, timeMillis, reading)
                ? Math.clamp(own, timeMillis - reading.answeredMillis(), timeMillis - reading.askedMillis())
                : timeMillis - safeMillis;
    }

    private static boolean isClose(long offset, long timeMillis, Reading reading) {
        return reading.isPrompt()
                && offset >= timeMillis - reading.answeredMillis() - CLOSE_MILLIS
                && offset <= timeMillis - reading.askedMillis() + CLOSE_MILLIS;
    }
}
