package io.streamlift.backup.mirror;

import io.streamlift.client.core.ClientCore;
import io.streamlift.protocol.client.Response;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The way to one cluster's client. Its futures complete on the mirror's thread, and never exceptionally. */
public interface Link {
    /** Starts one operation. */
    interface Call {
        void start(ClientCore core, Consumer<Response> answer);
    }

    CompletableFuture<Response> send(Call call);

    /** The same, in its turn among the calls that copy history. It must be safe to repeat. */
    CompletableFuture<Response> sendPaced(int estimatedBytes, Call call);
}
