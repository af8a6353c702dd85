package io.streamlift.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.streamlift.client.AppendResult;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.server.http.EventLine;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the feed back the notices that a false vouch has taken from it (P10). Their streams' nodes have had them confirmed, and so will not
 * offer them again. But a node that the vouch left out saves the end of each partition that has gone on without it. This appends those
 * notices anew, which is safe to repeat, and then deletes the file.
 */
final class SavedNotices {
    static final long CHECK_MILLIS = 2_000;

    private static final Logger LOG = LoggerFactory.getLogger(SavedNotices.class);

    /** An event of notices has little over 32 KiB. */
    private static final int EVENTS_PER_APPEND = 64;

    private final SavedCopyFiles files;
    private final Supplier<StreamliftClient> client;
    private final AtomicBoolean working = new AtomicBoolean();

    SavedNotices(SavedCopyFiles files, Supplier<StreamliftClient> client) {
        this.files = files;
        this.client = client;
    }

    /** Is called again and again with the node's present setting. It does not block. */
    void check(FeedSetting feed) {
        if (feed.isOn() && files.count() > 0 && working.compareAndSet(false, true)) {
            Thread.ofVirtual().name("saved-notices").start(() -> {
                try {
                    returnAll(feed);
                } catch (IOException | UncheckedIOException | StreamliftException | IllegalArgumentException e) {
                    LOG.debug("Saved notices have yet to be given back to the feed", e);
                } finally {
                    working.set(false);
                }
            });
        }
    }

    private void returnAll(FeedSetting feed) throws IOException {
        List<StreamName> partitions =
                IntStream.range(0, feed.partitions()).mapToObj(feed::partition).toList();
        for (Map.Entry<Path, StreamName> saved : files.filesOf(partitions).entrySet()) {
            if (append(saved.getKey(), saved.getValue())) {
                Files.delete(saved.getKey());
                LOG.info("The notices in {} are back in the feed, and the file has been deleted", saved.getKey());
            }
        }
    }

    private boolean append(Path file, StreamName partition) throws IOException {
        List<Event> events = new ArrayList<>();
        try (BufferedReader in = Files.newBufferedReader(file, UTF_8)) {
            for (String line = in.readLine(); line != null; line = in.readLine()) {
                Event saved = EventLine.read(line.getBytes(UTF_8)).event().event();
                events.add(new Event(UUID.randomUUID(), saved.type(), new byte[0], saved.data(), false));
                if (events.size() == EVENTS_PER_APPEND && !flush(partition, events)) {
                    return false;
                }
            }
        }
        return events.isEmpty() || flush(partition, events);
    }

    private boolean flush(StreamName partition, List<Event> events) {
        AppendResult result = client.get().blocking().append(partition.toString(), List.copyOf(events));
        events.clear();
        return result instanceof AppendResult.Appended;
    }
}
