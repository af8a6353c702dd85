package io.streamlift.server.http;

import io.streamlift.client.StreamliftException;
import io.streamlift.gateway.access.Caller;
import io.streamlift.gateway.access.Denial;
import io.streamlift.gateway.sharing.SharedBatch;
import io.streamlift.gateway.sharing.SharedTail;
import io.streamlift.gateway.sharing.TailListener;
import io.streamlift.gateway.sharing.TailStart;
import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.budget.Budget;
import io.streamlift.protocol.client.ErrorCode;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/**
 * The tails of many streams in one answer. Its state belongs to the connection's thread. For each stream the messages are:
 *
 * <pre>
 *   open -> events -> dropped | failed          or only dropped | failed, if it never opened
 * </pre>
 */
final class TailSet {
    private static final int MAX_BACKLOG_BYTES = 4 << 20;

    /** What a tail counts as beside its name. It takes about two thirds of that. */
    private static final int TAIL_BYTES = 2_320;

    /** The set, the node's own client and the stream's leader each keep a name, some of them more than once. */
    private static final int NAME_COPIES = 8;

    private final String id = UUID.randomUUID().toString();
    private final SseResponse response;
    private final Traffic traffic;
    private final Caller caller;
    private final SseText.Format format;
    private final Budget.Share places;
    private final Map<String, Entry> tails = new HashMap<>();
    private boolean ended;

    TailSet(SseResponse.Connection connection, Reply.Tails asked) {
        response = new SseResponse(connection, asked.client(), asked.caller(), MAX_BACKLOG_BYTES);
        traffic = connection.traffic();
        caller = asked.caller();
        format = SseText.Format.withStream(asked.ids());
        // It is only ever pinned, so it is never evicted.
        places = traffic.tailsInSets.open(() -> {}).identifyAs(connection.slot());
    }

    /** On the connection's thread. */
    void start(TailChanges first) {
        traffic.tailSets.put(id, this);
        response.send(SseText.message("event: tails", Json.object(out -> out.writeStringProperty("id", id))));
        response.watch(caller, this::end);
        var _ = apply(first);
    }

    boolean belongsTo(Caller other) {
        return caller.equals(other);
    }

    /** Gives the number of tails afterwards. */
    CompletableFuture<Integer> change(TailChanges changes) {
        return CompletableFuture.supplyAsync(
                () -> {
                    if (ended) {
                        throw notFound();
                    }
                    return apply(changes);
                },
                response.thread());
    }

    static ApiException notFound() {
        return ApiException.notFound("this node has no such set of tails; open a new one from your positions");
    }

    private int apply(TailChanges changes) {
        for (String stream : changes.drop()) {
            if (remove(stream)) {
                tell("event: dropped", stream, _ -> {});
            }
        }
        for (TailChanges.Add add : changes.add()) {
            // A request that is repeated must not deliver events again.
            if (!ended && !tails.containsKey(add.stream())) {
                follow(add);
            }
        }
        return tails.size();
    }

    private void follow(TailChanges.Add add) {
        String stream = add.stream();
        try {
            caller.require(Right.READ, stream);
        } catch (Denial denial) {
            tellFailure(stream, ApiException.of(denial));
            return;
        }
        if (!places.pin(charge(stream))) {
            tellFailure(stream, ApiException.refused("this node holds as many tails as it has room for"));
            return;
        }
        Entry entry = new Entry(stream);
        tails.put(stream, entry);
        traffic.tails.incrementAndGet();
        entry.tail = response.reader.follow(stream, add.start(), caller.may(Right.APPEND, stream), entry);
    }

    static int charge(String stream) {
        return TAIL_BYTES + NAME_COPIES * stream.getBytes(StandardCharsets.UTF_8).length;
    }

    private boolean remove(String stream) {
        Entry entry = tails.remove(stream);
        if (entry != null) {
            entry.close();
            places.release(charge(stream));
            traffic.tails.decrementAndGet();
        }
        return entry != null;
    }

    private void end() {
        ended = true;
        traffic.tailSets.remove(id);
        tails.values().forEach(Entry::close);
        traffic.tails.addAndGet(-tails.size());
        tails.clear();
        places.close();
    }

    private void tellFailure(String stream, ApiException failure) {
        tell("event: failed", stream, failure::writeFields);
    }

    private void tell(String fields, String stream, Consumer<JsonGenerator> details) {
        response.send(SseText.message(fields, Json.object(out -> {
            out.writeStringProperty("stream", stream);
            details.accept(out);
        })));
    }

    private final class Entry implements TailListener {
        private final String stream;
        private @Nullable SharedTail tail;

        Entry(String stream) {
            this.stream = stream;
        }

        @Override
        public void onOpen(TailStart start) {
            tell("event: open\nid: " + EventId.before(start), stream, _ -> {});
        }

        @Override
        public void onEvents(SharedBatch batch) {
            response.send(batch, format);
        }

        @Override
        public void onError(StreamliftException error) {
            response.thread().execute(() -> {
                // It may have been dropped meanwhile, and even added anew.
                if (equals(tails.get(stream)) && remove(stream)) {
                    tellFailure(stream, ApiException.of(error, false));
                    if (error.code() == ErrorCode.REFUSED && traffic.cutOff.holds()) {
                        // Its reader would otherwise add the stream here again, for as long as the cut lasts.
                        response.endWith(SseText.error(ApiException.cutOff()));
                    }
                }
            });
        }

        void close() {
            if (tail != null) {
                tail.close();
            }
        }
    }
}
