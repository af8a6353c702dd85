package io.streamlift.faults.load;

import io.streamlift.client.StreamliftException;
import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Outcome;
import io.streamlift.faults.history.Promise;
import io.streamlift.faults.history.Recorder;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Appends to streams of its own, erases some of their events, and reads those at once. Two of the waves' groups have them. */
final class Erasing implements AutoCloseable {
    private static final int STREAMS = 12;
    private static final int MAX_SCENES = 1_000;

    private final Recorder recorder;
    private final Clients clients;
    private final JavaApi api;
    private final Tasks scenes;
    private final List<Stream> streams;

    Erasing(Recorder recorder, Clients clients, Population population) {
        this.recorder = recorder;
        this.clients = clients;
        api = clients.connect("java-eraser");
        scenes = new Tasks(recorder, MAX_SCENES);
        streams = IntStream.range(0, STREAMS)
                .mapToObj(index -> population.create(prefixIn(population, index % 2) + index))
                .toList();
    }

    static String prefixIn(Population population, int group) {
        return population.prefixOf(group) + Entry.ERASING;
    }

    List<Stream> all() {
        return streams;
    }

    void start(int perSecond, SplittableRandom seeds) {
        scenes.offer(() -> scenes.pace(perSecond, seeds, scenes, this::play));
    }

    void stop() throws InterruptedException {
        scenes.windDown();
        recorder.expect(Promise.RECOVERY, scenes.awaitIdle(Operator.PATIENCE), "every erasure is answered");
    }

    @Override
    public void close() {
        api.client().close();
    }

    private void play(SplittableRandom random) {
        Stream stream = streams.get(random.nextInt(STREAMS));
        long length = stream.length();
        if (length == 0 || random.nextInt(3) > 0) {
            clients.append(clients.any(random), stream, Entry.NOWHERE, 1 + random.nextInt(4));
            return;
        }
        // Half are recent, so that the feed may have yet to read them.
        long target = random.nextBoolean() ? random.nextLong(length) : Math.max(0, length - 1 - random.nextInt(4));
        erase(stream, target);
        clients.read(api, stream, target, 1 + random.nextInt(5), false);
    }

    private void erase(Stream stream, long target) {
        long start = recorder.now();
        Outcome outcome = Outcome.OK;
        long position = Entry.NOWHERE;
        String detail = "";
        try {
            position = api.client().blocking().erase(stream.name(), List.of(target));
        } catch (StreamliftException e) {
            outcome = JavaApi.outcome(e);
            detail = String.valueOf(e.getMessage());
        }
        recorder.add(
                new Entry.Erase(stream.name(), api.name(), start, recorder.now(), target, outcome, position, detail));
        stream.learn(outcome, position + 1);
    }
}
