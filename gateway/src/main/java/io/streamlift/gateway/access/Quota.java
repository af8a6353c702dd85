package io.streamlift.gateway.access;

import io.streamlift.protocol.access.TokenLimits;
import io.streamlift.protocol.client.Response;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;

/**
 * What one token uses of this node, over all three APIs, and what it may use. A request is charged once, by the port that it enters and
 * before anything is done for it. Pages and deliveries are charged as they leave. Any thread may use this.
 *
 * <p>A tail that is behind takes each byte as soon as the limit allows it, and a request would never find one. So while tails keep the token in
 * debt, requests may still use half of its limit, and the tails pause for as much longer.
 */
public final class Quota {
    private final String name;
    private final boolean metered;
    private final LongSupplier nanoTime;
    private final Turns turns = new Turns(this);
    private final LongAdder requestsAdmitted = new LongAdder();
    private final LongAdder requestsRefused = new LongAdder();
    private final LongAdder bytesMoved = new LongAdder();

    private volatile TokenBucket requests;
    private volatile TokenBucket bytes;

    /** Half the limit of bytes, charged only for requests and their pages. It is never deeper in debt than {@link #bytes}. */
    private volatile TokenBucket besideTails;

    private volatile int weight = TokenLimits.NONE.weight();

    // Set by Shares.
    final AtomicInteger busyConnections = new AtomicInteger();
    volatile int period;
    volatile double windowFactor = 1;

    /** What the token has used since this node started. */
    public record Usage(long token, long requests, long refused, long bytes) {}

    /** One that is not {@code metered} counts and limits nothing. */
    Quota(String name, boolean metered, LongSupplier nanoTime) {
        this.name = name;
        this.metered = metered;
        this.nanoTime = nanoTime;
        requests = new TokenBucket(TokenLimits.UNLIMITED, nowNanos());
        bytes = requests;
        besideTails = requests;
    }

    /**
     * Charges a request that carries so many bytes.
     *
     * @throws Denial if the token is over a limit. Nothing is charged then
     */
    public void admit(long carriedBytes) {
        if (!metered) {
            return;
        }
        if (requests.isLimited() || bytes.isLimited()) {
            takeFromBuckets(carriedBytes);
        }
        requestsAdmitted.increment();
        bytesMoved.add(carriedBytes);
    }

    /**
     * Charges a further part of an admitted request as a request of its own. Its bytes have been paid for.
     *
     * @throws Denial if the token is over its limit of requests
     */
    public void admitAnotherPart() {
        if (!metered) {
            return;
        }
        if (requests.isLimited()) {
            takeOneRequest();
        }
        requestsAdmitted.increment();
    }

    /** Charges bytes that have been sent to one of the token's tails. */
    public void sent(long sentBytes) {
        if (metered) {
            bytesMoved.add(sentBytes);
            if (bytes.isLimited()) {
                bytes.take(sentBytes, nowNanos());
            }
        }
    }

    /** Charges the answer to a read. */
    void pageSent(long pageBytes) {
        if (metered) {
            bytesMoved.add(pageBytes);
            if (bytes.isLimited()) {
                takeForRequest(pageBytes, nowNanos());
            }
        }
    }

    /** For how long a request must wait for bytes, or 0. It does not wait for those that it has been charged itself. */
    long waitNanos(long chargedBytes) {
        TokenBucket all = bytes;
        if (!all.isLimited()) {
            return 0;
        }
        long nowNanos = nowNanos();
        return Math.min(
                all.emptyNanosWithout(chargedBytes, nowNanos), besideTails.emptyNanosWithout(chargedBytes, nowNanos));
    }

    /** For how long the token's tails must pause, or 0. */
    public long pauseNanos() {
        TokenBucket bucket = bytes;
        return bucket.isLimited() ? bucket.emptyNanos(nowNanos()) : 0;
    }

    /** How many such pauses have begun under the present limit. */
    public long timesPaused() {
        return bytes.timesEmptied();
    }

    public Turns turns() {
        return turns;
    }

    /** Counts a native connection as busy, once in each period. Returns the period, which it must bring next time. */
    public int noteBusy(int countedIn) {
        int present = period;
        if (present != countedIn) {
            busyConnections.incrementAndGet();
        }
        return present;
    }

    /** What one of the token's connections gets of a window that the node has cut, so that more connections win nothing. */
    public int shareOf(int window) {
        return window == Response.Window.MOST
                ? window
                : Math.clamp(Math.round(window * windowFactor), 1, Response.Window.MOST);
    }

    /** A rate that stays the same keeps its debt. */
    void limitTo(TokenLimits limits) {
        if (limits.requestsPerSecond() != requests.perSecond) {
            requests = new TokenBucket(limits.requestsPerSecond(), nowNanos());
        }
        if (limits.bytesPerSecond() != bytes.perSecond) {
            besideTails = new TokenBucket(Math.ceilDiv(limits.bytesPerSecond(), 2), nowNanos());
            bytes = new TokenBucket(limits.bytesPerSecond(), nowNanos());
        }
        weight = limits.weight();
    }

    int weight() {
        return weight;
    }

    boolean limitsBytes() {
        return bytes.isLimited();
    }

    long bytesPerSecond() {
        return bytes.perSecond;
    }

    long nowNanos() {
        return nanoTime.getAsLong();
    }

    long requestCount() {
        return requestsAdmitted.sum();
    }

    Usage usage(long token) {
        return new Usage(token, requestsAdmitted.sum(), requestsRefused.sum(), bytesMoved.sum());
    }

    /** For a request that has not had its turn in time. */
    Denial refuseWaiting() {
        long waitNanos = waitNanos(0);
        if (waitNanos > 0) {
            return refuse(bytes, "bytes", waitNanos);
        }
        requestsRefused.increment();
        return Denial.refused("too many large requests of " + name + " are waiting for their turn");
    }

    private synchronized void takeFromBuckets(long carriedBytes) {
        long nowNanos = nowNanos();
        long noRequestsNanos = requests.emptyNanos(nowNanos);
        long noBytesNanos = waitNanos(0);
        if (noRequestsNanos > noBytesNanos) {
            throw refuse(requests, "requests", noRequestsNanos);
        }
        if (noBytesNanos > 0) {
            throw refuse(bytes, "bytes", noBytesNanos);
        }
        requests.take(1, nowNanos);
        takeForRequest(carriedBytes, nowNanos);
    }

    private void takeForRequest(long amount, long nowNanos) {
        bytes.take(amount, nowNanos);
        besideTails.take(amount, nowNanos);
        besideTails.fillNoLaterThan(bytes);
    }

    private synchronized void takeOneRequest() {
        long nowNanos = nowNanos();
        long noRequestsNanos = requests.emptyNanos(nowNanos);
        if (noRequestsNanos > 0) {
            throw refuse(requests, "requests", noRequestsNanos);
        }
        requests.take(1, nowNanos);
    }

    private Denial refuse(TokenBucket empty, String what, long forNanos) {
        requestsRefused.increment();
        return Denial.limited(name + " is over its limit of " + empty.perSecond + " " + what + " a second", forNanos);
    }
}
