package io.streamlift.kurrent;

import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.gateway.sharing.SharedBatch;
import io.streamlift.gateway.sharing.SharedTails;
import io.streamlift.gateway.sharing.TailListener;
import io.streamlift.gateway.sharing.TailReader;
import io.streamlift.gateway.sharing.TailStart;
import io.streamlift.kurrent.grpc.Call;
import io.streamlift.kurrent.schema.ReadRequest;
import io.streamlift.protocol.access.Right;

/**
 * A subscription, which outlasts moves and failovers as the Java client's does. It shares its events with the port's other
 * subscriptions to the stream. The listener's methods move to the call's thread, in order.
 */
final class SubscribeCall implements TailListener {
    private static final long NEVER = Long.MAX_VALUE;

    /** Twice a subscription's window, so only a caller that is slower than others of its stream has to pause. */
    private static final int MAX_BACKLOG_BYTES = 256 << 10;

    /** The two ways in which a caller can ask for events. */
    private enum Format {
        IDS_AS_TEXT,
        IDS_AS_NUMBERS
    }

    private final TailReader reader;
    private final Call call;
    private final Streams streams;
    private final Source source;
    private final Runnable endWait;
    private boolean fromEnd;
    private boolean beyondEnd;
    private long nextPosition;

    /** Where the stream ended when the subscription opened, until the caller has been told that it got there. */
    private long caughtUpAt = NEVER;

    SubscribeCall(Call call, Streams streams, Source source, SharedTails tails) {
        this.call = call;
        this.streams = streams;
        this.source = source;
        reader = tails.newReader(
                streams.client(),
                Streams.patience(call.timeout()),
                streams.caller().identity(call.remoteAddress()),
                MAX_BACKLOG_BYTES,
                call::evict);
        call.onProgress(reader::progressed);
        reader.sharesConnection(call.connection(), call::connectionBusyNanos);
        call.whenGone(reader::stop);
        endWait = call.beginWait();
        call.whenGone(endWait);
    }

    void start(ReadRequest.Start start) {
        long from = Source.subscribedFrom(start);
        fromEnd = from == StreamliftClient.END;
        boolean create = streams.caller().may(Right.APPEND, source.stream());
        call.whenGone(reader.follow(source.stream(), TailStart.at(from), create, this)::close);
    }

    @Override
    public void onOpen(TailStart start) {
        call.thread().execute(() -> {
            endWait.run();
            call.noteServed();
            call.probeWith(() -> streams.kept(source.stream()));
            nextPosition = start.from();
            beyondEnd = !start.resumes();
            call.send(Source.subscribed());
            if (fromEnd) {
                expectEnd(start.from());
            } else {
                Problem.orElse(call, streams.kept(source.stream()), kept -> expectEnd(kept.nextPosition()));
            }
        });
    }

    @Override
    public void onEvents(SharedBatch batch) {
        call.thread().execute(() -> {
            if (call.hasEnded()) {
                return;
            }
            Format format = source.idsAsText() ? Format.IDS_AS_TEXT : Format.IDS_AS_NUMBERS;
            byte[] framed = batch.encoded(format, first -> source.frames(first.events()));
            call.sendShared(framed, () -> reader.taken(batch));
            nextPosition = batch.nextPosition();
            beyondEnd = false;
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
        call.send(Source.caughtUp(beyondEnd ? 0 : nextPosition));
    }
}
