package io.streamlift.faults.load;

import io.streamlift.client.AppendResult;
import io.streamlift.client.BlockingClient;
import io.streamlift.client.EventBatch;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.client.SubscriptionListener;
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
            case AppendResult.Denied denied -> AppendAnswer.failed(Outcome.UNEXPECTED, denied.reason());
            case AppendResult.Deleted deleted -> AppendAnswer.failed(Outcome.UNEXPECTED, deleted.reason());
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
            Outcome outcome = switch (e.code()) {
                case NO_SUCH_STREAM -> Outcome.NO_SUCH_STREAM;
                case LOST -> Outcome.LOST;
                case REFUSED -> Outcome.REFUSED;
                case UNKNOWN -> Outcome.UNKNOWN;
                default -> Outcome.UNEXPECTED;
            };
            return new ReadAnswer(outcome, List.of(), String.valueOf(e.getMessage()));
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

    private static long orEnd(long from) {
        return from == Entry.NOWHERE ? StreamliftClient.END : from;
    }
}
