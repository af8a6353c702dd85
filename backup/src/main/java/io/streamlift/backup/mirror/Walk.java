package io.streamlift.backup.mirror;

import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Goes through a listing in name order, with a bounded number of tasks under way. A long task holds up no other. */
final class Walk {
    /** What is to be done for one page of the listing. The last has no name to resume after. */
    record Page(
            List<Supplier<CompletableFuture<?>>> tasks,
            @Nullable StreamName resumeAfter) {}

    private static final class Open {
        final @Nullable StreamName resumeAfter;
        final Iterator<Supplier<CompletableFuture<?>>> unbegun;
        int unfinished;

        Open(Page page) {
            resumeAfter = page.resumeAfter();
            unbegun = page.tasks().iterator();
            unfinished = page.tasks().size();
        }
    }

    private final int tasksAtOnce;
    private final Function<@Nullable StreamName, CompletableFuture<Page>> pageAfter;
    private final ArrayDeque<Open> open = new ArrayDeque<>();
    private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
    private @Nullable StreamName listedThrough;
    private @Nullable StreamName doneThrough;
    private int running;
    private boolean listing;
    private boolean hasListedAll;
    private boolean advancing;

    Walk(
            int tasksAtOnce,
            @Nullable StreamName after,
            Function<@Nullable StreamName, CompletableFuture<Page>> pageAfter) {
        this.tasksAtOnce = tasksAtOnce;
        this.pageAfter = pageAfter;
        listedThrough = after;
        doneThrough = after;
    }

    /** It fails as soon as a page or a task does. */
    CompletableFuture<Boolean> run() {
        advance();
        return ended;
    }

    /** Begins nothing more, and ends with false. */
    void stop() {
        ended.complete(false);
    }

    /** A later walk may begin after this. */
    @Nullable
    StreamName doneThrough() {
        return doneThrough;
    }

    private void advance() {
        // A task may end at once, and so come back here.
        if (advancing) {
            return;
        }
        advancing = true;
        while (!ended.isDone() && running < tasksAtOnce && !listing) {
            if (!open.isEmpty() && open.getLast().unbegun.hasNext()) {
                begin(open.getLast());
            } else if (hasListedAll) {
                break;
            } else {
                list();
            }
        }
        advancing = false;
        while (!open.isEmpty() && open.getFirst().unfinished == 0) {
            StreamName last = open.remove().resumeAfter;
            doneThrough = last == null ? doneThrough : last;
        }
        if (hasListedAll && open.isEmpty()) {
            ended.complete(true);
        }
    }

    private void begin(Open page) {
        running++;
        unlessFailed(page.unbegun.next().get().thenRun(() -> {
            running--;
            page.unfinished--;
            advance();
        }));
    }

    private void list() {
        listing = true;
        unlessFailed(pageAfter.apply(listedThrough).thenAccept(page -> {
            listing = false;
            open.add(new Open(page));
            listedThrough = page.resumeAfter();
            hasListedAll = listedThrough == null;
            advance();
        }));
    }

    private void unlessFailed(CompletableFuture<?> step) {
        var _ = step.whenComplete((_, failure) -> {
            if (failure != null) {
                ended.completeExceptionally(failure);
            }
        });
    }
}
