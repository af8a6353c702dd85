package io.streamlift.faults.load;

import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Outcome;
import io.streamlift.faults.kurrent.Wire;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;

/** A tail over gRPC. When its node goes, it subscribes again at another from the last revision, as the documents say. */
final class GrpcSubscription implements Runnable {
    private final GrpcApi api;
    private final String stream;
    private final Tail tail;
    private volatile long next;
    private volatile boolean confirmed;

    GrpcSubscription(GrpcApi api, String stream, long from, Tail tail) {
        this.api = api;
        this.stream = stream;
        this.next = from;
        this.tail = tail;
    }

    @Override
    public void run() {
        List<GrpcLink> links = new ArrayList<>(api.everyLink());
        Collections.rotate(links, -links.indexOf(api.link()));
        String trouble = "no node was tried";
        for (GrpcLink link : links) {
            BlockingQueue<GrpcLink.End> ending = new ArrayBlockingQueue<>(1);
            Runnable cancel = link.open(GrpcApi.READ, api.token(), request(), this::hear, ending::add);
            try {
                GrpcLink.End end = ending.take();
                trouble = GrpcApi.outcome(end) + " " + end.detail();
                // One from the end that has had no event has no revision to go on from.
                if (GrpcApi.outcome(end) != Outcome.UNKNOWN || (confirmed && next == Entry.NOWHERE)) {
                    break;
                }
            } catch (InterruptedException closed) {
                cancel.run();
                return;
            }
        }
        tail.failed(trouble);
    }

    /** A subscription starts after the revision that it names. */
    private Wire.ReadRequest request() {
        Wire.ReadRequest.Origin.Builder origin = GrpcApi.origin(stream);
        if (next == Entry.NOWHERE) {
            origin.setEnd(GrpcApi.NOTHING);
        } else if (next == 0) {
            origin.setStart(GrpcApi.NOTHING);
        } else {
            origin.setRevision(next - 1);
        }
        return Wire.ReadRequest.newBuilder()
                .setOptions(GrpcApi.options(origin).setSubscription(GrpcApi.NOTHING))
                .build();
    }

    private void hear(Wire.ReadReply reply) {
        if (reply.hasConfirmation() && !confirmed) {
            confirmed = true;
            if (next == Entry.NOWHERE) {
                tail.openedSomewhere();
            } else {
                tail.opened(next);
            }
        } else if (reply.hasFound()) {
            Entry.Seen seen = api.identify(reply);
            next = seen.at() + 1;
            tail.delivered(List.of(seen));
        }
    }
}
