package io.streamlift.kurrent;

import io.streamlift.client.EventBatch;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.client.SubscriptionListener;
import io.streamlift.kurrent.grpc.Call;
import io.streamlift.kurrent.schema.ReadRequest;
import io.streamlift.protocol.access.Right;

/**
 * A subscription, which outlasts moves and failovers as the Java client's does. A batch counts against its window until
 * the caller has taken it. The listener's methods move to the call's thread, in order.
 */
final class SubscribeCall implements SubscriptionListener {
    private static final long NEVER = Long.MAX_VALUE;

    private final Call call;
    private final Streams streams;
    private final Source source;
    private boolean fromEnd;
    private long nextPosition;

    /** Where the stream ended when the subscription opened, until the caller has been told that it got there. */
    private long caughtUpAt = NEVER;

    SubscribeCall(Call call, Streams streams, Source source) {
        this.call = call;
        this.streams = streams;
        this.source = source;
    }

    void start(ReadRequest.Start start) {
        long from = Source.subscribedFrom(start);
        fromEnd = from == StreamliftClient.END;
        boolean create = streams.pass().allows(Right.APPEND, source.stream());
        try {
            StreamliftClient client = streams.client().onBehalfOf(streams.pass().identity(call.remoteAddress()));
            call.whenGone(client.subscribe(source.stream(), from, create, this)::close);
        } catch (StreamliftException invalid) {
            throw Problem.from(invalid);
        }
    }

    @Override
    public void onOpen(long from) {
        call.thread().execute(() -> {
            nextPosition = from;
            call.send(Source.subscribed());
            if (fromEnd) {
                expectEnd(from);
            } else {
                Problem.orElse(call, streams.kept(source.stream()), kept -> expectEnd(kept.nextPosition()));
            }
        });
    }

    @Override
    public void onEvents(EventBatch batch) {
        Runnable release = batch.hold();
        call.hold(batch.block().sizeBytes());
        call.thread().execute(() -> {
            call.release(batch.block().sizeBytes());
            if (call.hasEnded()) {
                return;
            }
            call.send(source.answers(batch.events()), release);
            nextPosition = batch.nextPosition();
            tellIfCaughtUp();
        });
    }

    @Override
    public void onSkip(long to) {
        call.thread().execute(() -> {
            nextPosition = to;
            tellIfCaughtUp();
        });
    }

    @Override
    public void onError(StreamliftException error) {
        call.thread().execute(() -> call.fail(Problem.about(source.stream(), error)));
    }

    private void expectEnd(long end) {
        caughtUpAt = end;
        tellIfCaughtUp();
    }

    private void tellIfCaughtUp() {
        if (caughtUpAt == NEVER || nextPosition < caughtUpAt) {
            return;
        }
        caughtUpAt = NEVER;
        call.send(Source.caughtUp(nextPosition));
    }
}
