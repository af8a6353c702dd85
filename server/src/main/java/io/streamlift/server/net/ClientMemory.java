package io.streamlift.server.net;

import java.util.concurrent.atomic.AtomicLong;

/** What all client connections together hold in unfinished requests and unsent answers. Any thread. */
final class ClientMemory {
    private final long budgetBytes;
    private final AtomicLong heldBytes = new AtomicLong();

    ClientMemory(long budgetBytes) {
        this.budgetBytes = budgetBytes;
    }

    void add(long bytes) {
        heldBytes.addAndGet(bytes);
    }

    long heldBytes() {
        return heldBytes.get();
    }

    /** Connections with a backlog should be given nothing more. */
    boolean isTight() {
        return heldBytes.get() > budgetBytes / 2;
    }

    /** Connections that hold much must go. */
    boolean isSpent() {
        return heldBytes.get() > budgetBytes;
    }
}
