package io.streamlift.backup;

import static io.streamlift.client.BlockingClient.await;

import io.streamlift.backup.format.BackupException;
import io.streamlift.backup.run.Pacer;
import io.streamlift.backup.run.Progress;
import io.streamlift.backup.run.Workers;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.NewStream;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.ImportedBirths;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Stores events that come from elsewhere, with their own ids and times. Streams may be interleaved. Each event has a fixed position, so an
 * import can be repeated, and stores nothing twice. It changes the content of no event that it is not given.
 */
public final class Import {
    private static final int BATCH_BYTES = 32 << 20;
    private static final int STREAMS_AT_ONCE = 1_024;

    /** One stream's progress, and its events that have yet to be sent. */
    private static final class Pending {
        final StreamName stream;
        List<EventBlock> events = new ArrayList<>(0);

        /** One for each of those events, from which its age counts. */
        List<Long> births = new ArrayList<>(0);

        /** Whether one of those births is not what the leader would make of the events' times. */
        boolean measured;

        /** Null until a line is erased or an erasure. */
        @Nullable
        ImportedErasures erasures;

        final long firstPosition;
        long lastSentBirthMillis;
        long latestTimeMillis;
        long nextPosition;
        boolean created;
        boolean existed;
        boolean failed;

        /** Whether some of its events cannot be given back, since the stream has deleted their positions. */
        boolean incomplete;

        /** Whether the stream's limits had taken all the positions that were last sent, so that nothing could be compared. */
        boolean unseen;

        Pending(StreamName stream, long firstPosition) {
            this.stream = stream;
            this.firstPosition = firstPosition;
            nextPosition = firstPosition;
        }

        void checkErasure(StoredEvent event) {
            if (event.kind() != StoredEvent.Kind.ORDINARY) {
                erasures = erasures == null ? new ImportedErasures(firstPosition) : erasures;
                erasures.add(nextPosition, event);
            }
        }

        void addBirth(long timeMillis, long storedMillis) {
            latestTimeMillis = Math.max(latestTimeMillis, timeMillis);
            long birth = Math.max(
                    births.isEmpty() ? lastSentBirthMillis : births.getLast(),
                    storedMillis == 0 ? latestTimeMillis : storedMillis);
            births.add(birth);
            measured |= birth != latestTimeMillis;
        }

        ImportedBirths birthsOf(int from, int count) {
            return measured
                    ? new ImportedBirths(
                            from == 0 ? lastSentBirthMillis : births.get(from - 1), births.subList(from, from + count))
                    : ImportedBirths.NONE;
        }

        void forgetSent() {
            lastSentBirthMillis = births.getLast();
            measured = false;
            events = new ArrayList<>(0);
            births = new ArrayList<>(0);
        }

        long firstUnsent() {
            return nextPosition - events.size();
        }
    }

    private final StreamliftClient client;
    private final int factor;
    private final int clusterVersion;
    private final Progress progress;
    private final Pacer pacer;
    private final Map<StreamName, Pending> streams = new HashMap<>();
    private final List<Pending> batch = new ArrayList<>();
    private long batchBytes;

    /** Streams that do not exist are created at the factor, or with 0 at the cluster's default. */
    public Import(StreamliftClient client, int factor, Pacer pacer, Progress progress) {
        this.client = client.waitingForRoom();
        this.factor = factor;
        this.progress = progress;
        this.pacer = pacer;
        clusterVersion = await(client.admin().versions()).cluster();
    }

    /**
     * Takes the next event. Throws {@link IllegalArgumentException} if it is too large, does not follow the one before, or is an erasure that no export would have.
     *
     * @param event with {@link StreamliftClient#ANY_POSITION} it follows the stream's last event in this import, or else goes at 0
     * @param hasId if not, it is given one that is the same in every run
     * @param storedMillis the time from which its age counts, or 0 for the latest time in its stream so far
     */
    public void add(StreamName stream, StoredEvent event, boolean hasId, long storedMillis) {
        if (stream.holdsMetadata()) {
            throw new IllegalArgumentException("a name that ends in $$ is reserved for another stream's metadata");
        }
        Pending pending = streams.computeIfAbsent(stream, _ -> new Pending(stream, Math.max(0, event.position())));
        if (event.position() != StreamliftClient.ANY_POSITION && event.position() != pending.nextPosition) {
            throw new IllegalArgumentException(
                    "the next position of " + stream + " is " + pending.nextPosition + ", not " + event.position()
                            + (event.position() > pending.nextPosition
                                    ? "; renumber that stream's events from here on, so that they leave no gap, and the lists of its erasures with them"
                                    : "; each stream's events must come once, and oldest first"));
        }
        EventBlock encoded = EventBlock.timed(event);
        if (!hasId) {
            encoded = EventBlock.timed(new StoredEvent(
                    event.position(), event.timeMillis(), withId(event.event(), idOf(pending, encoded)), event.kind()));
        }
        pending.checkErasure(event);
        if (pending.events.isEmpty()) {
            batch.add(pending);
        }
        pending.events.add(encoded);
        pending.addBirth(event.timeMillis(), storedMillis);
        pending.nextPosition++;
        batchBytes += encoded.sizeBytes();
        if (batchBytes >= BATCH_BYTES) {
            sendBatch();
        }
    }

