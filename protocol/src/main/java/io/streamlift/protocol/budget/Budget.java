package io.streamlift.protocol.budget;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A limit on one resource that all callers share: connections, calls or bytes. Each connection, request or call holds
 * its part as a {@link Share}. When the budget is full a share is evicted. Refusing the newcomer instead would let a
 * caller that never finishes anything lock everyone else out.
 *
 * <p>The victim is chosen in two steps:
 *
 * <ol>
 *   <li>The caller: the anonymous ones, while together they hold more than an eighth, and otherwise the identified
 *       caller that holds the most. They keep that eighth because every connection starts out anonymous.
 *   <li>Of that caller's shares, the one that has gone longest without progress, passing over any that is less than
 *       half their average size. The largest is passed over too while it is making progress, so that one request
 *       finishes however many are arriving at once.
 * </ol>
 */
public final class Budget {
    private static final Object ANONYMOUS = new Object();
    private static final int ANONYMOUS_FRACTION = 8;

    /** A share of at most this fraction of the capacity is too small to be held back while evictions complete. */
    private static final int SMALL_FRACTION = 4096;

    private static final long PROGRESS_NANOS = 1_000_000_000;

    private final long capacity;
    private final BudgetPool pool;
    private final double heapBytesEach;

    /** The callers that hold anything, by identity. */
    private final Map<Object, Account> accounts = new HashMap<>();

    /** Changed only under the lock, but read without it. */
    private final AtomicLong used = new AtomicLong();

    /** The same. */
    private final AtomicLong pinned = new AtomicLong();

    /** What evicted shares held, until they are closed. It is no longer {@link #used}, but has not yet been freed. */
    private long draining;

    public Budget(long capacity) {
        this(capacity, new BudgetPool(Long.MAX_VALUE), 0);
    }

    Budget(long capacity, BudgetPool pool, double heapBytesEach) {
        this.capacity = capacity;
        this.pool = pool;
        this.heapBytesEach = heapBytesEach;
    }

    /** A budget of one unit for each {@code heapBytesEach} of this JVM's largest heap, within the given range. */
    public static Budget ofHeap(long heapBytesEach, long least, long most) {
        return new Budget(Math.max(least, Math.min(Runtime.getRuntime().maxMemory() / heapBytesEach, most)));
    }

    /**
     * Opens an empty, anonymous share, which must be closed in the end even if it is evicted.
     *
     * @param evict run at most once, on any thread and under the budget's lock, so it must not block
     */
    public Share open(Runnable evict) {
        return new Share(evict);
    }

    public long capacity() {
        return capacity;
    }

    public long used() {
        return used.get();
    }

    /**
     * Whether so much more could be held with little risk of an eviction. The budget must stay half empty, and within a quarter of what
     * its pool has not pinned, so that another is likely to be the largest when the pool fills. This takes no lock.
     */
    public boolean hasSpareRoomFor(long more) {
        long wanted = used() + more;
        return wanted <= capacity / 2 && heapBytesEach * wanted <= pool.unpinnedBytes() / 4;
    }

    double usedHeapBytes() {
        return heapBytesEach * used();
    }

    double pinnedHeapBytes() {
        return heapBytesEach * pinned.get();
    }

    double evictableHeapBytes() {
        return heapBytesEach * (used() - pinned.get());
    }

    /** Says whether it did. */
    synchronized boolean evictOneIfOver(long heapBytes) {
        boolean isOver = evictableHeapBytes() > heapBytes;
        if (isOver) {
            Account account = chooseAccount();
            // Small requests must not go in place of one that is larger than all of them together.
            if (account.frontRunner != null && 2 * account.frontRunner.amount > account.evictable) {
                account.frontRunner = null;
            }
            account.stalest().evict();
        }
        return isOver;
    }

    private void evictExcess() {
        while (used() > capacity) {
            chooseAccount().stalest().evict();
        }
    }

    /** Pinned shares never fill the budget, so while it is exceeded some account has a share that can be evicted. */
    private Account chooseAccount() {
        Account anonymous = accounts.get(ANONYMOUS);
        long anonymousAmount = anonymous == null ? 0 : anonymous.evictable;
        boolean noOtherChoice = anonymousAmount == used() - pinned.get();
        if (noOtherChoice || anonymousAmount > Math.min(capacity, used()) / ANONYMOUS_FRACTION) {
            return requireNonNull(anonymous);
        }
        return Collections.max(
                accounts.values(),
                Comparator.comparingLong(account -> account.equals(anonymous) ? 0 : account.evictable));
    }

    /** What one caller holds. */
    private static final class Account {
        /** The shares that can be evicted, in the order in which they last made progress. */
        final Set<Share> queue = new LinkedHashSet<>();

        long evictable;
        long pinned;
        long draining;

        /** The share that has grown largest in parts, if it is still in the queue, and when it last did grow. */
        @Nullable
        Share frontRunner;

        long frontRunnerGrewNanos;

        void grew(Share share) {
            if (frontRunner == null || !queue.contains(frontRunner) || share.amount >= frontRunner.amount) {
                frontRunner = share;
                frontRunnerGrewNanos = System.nanoTime();
            }
        }

