package io.streamlift.kurrent;

import io.streamlift.client.Kept;
import io.streamlift.client.MetadataAccess;
import io.streamlift.client.StreamliftClient;
import io.streamlift.gateway.access.Turns;
import io.streamlift.kurrent.grpc.Call;
import io.streamlift.kurrent.schema.ReadAnswer;
import io.streamlift.kurrent.schema.ReadRequest;
import io.streamlift.protocol.stream.StoredEvent;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A read of any length. The next page is fetched only when the caller has taken the last. */
final class ReadCall {
    private static final int PAGE_EVENTS = 1_000;
    private static final int MAX_REREADS = 8;
    private static final long UNKNOWN = -1;

    /** So the client passes on each page of the node's as it comes, and keeps none where the bound cannot see it. */
    private static final int ONE_PAGE_BYTES = 1;

    private final Call call;
    private final Streams streams;
    private final Source source;
    private final boolean backward;
    private final boolean endsWithLastPosition;
    private long from;
    private long wanted;
    private boolean found;
    private int rereads;

    /** That of the stream's last event, once the read itself has shown it. */
    private long lastPosition = UNKNOWN;

    ReadCall(Call call, Streams streams, Source source, ReadRequest.Query query) {
        this.call = call;
        this.streams = new Streams(streams.client().withMaxReadBytes(ONE_PAGE_BYTES), streams.caller());
        this.source = source;
        this.backward = query.getBackward();
        this.endsWithLastPosition = query.getControl().getCompatibility() != 0;
        this.wanted = query.getCount() < 0 ? Long.MAX_VALUE : query.getCount();
        this.from = switch (query.getStream().getFromCase()) {
            case POSITION -> Source.position(query.getStream());
            case BEGINNING -> 0;
            case END -> backward ? StreamliftClient.END : Long.MAX_VALUE;
            case FROM_NOT_SET -> throw Problem.malformed("a read must say where it starts");
        };
    }

    void start() {
        call.requireTrailers();
        if (wanted == 0) {
            call.finish();
        } else {
            fetch();
        }
    }

    private void fetch() {
        int limit = (int) Math.min(wanted, PAGE_EVENTS);
        long dueNanos = System.nanoTime() + Streams.patience(call.timeout()).toNanos();
        var granted = streams.caller().quota().turns().takeForRead(limit, dueNanos, call.thread());
        if (granted.state() == CompletableFuture.State.SUCCESS) {
            fetch(limit, granted.resultNow());
        } else {
            Problem.orElse(call, granted, turn -> fetch(limit, turn));
        }
    }

    private void fetch(int limit, Turns.Turn turn) {
        if (call.hasEnded()) {
            turn.end();
            return;
        }
        // Counted at once, since pages can come faster than the call's thread takes them.
        var page = streams.read(source.stream(), from, limit, backward).thenApply(events -> {
            call.hold(heapBytes(events));
            streams.caller().quota().turns().pageSent(events);
            return events;
        });
        if (!turn.isFree()) {
            var _ = page.whenCompleteAsync((_, _) -> turn.end(), call.thread());
        }
        Problem.orElse(call, page, events -> {
            call.release(heapBytes(events));
            if (call.hasEnded()) {
                return;
            }
            // P2: if the next events have gone meanwhile, the read ends here, since it must show no gap.
            if (!events.isEmpty() && (!found || events.getFirst().position() == from)) {
                pass(events);
            } else if (found) {
                if (events.isEmpty() && !backward && lastPosition == UNKNOWN) {
                    lastPosition = from - 1;
                }
                finish();
            } else {
                Problem.orElse(call, streams.kept(source.stream()), this::finishEmpty);
            }
        });
    }

    private void finishEmpty(Kept kept) {
        // P2: events may have come since the read found none. The stream may never have been both there and without
        // them.
        if (hasEventsInRange(kept)) {
            if (++rereads > MAX_REREADS) {
                throw Problem.refused("the stream keeps being deleted and written");
            }
            fetch();
            return;
        }
        if (!Streams.exists(kept)) {
            call.send(ReadAnswer.newBuilder()
                    .setMissing(ReadAnswer.Missing.newBuilder().setStream(source.name()))
                    .build());
            call.finish();
        } else {
            lastPosition = kept.nextPosition() - 1;
            finish();
        }
    }

    /** The .NET client waits for a first message, so for it even a read that finds no event must send one. */
    private void finish() {
        if (!endsWithLastPosition) {
            call.finish();
        } else if (lastPosition != UNKNOWN) {
            finishAt(lastPosition);
        } else {
            Problem.orElse(call, streams.kept(source.stream()), kept -> finishAt(kept.nextPosition() - 1));
        }
    }

    private void finishAt(long last) {
        call.finish(ReadAnswer.newBuilder().setLastPosition(last).build());
    }

    private boolean hasEventsInRange(Kept kept) {
        return kept.firstPosition() < kept.nextPosition()
                && (backward
                        ? from == StreamliftClient.END || from >= kept.firstPosition()
                        : from < kept.nextPosition());
    }

    private void pass(List<StoredEvent> events) {
        boolean isFirst = !found;
        found = true;
        if (from == StreamliftClient.END) {
            lastPosition = events.getFirst().position();
        }
        boolean isInterimMetadata = Metadata.isKeptIn(source.stream())
                && MetadataAccess.isInterimRevision(events.getLast().position());
        wanted = isInterimMetadata ? 0 : wanted - events.size();
        from = events.getLast().position() + (backward ? -1 : 1);
        if (isFirst && wanted > 0 && !backward && !Metadata.isKeptIn(source.stream())) {
            // A hot stream never gives an empty page, so the read stops where the stream ends now.
            var end = streams.kept(source.stream());
            call.sendFramed(source.frames(events), () -> Problem.orElse(call, end, this::goOnUntil));
        } else {
            call.sendFramed(source.frames(events), this::goOn);
        }
    }

    private void goOnUntil(Kept end) {
        lastPosition = Math.max(end.nextPosition(), from) - 1;
        wanted = Math.min(wanted, lastPosition + 1 - from);
        goOn();
    }

    private void goOn() {
        if (wanted == 0 || from < 0) {
            finish();
        } else {
            fetch();
        }
    }

    private static long heapBytes(List<StoredEvent> events) {
        return events.stream().mapToLong(stored -> stored.event().heapBytes()).sum();
    }
}
