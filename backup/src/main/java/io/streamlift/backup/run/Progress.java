package io.streamlift.backup.run;

import io.streamlift.protocol.stream.EventBlock;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Counts what a transfer has done. Any thread may use it. */
public final class Progress {
    private final LongAdder streams = new LongAdder();
    private final LongAdder events = new LongAdder();
    private final LongAdder bytes = new LongAdder();
    private final LongAdder failed = new LongAdder();
    private final Consumer<String> sentences;
    private final long begunNanos = System.nanoTime();

    /**
     * The counts at one moment.
     *
     * @param streams those that are done, whether or not anything had to be copied
     * @param bytes of the events that were copied or checked, before compression
     * @param failed the streams that could not be done
     */
    public record Counts(long streams, long events, long bytes, long failed, double seconds) {}

    /** The consumer is given a sentence about each stream that fails, and each note. */
    public Progress(Consumer<String> sentences) {
        this.sentences = sentences;
    }

    public void copied(EventBlock block) {
        events.add(block.count());
        bytes.add(block.sizeBytes());
    }

    /** Counts the stream as done if there is no problem, and otherwise names it. */
    public void streamEnded(String stream, String problem) {
        if (problem.isEmpty()) {
            streamDone();
        } else {
            streamFailed(stream, problem);
        }
    }

    public void streamDone() {
        streams.increment();
    }

    public void streamFailed(String stream, @Nullable String reason) {
        failed(stream + ": " + reason);
    }

    /** Counts a failure that is not one stream's, such as a damaged index. */
    public void failed(String sentence) {
        failed.increment();
        sentences.accept(sentence);
    }

    /** Tells the operator of something that is no failure. */
    public void note(String sentence) {
        sentences.accept(sentence);
    }

    public Counts counts() {
        return new Counts(
                streams.sum(), events.sum(), bytes.sum(), failed.sum(), (System.nanoTime() - begunNanos) / 1e9);
    }
}
