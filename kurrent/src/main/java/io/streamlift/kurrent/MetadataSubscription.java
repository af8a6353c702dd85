package io.streamlift.kurrent;

import io.streamlift.client.StreamliftClient;
import io.streamlift.kurrent.grpc.Call;
import io.streamlift.kurrent.schema.ReadRequest;
import java.util.concurrent.TimeUnit;

/** A subscription to a stream's metadata. It polls the registry, so it skips a revision that is replaced between two polls. */
final class MetadataSubscription {
    private static final long POLL_MILLIS = 1_000;

    private final Call call;
    private final Streams streams;
    private final Source source;
    private long nextRevision;
    private boolean caughtUp;

    MetadataSubscription(Call call, Streams streams, Source source) {
        this.call = call;
        this.streams = streams;
        this.source = source;
    }

    void start(ReadRequest.Start start) {
        long from = Source.subscribedFrom(start);
        Problem.orElse(call, streams.kept(source.stream()), kept -> {
            nextRevision = from == StreamliftClient.END ? kept.nextPosition() : from;
            call.send(Source.subscribed());
            poll();
        });
    }

    private void poll() {
        if (call.hasEnded()) {
            return;
        }
        Problem.orElse(call, streams.read(source.stream(), nextRevision, 1, false), events -> {
            if (!events.isEmpty()) {
                nextRevision = events.getLast().position() + 1;
                call.sendFramed(source.frames(events), this::poll);
                return;
            }
            if (!caughtUp) {
                caughtUp = true;
                call.send(Source.caughtUp(nextRevision));
            }
            var _ = call.thread().schedule(this::poll, POLL_MILLIS, TimeUnit.MILLISECONDS);
        });
    }
}
