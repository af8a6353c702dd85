package io.streamlift.backup.mirror;

import static io.streamlift.client.BlockingClient.await;

import io.streamlift.backup.SettingsBackup;
import io.streamlift.backup.SettingsRestore;
import io.streamlift.backup.format.SavedSettings;
import io.streamlift.backup.run.Progress;
import io.streamlift.client.AppendResult;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.mirror.Standby;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;

/**
 * Keeps the source's tokens, settings and defaults in a stream of the standby. They come into force only with the promotion, so until then
 * no token of the source opens the standby, and a mirror that wakes afterwards changes none. Every method waits.
 */
final class MirroredSettings {
    private static final String STREAM = Standby.SETTINGS.toString();
    private static final String TYPE = "$mirror-settings";

    private MirroredSettings() {}

    /** The position is fixed before the source is asked, so a late write replaces no newer one. */
    static void save(StreamliftClient source, StreamliftClient standby, String prefix, Progress progress) {
        List<StoredEvent> last = lastIn(standby);
        long end = last.isEmpty() ? 0 : last.getFirst().position() + 1;
        SavedSettings earlier = settingsIn(last);
        SavedSettings present = SettingsBackup.read(source.admin(), prefix, earlier, progress);
        if (!present.equals(earlier)) {
            WireWriter out = new WireWriter();
            present.write(out);
            Event event = new Event(UUID.randomUUID(), TYPE, new byte[0], out.toByteArray(), false);
            if (await(standby.append(STREAM, end, List.of(event))) instanceof AppendResult.Invalid invalid) {
                progress.note("Tokens, settings and defaults are not mirrored: " + invalid);
            }
        }
    }

    static void restore(StreamliftClient standby, Progress progress) {
        new SettingsRestore(standby, progress).run(settingsIn(lastIn(standby)));
    }

    /** That shuts out a mirror's late write, and leaves no hash of a token in a stream. */
    static void delete(StreamliftClient standby) {
        var _ = unlessDeleted(() -> List.of(await(standby.retention(STREAM).deleteForGood())));
    }

    private static List<StoredEvent> lastIn(StreamliftClient standby) {
        return unlessDeleted(() -> await(standby.retention(STREAM).get()).nextPosition() == 0
                ? List.of()
                : await(standby.readBackward(STREAM, StreamliftClient.END, 1)));
    }

    private static <T> List<T> unlessDeleted(Supplier<List<T>> call) {
        try {
            return call.get();
        } catch (StreamliftException e) {
            if (e.code() != ErrorCode.DELETED) {
                throw e;
            }
            return List.of();
        }
    }

    private static SavedSettings settingsIn(List<StoredEvent> last) {
        return last.isEmpty()
                ? SavedSettings.NONE
                : SavedSettings.read(new WireReader(last.getFirst().event().data()));
    }
}
