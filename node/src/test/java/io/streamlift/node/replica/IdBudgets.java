package io.streamlift.node.replica;

import io.streamlift.node.memory.AmpleMemory;

/** Lets tests of other packages spend an {@link IdBudget}, as the replica cache does. */
public final class IdBudgets {
    private static final long SMALLEST_BYTES = 4 << 20;

    private IdBudgets() {}

    public static IdBudget smallestWithFree(long freeBytes) {
        IdBudget budget = new IdBudget(AmpleMemory.ofNode(), 2 * SMALLEST_BYTES);
        budget.charge(SMALLEST_BYTES - freeBytes);
        return budget;
    }

    public static void charge(IdBudget budget, long bytes) {
        budget.charge(bytes);
    }
}
