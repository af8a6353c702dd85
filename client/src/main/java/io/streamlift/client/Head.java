package io.streamlift.client;

/** Where one stream ends, or why that is not known. */
public sealed interface Head {
    /** The most streams that one call may ask about. */
    int MAX_STREAMS = 1_000;

    String stream();

    /**
     * The stream keeps the events from the first position up to the next. One that does not exist has 0 for both.
     *
     * @param nextPosition beyond every append that was acknowledged before the call began
     */
    record Found(String stream, long firstPosition, long nextPosition) implements Head {}

    record Failed(String stream, StreamliftException error) implements Head {}
}
