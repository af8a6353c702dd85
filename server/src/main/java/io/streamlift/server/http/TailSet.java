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
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/**
 * The tails of many streams in one answer. Its state belongs to the connection's thread. For each stream the messages are:
 *
 * <pre>
 *   open -> events and truncations -> dropped | failed          or only dropped | failed, if it never opened
 * </pre>
 */
final class TailSet {
    private static final int MAX_BACKLOG_BYTES = 4 << 20;

    /** What a tail counts as beside its name. It takes about two thirds of that. */
    private static final int TAIL_BYTES = 2_320;

    /** The set, the node's own client and the stream's leader each keep a name, some of them more than once. */
    private static final int NAME_COPIES = 8;

    private final String id;
    private final SseResponse response;
    private final Traffic traffic;
    private final Caller caller;
    private final SseText.Format format;
    private final boolean tellsTruncations;
    private final Budget.Share places;
    private final Map<String, Entry> tails = new HashMap<>();
    private boolean ended;

    TailSet(SseResponse.Connection connection, Reply.Tails asked) {
        response = new SseResponse(connection, asked.client(), asked.caller(), MAX_BACKLOG_BYTES);
        traffic = connection.traffic();
        id = traffic.forwarding.newId();
        caller = asked.caller();
        tellsTruncations = asked.tellsTruncations();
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
        return ApiException.notFound("there is no such set of tails; open a new one from your positions");
    }

    private int apply(TailChanges changes) {
        for (String name : changes.drop()) {
            Entry entry = tails.get(name);
            if (entry != null) {
                remove(entry);
                entry.tell("event: dropped", _ -> {});
            }
        }
        for (TailChanges.Add add : changes.add()) {
            // A request that is repeated must not deliver events again.
            if (!ended && !tails.containsKey(add.name())) {
                follow(add);
            }
        }
        return tails.size();
    }

    private void follow(TailChanges.Add add) {
        String stream = add.stream();
        Entry entry = new Entry(stream, add.key());
        try {
            caller.require(Right.READ, stream);
        } catch (Denial denial) {
            entry.tellFailure(ApiException.of(denial));
            return;
        }
        if (!places.pin(entry.charge())) {
            entry.tellFailure(ApiException.refused("this node holds as many tails as it has room for"));
            return;
        }
        tails.put(entry.name(), entry);
        traffic.tails.incrementAndGet();
        entry.tail = response.reader.follow(stream, add.start(), caller.may(Right.APPEND, stream), entry);
    }

    private void remove(Entry entry) {
        tails.remove(entry.name());
        entry.close();
        places.release(entry.charge());
        traffic.tails.decrementAndGet();
    }

    private void end() {
        ended = true;
        traffic.tailSets.remove(id);
        tails.values().forEach(Entry::close);
        traffic.tails.addAndGet(-tails.size());
        tails.clear();
        places.close();
    }

    private final class Entry implements TailListener {
        private final String stream;
        private final @Nullable String key;
        private @Nullable SharedTail tail;

        Entry(String stream, @Nullable String key) {
            this.stream = stream;
            this.key = key;
        }

        @Override
        public boolean wantsCheckedStart() {
            return format == SseText.Format.WITH_STREAM_CHECKED;
        }

        @Override
        public void onOpen(TailStart start) {
            tell("event: open\nid: " + EventId.before(start), _ -> {});
        }

        @Override
        public void onEvents(SharedBatch batch) {
            // The text of the events is shared with other readers, so it cannot hold the key.
            response.send(key == null ? null : () -> message("event: events", _ -> {}), batch, format);
        }

        @Override
        public void onTruncated(long firstKept) {
            if (tellsTruncations) {
                tell("event: truncated", out -> out.writeNumberProperty("first_kept", firstKept));
            }
        }

        @Override
        public void onError(StreamliftException error) {
            response.thread().execute(() -> {
                // It may have been dropped meanwhile, and even added anew.
                if (equals(tails.get(name()))) {
                    remove(this);
                    tellFailure(ApiException.of(error, false));
                    if (error.code() == ErrorCode.REFUSED && traffic.cutOff.holds()) {
                        // Its reader would otherwise add the stream here again, for as long as the cut lasts.
                        response.endWith(SseText.error(ApiException.cutOff()));
                    }
                }
            });
        }

        String name() {
            return key == null ? stream : key;
        }

        int charge() {
            return TAIL_BYTES
                    + NAME_COPIES * stream.getBytes(StandardCharsets.UTF_8).length
                    + (key == null ? 0 : 2 * key.length());
        }

        void tellFailure(ApiException failure) {
            tell("event: failed", failure::writeFields);
        }

        void tell(String fields, Consumer<JsonGenerator> details) {
            response.send(message(fields, details));
        }

        private byte[] message(String fields, Consumer<JsonGenerator> details) {
            return SseText.message(fields, Json.object(out -> {
                out.writeStringProperty("stream", stream);
                if (key != null) {
                    out.writeStringProperty("key", key);
                }
                details.accept(out);
            }));
        }

        void close() {
            if (tail != null) {
                tail.close();
            }
        }
    }
}
