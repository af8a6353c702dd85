package io.streamlift.faults.load;

import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Recorder;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** The load that an extended run adds. It has a generator of its own, so that it takes no numbers from the rest. */
public final class Extensions implements AutoCloseable {
    public static final int VOLLEY_MILLIS = 100;

    /** Of the ordinary load's streams and requests, one in so many is added for deleting and retention. */
    private static final int STREAMS_SHARE = 20;

    private static final int REQUESTS_SHARE = 8;

    private final SplittableRandom random;
    private final Trimming trimming;
    private final @Nullable Intruders intruders;

    public Extensions(Recorder recorder, Operator operator, Clients clients, Population population, long seed)
            throws InterruptedException {
        recorder.add(new Entry.Extended(recorder.now()));
        this.random = new SplittableRandom(~seed);
        this.trimming = new Trimming(recorder, operator, clients, population, population.seats() / STREAMS_SHARE);
        this.intruders = clients.isSecured() ? new Intruders(recorder, operator, clients, population) : null;
    }

    public SplittableRandom seeds() {
        return random.split();
    }

    public List<Stream> streams() {
        return trimming.all();
    }

    public void start(int ordinaryRequestsPerSecond) {
        trimming.start(Math.max(100, ordinaryRequestsPerSecond / REQUESTS_SHARE), seeds());
        if (intruders != null) {
            intruders.start(seeds());
        }
    }

    /** For the moment when conditional deletions are likeliest to be left in doubt. Does not wait. */
    public void volley() {
        trimming.volley(seeds());
    }

    public void stop() throws InterruptedException {
        trimming.stop();
        if (intruders != null) {
            intruders.stop();
        }
    }

    @Override
    public void close() {
        if (intruders != null) {
            intruders.close();
        }
    }
}
