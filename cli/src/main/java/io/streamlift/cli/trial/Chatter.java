package io.streamlift.cli.trial;

import io.streamlift.client.Events;
import io.streamlift.client.StreamliftClient;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;

/** Light traffic for a demo that is left running, so that its console has something to show. */
final class Chatter {
    static final String PREFIX = "chat/";

    private static final int STREAMS = 5_000;
    private static final long GAP_NANOS = 5_000_000;

    private Chatter() {}

    /** The results are not looked at: whoever is watching is invited to break things. */
    static void untilInterrupted(StreamliftClient client) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        for (long sent = 0; !Thread.currentThread().isInterrupted(); sent++) {
            int stream = (int) (STREAMS * Math.pow(random.nextDouble(), 3));
            var _ = client.append(
                    PREFIX + stream, List.of(Events.json("posted", "{\"text\": \"message " + sent + "\"}")));
            LockSupport.parkNanos(GAP_NANOS);
        }
    }
}
