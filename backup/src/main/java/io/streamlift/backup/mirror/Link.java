package io.streamlift.backup.mirror;

import io.streamlift.client.core.ClientCore;
import io.streamlift.protocol.client.Response;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The way to one cluster's client. Its futures complete on the mirror's thread, and never exceptionally. */
public interface Link {
    /** Starts one operation. It must be safe to repeat. */
    interface Call {
        void start(ClientCore core, Consumer<Response> answer);
    }

    /** What a call waits for. Each waits for all that the one before does. */
    enum Pace {
        /** For news, which is small. */
        NONE,
        /** For a backlog. No more events are in flight than the network carries in about a second. */
        NETWORK,
        /** For history, which must not slow the source's appends. */
        APPENDS;

        Pace atLeast(Pace other) {
            return compareTo(other) >= 0 ? this : other;
        }
    }

    /** The estimate is of the events that it carries or fetches. */
    CompletableFuture<Response> send(Pace pace, int estimatedBytes, Call call);
}
