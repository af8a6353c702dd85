package io.streamlift.kurrent.grpc;

import java.util.LinkedHashSet;

/**
 * One bound on the bytes that all calls hold, coming in or going out. When it is passed, the calls that have gone
 * longest without letting go of any are ended. Refusing the newest instead would let a few callers that never finish a
 * message, or never read one, shut everybody else out.
 */
final class Memory {
    private final long limitBytes;

    /** The accounts that hold anything, by when they last made progress. */
    private final LinkedHashSet<Account> holders = new LinkedHashSet<>();

    private long totalBytes;

    Memory(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** {@code evict} is run at most once, on any thread and under a lock, so it must only hand work on. */
    Account open(Runnable evict) {
        return new Account(evict);
    }

    synchronized long heldBytes() {
        return totalBytes;
    }

    /** One call's share. Once it is closed or evicted it counts nothing. */
    final class Account {
        private final Runnable evict;
        private long bytes;
        private volatile boolean closed;

        private Account(Runnable evict) {
            this.evict = evict;
        }

        void hold(long more) {
            synchronized (Memory.this) {
                if (closed || more == 0) {
                    return;
                }
                bytes += more;
                totalBytes += more;
                holders.add(this);
                while (totalBytes > limitBytes) {
                    Account stalest = holders.getFirst();
                    stalest.close();
                    stalest.evict.run();
                }
            }
        }

        void release(long fewer) {
            synchronized (Memory.this) {
                if (closed || fewer == 0) {
                    return;
                }
                bytes -= fewer;
                totalBytes -= fewer;
                holders.remove(this);
                if (bytes > 0) {
                    holders.add(this);
                }
            }
        }

        boolean isClosed() {
            return closed;
        }

        void close() {
            synchronized (Memory.this) {
                release(bytes);
                closed = true;
            }
        }
    }
}
