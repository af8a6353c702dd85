package io.streamlift.protocol.budget;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * One bound on the heap that several {@link Budget}s stand for. Any of them may be full while the others are quiet. When together they
 * are over the bound, the one that holds the most evicts, as if it were full.
 */
final class BudgetPool {
    /** A budget that holds less than this fraction of the pool evicts nothing for the others, and may always pin. */
    private static final int SPARED_FRACTION = 32;

    final long capacityBytes;
    private final List<Budget> budgets = new CopyOnWriteArrayList<>();

    BudgetPool(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** A budget of so many units, each of which takes that much of the heap. */
    Budget add(long units, double heapBytesEach) {
        Budget budget = new Budget(units, this, heapBytesEach);
        budgets.add(budget);
        return budget;
    }

    /** It takes the budgets' locks one at a time, so the caller must hold none. */
    void evictExcess() {
        while (usedBytes() > capacityBytes) {
            Budget largest = Collections.max(budgets, Comparator.comparingDouble(Budget::evictableHeapBytes));
            if (!largest.evictOneIfOver(capacityBytes / SPARED_FRACTION)) {
                return;
            }
        }
    }

    /**
     * What one budget pins leaves a fifth of the pool, what all pin leaves about a tenth, and each caller leaves some to the others. A budget
     * that has pinned more than any could evict takes no room from them. This takes no lock.
     *
     * @param pinnedBytes what the budget would then have pinned, and {@code callersBytes} how much of that for the one who asks
     * @param addedBytes by how much the pool would grow
     */
    boolean letsPin(Budget asker, double pinnedBytes, double callersBytes, double addedBytes) {
        if (pinnedBytes * SPARED_FRACTION <= capacityBytes) {
            return true;
        }
        double allPinnedBytes = pinnedBytes;
        double mostEvictableBytes = 0;
        for (Budget budget : budgets) {
            allPinnedBytes += budget.equals(asker) ? 0 : budget.pinnedHeapBytes();
            mostEvictableBytes = Math.max(mostEvictableBytes, budget.evictableHeapBytes());
        }
        boolean wouldEvict = addedBytes > 0 && usedBytes() + addedBytes > capacityBytes;
        return pinnedBytes + callersBytes / 12 <= 0.8 * capacityBytes
                && allPinnedBytes <= 0.9 * capacityBytes
                && !(wouldEvict && pinnedBytes > mostEvictableBytes);
    }

    double unpinnedBytes() {
        double bytes = (double) capacityBytes;
        for (Budget budget : budgets) {
            bytes -= budget.pinnedHeapBytes();
        }
        return bytes;
    }

    double usedBytes() {
        double bytes = 0;
        for (Budget budget : budgets) {
            bytes += budget.usedHeapBytes();
        }
        return bytes;
    }
}
