package io.streamlift.client;

/**
 * Hears one subscription, on one of the client's I/O threads, so it must not block. A listener with slow work to do
 * calls {@link EventBatch#hold} and does it elsewhere. One that throws has its subscription ended.
 */
public interface SubscriptionListener {
    /** The subscription is open, and every event from this position on will come. Called once, before any events. */
    default void onOpen(long from) {}

    /** The same, with where the stream ended then. A position beyond that end cannot be {@linkplain StreamliftClient#resume resumed}. */
    default void onOpen(long from, long end) {
        onOpen(from);
    }

    /** Whether to call {@link #onStart}. The node must then read one event, unless the subscription resumes from a checkpoint. */
    default boolean wantsStart() {
        return false;
    }

    /** What to store until the first event has been handled. It comes just before {@link #onOpen}, if this listener {@link #wantsStart}. */
    default void onStart(Checkpoint start) {}

    /**
     * The stream was recovered by force in this epoch. It comes before {@link #onOpen}, and again if the subscription outlasts another
     * recovery. A {@link Checkpoint} has it already. A listener that stores bare positions keeps it with each from now on, for {@link
     * StreamliftClient#resume(String, long, int, boolean, SubscriptionListener)}.
     */
    default void onRecoveryEpoch(int epoch) {}

    /** The next events were deleted, or expired, before they could be delivered. The next batch starts here. */
    default void onSkip(long to) {}

    /**
     * The events before this position have been truncated or deleted, including any that were delivered, and none of them follows. It
     * also comes after {@link #onOpen} if that happened earlier. Events that go by a limit on age or count cause no call.
     */
    default void onTruncated(long firstKept) {}

    /** The next events: each batch starts where the last one ended, or where {@link #onSkip} said. */
    void onEvents(EventBatch batch);

    /** The subscription has ended, other than by {@link Subscription#close}. Nothing follows. */
    void onError(StreamliftException error);
}