        /** The "second chance" approximation of least recently used, which lets {@link Share#touch} take no lock. */
        Share stalest() {
            Share spared = frontRunner != null
                            && queue.size() > 1
                            && queue.contains(frontRunner)
                            && System.nanoTime() - frontRunnerGrewNanos < PROGRESS_NANOS
                    ? frontRunner
                    : null;
            long total = evictable - (spared == null ? 0 : spared.amount);
            int count = queue.size() - (spared == null ? 0 : 1);
            for (int chances = queue.size(); ; chances--) {
                Share first = queue.iterator().next();
                if (!first.equals(spared) && 2 * first.amount * count >= total && !(first.touched && chances > 0)) {
                    return first;
                }
                first.touched = false;
                queue.remove(first);
                queue.add(first);
            }
        }
    }

    private enum State {
        EVICTABLE,
        PINNED,
        EVICTED,
        CLOSED
    }

    /** What one connection, request or call holds. Once it is evicted or closed, only {@link #close} has any effect. */
    public final class Share {
        private final Runnable onEvicted;
        private volatile Object identity = ANONYMOUS;
        private long amount;
        private volatile State state = State.EVICTABLE;

        /** Written without the lock. A write that is missed costs the share one second chance. */
        private boolean touched;

        private Share(Runnable onEvicted) {
            this.onEvicted = onEvicted;
        }

        /** Charges the share to a caller, which counts as progress. Equal identities are one caller. */
        public Share identify(Object caller) {
            synchronized (Budget.this) {
                if (!isClosed()) {
                    long held = amount;
                    add(-held);
                    identity = caller;
                    add(held);
                }
                return this;
            }
        }

        /** Does as {@link #identify} with the caller of another share, which may be of another budget. */
        public Share identifyAs(Share other) {
            return identify(other.identity);
        }

        /** Takes more, and evicts as many shares as that needs. Returns false if this share is among them. */
        public boolean hold(long more) {
            synchronized (Budget.this) {
                if (isClosed()) {
                    return false;
                }
                if (state == State.PINNED) {
                    throw new IllegalStateException("a pinned share grows only by pin()");
                }
                // A caller must not be able to take memory faster than its evicted shares give it back.
                boolean outrunsEviction = draining > capacity
                        && amount + more > Math.max(1, capacity / SMALL_FRACTION)
                        && accounts.containsKey(identity)
                        && accounts.get(identity).draining > 0;
                if (outrunsEviction) {
                    evict();
                } else {
                    add(more);
                    if (more > 0 && amount > more) {
                        requireNonNull(accounts.get(identity)).grew(this);
                    }
                    evictExcess();
                }
            }
            pool.evictExcess();
            return !isClosed();
        }

        /**
         * Takes more, and exempts the whole share from eviction. This is for what the server will release by itself,
         * whatever the caller does. Returns false, and changes nothing, if the share would take more than half of what
         * is not yet pinned. So large requests are refused before small ones, and no caller can pin over four fifths.
         */
        public boolean pin(long more) {
            synchronized (Budget.this) {
                if (!mayPin(more)) {
                    return false;
                }
                become(State.PINNED, amount + more);
                evictExcess();
            }
            pool.evictExcess();
            return true;
        }

        /** Gives some back, which counts as progress. */
        public void release(long fewer) {
            synchronized (Budget.this) {
                if (!isClosed() && fewer > 0) {
                    become(state, amount - fewer);
                }
            }
        }

        /** Whether {@link #pin} would succeed now. */
        public boolean mayPin(long more) {
            synchronized (Budget.this) {
                long wanted = amount + more;
                long already = state == State.PINNED ? amount : 0;
                Account account = accounts.get(identity);
                long callers = account == null ? 0 : account.pinned - already;
                return !isClosed()
                        && 2 * wanted <= capacity - (pinned.get() - already) - callers / 4
                        && pool.letsPin(
                                Budget.this,
                                heapBytesEach * (pinned.get() - already + wanted),
                                heapBytesEach * (callers + wanted),
                                heapBytesEach * more);
            }
        }

        /** Opens another share of the same budget and caller, which is only to be pinned. */
        public Share openForPinning() {
            return open(() -> {}).identifyAs(this);
        }

        /** Records progress. It costs one plain write. */
        public void touch() {
            touched = true;
        }

        /** Whether it has been evicted or closed. */
        public boolean isClosed() {
            return state == State.EVICTED || state == State.CLOSED;
        }

        public void close() {
            synchronized (Budget.this) {
                become(State.CLOSED, 0);
            }
        }

        /** Evicts it, unless it has been evicted or closed. */
        public void evict() {
            synchronized (Budget.this) {
                if (!isClosed()) {
                    become(State.EVICTED, amount);
                    onEvicted.run();
                }
            }
        }

        /** An evictable share goes to the back of its account's queue. */
        private void become(State next, long nextAmount) {
            add(-amount);
            state = next;
            add(nextAmount);
        }

        private void add(long delta) {
            if (delta == 0) {
                return;
            }
            Account account = accounts.computeIfAbsent(identity, key -> new Account());
            amount += delta;
            if (state == State.EVICTED) {
                draining += delta;
                account.draining += delta;
            } else if (state == State.PINNED) {
                pinned.addAndGet(delta);
                account.pinned += delta;
            } else {
                account.evictable += delta;
            }
            used.addAndGet(state == State.EVICTED ? 0 : delta);
            if (state == State.EVICTABLE && amount > 0) {
                account.queue.add(this);
            } else {
                account.queue.remove(this);
            }
            if (account.evictable + account.pinned + account.draining == 0) {
                accounts.remove(identity);
            }
        }
    }
}
