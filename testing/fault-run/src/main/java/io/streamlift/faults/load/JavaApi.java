package io.streamlift.faults.load;

import io.streamlift.client.AppendResult;
import io.streamlift.client.BlockingClient;
import io.streamlift.client.EventBatch;
import io.streamlift.client.Keeper;
import io.streamlift.client.Kept;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.client.SubscriptionListener;
import io.streamlift.faults.history.Change;
import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Outcome;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StoredEvent;
import java.util.List;

/** The Java client. */
record JavaApi(String name, StreamliftClient client, Payloads payloads) implements Api {
    @Override
    public AppendAnswer append(String stream, long expected, List<Event> events) {
        long position = expected == Entry.NOWHERE ? StreamliftClient.ANY_POSITION : expected;
        return switch (client.append(stream, position, events).join()) {
            case AppendResult.Appended(long first, long next) -> new AppendAnswer(Outcome.OK, first, next, "");
            case AppendResult.WrongPosition(long next) -> new AppendAnswer(Outcome.CONFLICT, Entry.NOWHERE, next, "");
            case AppendResult.Refused(String reason) -> AppendAnswer.failed(Outcome.REFUSED, reason);
            case AppendResult.Unknown(String reason) -> AppendAnswer.failed(Outcome.UNKNOWN, reason);
            case AppendResult.Lost(String reason) -> AppendAnswer.failed(Outcome.LOST, reason);
            case AppendResult.Denied denied -> AppendAnswer.failed(Outcome.DENIED, denied.reason());
            case AppendResult.Deleted deleted -> AppendAnswer.failed(Outcome.DELETED, deleted.reason());
            case AppendResult.Invalid invalid -> AppendAnswer.failed(Outcome.UNEXPECTED, invalid.reason());
        };
    }

    @Override
    public ReadAnswer read(String stream, long from, int limit, boolean backward) {
        try {
            List<StoredEvent> events = BlockingClient.await(
                    backward ? client.readBackward(stream, orEnd(from), limit) : client.read(stream, from, limit));
            return new ReadAnswer(Outcome.OK, payloads.identify(events), "");
        } catch (StreamliftException e) {
            return new ReadAnswer(outcome(e), List.of(), String.valueOf(e.getMessage()));
        }
    }

    @Override
    public ChangeAnswer change(String stream, Change change) {
        Keeper keeper = change.hasCondition()
                ? client.retention(stream).expecting(change.expected())
                : client.retention(stream);
        try {
            Kept kept = BlockingClient.await(
                    switch (change.kind()) {
                        case LOOK -> keeper.get();
                        case TRUNCATE -> keeper.truncateBefore(change.amount());
                        case LIMIT -> keeper.limit(change.seconds() * 1000, change.amount());
                        case DELETE -> keeper.delete();
                        case DELETE_FOR_GOOD -> keeper.deleteForGood();
                    });
            return new ChangeAnswer(Outcome.OK, kept.firstPosition(), kept.nextPosition(), "");
        } catch (StreamliftException.WrongPosition e) {
            return new ChangeAnswer(Outcome.CONFLICT, Entry.NOWHERE, e.nextPosition(), "");
        } catch (StreamliftException e) {
            return ChangeAnswer.bare(outcome(e), String.valueOf(e.getMessage()));
        }
    }

    @Override
    public Runnable subscribe(String stream, long from, Tail tail) {
        SubscriptionListener listener = new SubscriptionListener() {
            @Override
            public void onOpen(long start) {
                tail.opened(start);
            }

            @Override
            public void onEvents(EventBatch batch) {
                tail.delivered(payloads.identify(batch.events()));
            }

            @Override
            public void onError(StreamliftException error) {
                tail.failed(error.code() + ": " + error.getMessage());
            }
        };
        return client.subscribe(stream, orEnd(from), listener)::close;
    }

    static Outcome outcome(StreamliftException e) {
        return switch (e.code()) {
            case NO_SUCH_STREAM -> Outcome.NO_SUCH_STREAM;
            case LOST -> Outcome.LOST;
            case REFUSED -> Outcome.REFUSED;
            case UNKNOWN -> Outcome.UNKNOWN;
            case DELETED -> Outcome.DELETED;
            case DENIED -> Outcome.DENIED;
            case INVALID, TOO_LARGE -> Outcome.UNEXPECTED;
        };
    }

    private static long orEnd(long from) {
        return from == Entry.NOWHERE ? StreamliftClient.END : from;
    }
}
