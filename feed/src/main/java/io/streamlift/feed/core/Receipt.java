package io.streamlift.feed.core;

/** Comes with each item. It keeps two workers from handling the items of one partition at once. */
public interface Receipt {
    /**
     * To be called on any thread, just before the application sees the item. If the answer is no, the worker may have lost the partition,
     * and the item must be dropped. It comes again, here or at another worker. Otherwise the partition stays with this worker until one of the methods below is called.
     */
    boolean begin();

    /** On the core's thread. Until then, the item's stream gives no other. */
    void handled();

    /** On the core's thread, for a worker that is closing. The item comes again to the next. */
    void abandoned();
}
