package io.streamlift.backup.mirror;

import static io.streamlift.client.BlockingClient.await;

import io.streamlift.backup.SettingsRestore;
import io.streamlift.backup.format.SavedSettings;
import io.streamlift.backup.run.Progress;
import io.streamlift.client.AppendResult;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.mirror.Standby;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the source's tokens, settings and defaults in a stream of the standby. They come into force only with the promotion, so until then
 * no token of the source opens the standby, and a mirror that wakes afterwards changes none. Every method waits.
 *
 * <p>What does not fit into one event is saved in <i>parts</i>, at consecutive positions. A save counts once its last part is stored.
 */
final class MirroredSettings {
    private static final String STREAM = Standby.SETTINGS.toString();
    private static final String TYPE = "$mirror-settings";
    private static final int PART_BYTES = Limits.MAX_EVENT_BYTES - 1_024;

    /** The last save that is whole, and the position for the next. */
    record Stored(SavedSettings settings, long end) {}

    /** An event's metadata says which part it is. A save of one part has none. */
    private record Part(int index, int count) {
        static Part of(StoredEvent stored) {
            WireReader in = new WireReader(stored.event().metadata());
            return in.hasMore() ? new Part(in.varint(), in.varint()) : new Part(0, 1);
        }

        boolean isLast() {
            return index == count - 1;
        }

        byte[] toMetadata() {
            WireWriter out = new WireWriter();
            if (count > 1) {
                out.varint(index);
                out.varint(count);
            }
            return out.toByteArray();
        }
    }

    private MirroredSettings() {}

    static long end(StreamliftClient standby) {
        return await(standby.retention(STREAM).get()).nextPosition();
    }

    /** A stream that has been emptied holds no save. */
    static Stored read(StreamliftClient standby) {
        while (true) {
            long end = end(standby);
            SavedSettings found = lastSaveBefore(standby, end);
            // Another mirror may have saved meanwhile, and deleted the parts that were being read.
            if (found != null || end(standby) == end) {
                return new Stored(found == null ? SavedSettings.NONE : found, end);
            }
        }
    }

    private static @Nullable SavedSettings lastSaveBefore(StreamliftClient standby, long end) {
        StoredEvent last = eventAt(standby, end - 1);
        while (last != null && !Part.of(last).isLast()) {
            last = eventAt(standby, last.position() - Part.of(last).index - 1);
        }
        if (last == null) {
            return null;
        }
        var bytes = new ByteArrayOutputStream();
        for (long position = last.position() - Part.of(last).index; position < last.position(); position++) {
            StoredEvent part = eventAt(standby, position);
            if (part == null) {
                return null;
            }
            bytes.writeBytes(part.event().data());
        }
        bytes.writeBytes(last.event().data());
        return SavedSettings.read(new WireReader(bytes.toByteArray()));
    }

    /**
     * Gives what is then stored, or null if another mirror has taken one of the positions. The end must be from before the settings were
     * read, so that a late write replaces no newer one.
     */
    static @Nullable Stored write(StreamliftClient standby, SavedSettings settings, long end) {
        WireWriter out = new WireWriter();
        settings.write(out);
        byte[] bytes = out.toByteArray();
        int count = Math.ceilDiv(bytes.length, PART_BYTES);
        if (count > 1 && await(standby.admin().versions()).cluster() < ClusterVersion.FIFTH) {
            throw MirrorException.passing("they take over a megabyte, which needs cluster version 5 on the standby");
        }
        boolean keepsOne = await(standby.retention(STREAM).get()).retention().maxCount() != Retention.UNLIMITED;
        if (count > 1 && keepsOne) {
            await(standby.retention(STREAM).limit(Retention.UNLIMITED, Retention.UNLIMITED));
        }
        for (int index = 0; index < count; index++) {
            byte[] data =
                    Arrays.copyOfRange(bytes, index * PART_BYTES, Math.min(bytes.length, (index + 1) * PART_BYTES));
            Event event = new Event(UUID.randomUUID(), TYPE, new Part(index, count).toMetadata(), data, false);
            AppendResult result = await(standby.append(STREAM, end + index, List.of(event)));
            if (result instanceof AppendResult.WrongPosition) {
                return null;
            }
            if (!(result instanceof AppendResult.Appended)) {
                throw MirrorException.passing("the standby: " + result);
            }
        }
        if (count > 1 || !keepsOne) {
            await(standby.retention(STREAM).truncateBefore(end));
        }
        return new Stored(settings, end + count);
    }

    static void restore(StreamliftClient standby, Progress progress) {
        unlessDeleted(() -> {
            SavedSettings saved = read(standby).settings();
            if (saved.equals(SavedSettings.NONE)) {
                progress.note("The mirror has saved no tokens, settings or defaults.");
            }
            new SettingsRestore(standby, progress).run(saved);
        });
    }

    /** That shuts out a mirror's late write, and leaves no hash of a token in a stream. */
    static void delete(StreamliftClient standby) {
        unlessDeleted(() -> await(standby.retention(STREAM).deleteForGood()));
    }

    private static @Nullable StoredEvent eventAt(StreamliftClient standby, long position) {
        List<StoredEvent> found = position < 0 ? List.of() : await(standby.readBackward(STREAM, position, 1));
        return found.isEmpty() || found.getFirst().position() != position ? null : found.getFirst();
    }

    private static void unlessDeleted(Runnable calls) {
        try {
            calls.run();
        } catch (StreamliftException e) {
            if (e.code() != ErrorCode.DELETED) {
                throw e;
            }
        }
    }
}
