package io.streamlift.kurrent;

import io.streamlift.client.MetadataAccess;
import io.streamlift.client.StreamliftClient;
import io.streamlift.kurrent.grpc.Call;
import io.streamlift.kurrent.schema.ReadRequest;
import io.streamlift.protocol.stream.StoredEvent;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A subscription to a stream's metadata. It polls the registry, and ends with an error rather than skip a revision. */
final class MetadataSubscription {
    private static final long POLL_MILLIS = 1_000;

    private final Call call;
    private final Streams streams;
    private final Source source;
    private long nextRevision;
    private boolean beyondEnd;
    private boolean caughtUp;

    /** The latest revision when it opened. Earlier ones that are no longer kept count as deleted. */
    private long firstOwed;

    MetadataSubscription(Call call, Streams streams, Source source) {
        this.call = call;
        this.streams = streams;
        this.source = source;
    }

    void start(ReadRequest.Start start) {
        long from = Source.subscribedFrom(start);
        Problem.orElse(call, streams.kept(source.stream()), kept -> {
            // As for a read, the stream begins at its latest revision. Those before it are only for a subscriber that
            // resumes.
            nextRevision = MetadataAccess.isInterimRevision(start.getPosition())
                    ? MetadataAccess.revisionAfterInterim(start.getPosition(), kept.nextPosition())
                    : from == StreamliftClient.END ? kept.nextPosition() : from == 0 ? kept.firstPosition() : from;
            firstOwed = kept.firstPosition();
            beyondEnd = nextRevision > kept.nextPosition();
            call.send(Source.subscribed());
            poll();
        });
    }

    private void poll() {
        if (!call.hasEnded()) {
            String owner = Metadata.ownerOf(source.stream());
            var next = streams.client().metadata(owner).firstFrom(nextRevision).exceptionally(failure -> {
                throw Problem.about(owner, failure);
            });
            Problem.orElse(call, next, found -> found.ifPresentOrElse(this::deliver, this::pause));
        }
    }

    private void deliver(StoredEvent revision) {
        if (revision.position() > Math.max(nextRevision, firstOwed)) {
            throw Problem.refused("revisions " + nextRevision + " to " + (revision.position() - 1)
                    + " of the metadata are no longer kept, and a new subscription goes on without them");
        }
        nextRevision = revision.position() + 1;
        beyondEnd = false;
        call.sendFramed(source.frames(List.of(MetadataRead.asMade(revision))), this::poll);
    }

    private void pause() {
        if (!caughtUp) {
            caughtUp = true;
            call.send(Source.caughtUp(beyondEnd ? 0 : nextRevision));
        }
        var _ = call.thread().schedule(this::poll, POLL_MILLIS, TimeUnit.MILLISECONDS);
    }
}
