package io.streamlift.backup;

import static io.streamlift.client.BlockingClient.await;

import io.streamlift.backup.run.Progress;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.StreamMode;
import io.streamlift.protocol.registry.AdminRequest.NoteUnfinished;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Tells the registry which streams a restore is working on. Only their nodes know where they end, so the registry could not count them as
 * waiting otherwise. Any thread may use it.
 */
final class UnfinishedStreams {
    private final StreamliftClient client;
    private final boolean isKept;
    private final Progress progress;
    private final BlockingQueue<StreamName> finished = new LinkedBlockingQueue<>();
    private final ReentrantLock sending = new ReentrantLock();

    /** {@code isKept} says whether the registry keeps such notes, which it does from the fifth cluster version on. */
    UnfinishedStreams(StreamliftClient client, boolean isKept, Progress progress) {
        this.progress = progress;
        this.client = client;
        this.isKept = isKept;
    }

    void begin(List<StreamName> streams) {
        send(streams, true);
    }

    /** One caller at a time sends all that have ended, and the others go on. So all are sent once every call has returned. */
    void end(StreamName stream) {
        finished.add(stream);
        while (!finished.isEmpty() && sending.tryLock()) {
            try {
                List<StreamName> batch = new ArrayList<>();
                finished.drainTo(batch, NoteUnfinished.MAX_STREAMS);
                send(batch, false);
            } catch (StreamliftException e) {
                reportStillCounted(e);
            } finally {
                sending.unlock();
            }
        }
    }

    /** For a stream whose restore has failed. It may have been left as it was, or have been given up at damage. */
    void endUnlessShort(PacedStream paced, StreamName stream) {
        try {
            Response.Surveyed now = paced.survey();
            if (!(now.record().recovery().modeAt(now.nextPosition()) instanceof StreamMode.Restoring)) {
                end(stream);
            }
        } catch (StreamliftException e) {
            reportStillCounted(e);
        }
    }

    private void reportStillCounted(StreamliftException failure) {
        progress.failed("streams may count as waiting until the restore is run again: " + failure.getMessage());
    }

    private void send(List<StreamName> streams, boolean areUnfinished) {
        if (isKept && !streams.isEmpty()) {
            await(client.admin().send(new NoteUnfinished(streams, areUnfinished), RegistryReply.Done.class));
        }
    }
}