    /** Stores the events that are left. */
    public void finish() {
        sendBatch();
        streams.values().stream()
                .filter(pending -> !pending.failed && !pending.incomplete)
                .forEach(pending -> {
                    if (pending.unseen) {
                        progress.streamFailed(
                                pending.stream.toString(),
                                "it has gone beyond these positions and keeps none of them, so it may never have had these events");
                    } else {
                        progress.streamDone();
                    }
                });
    }

    private void sendBatch() {
        Workers.run(STREAMS_AT_ONCE, workers -> {
            batch.stream()
                    .gather(Gatherers.windowFixed(AdminRequest.CreateStreams.MAX_STREAMS))
                    .forEach(some -> {
                        create(some.stream().filter(pending -> !pending.created).toList());
                        some.forEach(pending -> workers.start(() -> send(pending)));
                    });
        });
        batch.clear();
        batchBytes = 0;
    }

    private void create(List<Pending> fresh) {
        Set<StreamName> existing = await(client.admin()
                .createStreams(fresh.stream()
                        .map(pending -> new NewStream(pending.stream, factor, beginningAt(pending.firstUnsent())))
                        .toList()));
        for (Pending pending : fresh) {
            pending.created = true;
            pending.existed = existing.contains(pending.stream);
        }
    }

    /** A file does not say why a stream's earlier events are missing, so they do not count as truncated. */
    private Retention beginningAt(long position) {
        Retention kept = Retention.EVERYTHING.hidingBelow(position);
        return clusterVersion >= ClusterVersion.FIFTH ? kept : kept.withOnePosition();
    }

    private void send(Pending pending) {
        List<EventBlock> events = pending.events;
        try {
            if (!pending.failed) {
                TargetStream target = targetOf(pending);
                if (pending.erasures != null) {
                    pending.erasures.requireFit(target);
                }
                for (int from = 0; from < events.size(); ) {
                    EventBlock page = pageOf(events.subList(from, events.size()));
                    target.put(pending.firstUnsent() + from, page, pending.birthsOf(from, page.count()));
                    from += page.count();
                }
                pending.unseen =
                        !pending.incomplete && target.hasPassedUnseen(pending.nextPosition - 1, events.getLast());
            }
        } catch (StreamliftException | BackupException e) {
            pending.failed = true;
            progress.streamFailed(pending.stream.toString(), e.getMessage());
        }
        pending.forgetSent();
    }

    private TargetStream targetOf(Pending pending) {
        PacedStream stream = new PacedStream(client, pending.stream, pacer);
        long from = pending.firstUnsent();
        if (!pending.existed) {
            return new TargetStream(stream, TargetStream.emptyAt(from), progress);
        }
        Response.Surveyed state = stream.survey();
        long deletedBelow = state.record().retention().firstPosition();
        if (from < deletedBelow && !pending.incomplete) {
            pending.incomplete = true;
            progress.streamFailed(
                    pending.stream.toString(),
                    "its positions below " + deletedBelow
                            + " have been deleted and are never used again, so those events are not given back; import them under another name");
        }
        return new TargetStream(stream, state, progress);
    }

    /** It depends on the content too, so that another file's events are not taken for a repeat. */
    private static UUID idOf(Pending place, EventBlock content) {
        WireWriter name = new WireWriter();
        place.stream.write(name);
        name.varint(place.nextPosition);
        content.write(name);
        return UUID.nameUUIDFromBytes(name.toByteArray());
    }

    private static Event withId(Event event, UUID id) {
        return new Event(id, event.type(), event.metadata(), event.data(), event.json(), event.binaryMetadata());
    }

    private static EventBlock pageOf(List<EventBlock> events) {
        int count = 0;
        for (int bytes = 0; count < events.size() && bytes < Limits.PAGE_BYTES; count++) {
            bytes += events.get(count).sizeBytes();
        }
        return EventBlock.concat(events.subList(0, count));
    }
}
