package io.streamlift.backup.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PageBudgetTest {
    @Test
    void aPageIsHeldUntilItsWorkEndsInAnyWay() {
        PageBudget budget = new PageBudget();
        List<CompletableFuture<Boolean>> begun = new ArrayList<>();
        for (int i = 0; i < 512; i++) {
            var _ = budget.holding(1 << 20, () -> {
                begun.add(new CompletableFuture<>());
                return begun.getLast();
            });
        }
        assertThat(begun).hasSize(32);

        begun.get(0).complete(true);
        begun.get(1).completeExceptionally(MirrorException.passing("no answer"));

        assertThat(begun).hasSize(34);
    }
}
