package io.streamlift.feed.core;

import io.streamlift.feed.item.FeedItem;
import java.util.ArrayList;
import java.util.List;

/**
 * One spell in which a worker may begin to handle a partition's items. It ends when the worker stops reading the partition, and also when
 * an item is to begin after the lease may have expired, as after a pause. Items wait on other threads, so any thread may use it.
 *
 * <p>While another worker asks for the partition, the spell ends as soon as the application has none of its items. To bring that about it
 * puts new ones off, but only for a while, or one slow item would hold up the whole partition. It tries again once the slow ones are done.
 */
final class Tenure {
    /** It doubles with each attempt, so that a partition whose items are all slow is handed over too. */
    private static final long FIRST_PATIENCE_MILLIS = 1_000;

    private final Driver driver;
    private final Handler handler;
    private final Runnable itemEnded;

    /** The steps that a partition may have under way bound it. */
    private final List<Item> putOff = new ArrayList<>();

    private long untilMillis;
    private int running;
    private boolean ended;
    private boolean draining;
    private long drainUntilMillis;
    private long patienceMillis = FIRST_PATIENCE_MILLIS;
    private int failedDrains;

    /** How many of the items that outlasted the last attempt are still running. */
    private int slow;

    /** {@code itemEnded} runs on the core's thread. */
    Tenure(Driver driver, Handler handler, long untilMillis, Runnable itemEnded) {
        this.driver = driver;
        this.handler = handler;
        this.untilMillis = untilMillis;
        this.itemEnded = itemEnded;
    }

    /** On the core's thread. */
    void tick(long safeUntilMillis, boolean isAskedFor) {
        for (Item item : advance(safeUntilMillis, isAskedFor)) {
            handler.handle(item.item, item);
        }
    }

    /** Returns the items to hand over again. */
    private synchronized List<Item> advance(long safeUntilMillis, boolean isAskedFor) {
        untilMillis = safeUntilMillis;
        if (!isAskedFor) {
            draining = false;
        } else if (running == 0) {
            ended = true;
        } else if (!draining && slow == 0) {
            draining = true;
            drainUntilMillis = driver.nowMillis() + patienceMillis;
        } else if (draining && driver.nowMillis() >= drainUntilMillis) {
            draining = false;
            patienceMillis *= 2;
            failedDrains++;
            slow = running;
        }
        if (draining || ended || putOff.isEmpty()) {
            return List.of();
        }
        List<Item> again = List.copyOf(putOff);
        putOff.clear();
        return again;
    }

    synchronized void end() {
        ended = true;
    }

    synchronized boolean hasEnded() {
        return ended;
    }

    /** Whether it has ended, and the application has finished every item that it began. */
    synchronized boolean isOver() {
        return ended && running == 0;
    }

    /** Gives the application the item, unless the spell has ended. */
    void hand(FeedItem item, Runnable noteHandled) {
        if (!hasEnded()) {
            handler.handle(item, new Item(item, noteHandled));
        }
    }

    private final class Item implements Receipt {
        private final FeedItem item;
        private final Runnable noteHandled;
        private boolean begun;
        private int failedDrainsBefore;

        Item(FeedItem item, Runnable noteHandled) {
            this.item = item;
            this.noteHandled = noteHandled;
        }

        @Override
        public boolean begin() {
            synchronized (Tenure.this) {
                ended |= driver.nowMillis() >= untilMillis;
                begun = !ended && !draining;
                if (begun) {
                    running++;
                    failedDrainsBefore = failedDrains;
                } else if (!ended) {
                    putOff.add(this);
                }
                return begun;
            }
        }

        @Override
        public void handled() {
            driver.guard().execute(noteHandled);
            abandoned();
        }

        @Override
        public void abandoned() {
            synchronized (Tenure.this) {
                running -= begun ? 1 : 0;
                slow -= begun && failedDrainsBefore < failedDrains ? 1 : 0;
                begun = false;
            }
            driver.guard().execute(itemEnded);
        }
    }
}
