package io.streamlift.faults.load;

import io.streamlift.faults.history.Promise;
import io.streamlift.faults.history.Recorder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One Java client with a tail on each of thousands of streams, like a server that pushes events to browsers. It
 * subscribes while they are all at factor 1, and nothing tells it when some are upgraded. When a node fails, the tails
 * of those must fail over at once, although many more tails of the same client are waiting for that node.
 */
public final class Gateway implements AutoCloseable {
    private static final int RESUBSCRIBE_MILLIS = 2_000;

    private final Recorder recorder;
    private final Clients clients;
    private final List<Stream> streams;
    private final Map<Stream, Tail> tails = new ConcurrentHashMap<>();
    private @Nullable JavaApi api;
    private Tasks keeper;

    public Gateway(Recorder recorder, Clients clients, Population population) {
        this.recorder = recorder;
        this.clients = clients;
        this.streams = population.tailed();
        this.keeper = new Tasks(recorder, 1);
    }

    /** Closes any earlier tails once they have caught up, and returns when a new client has opened them all again. */
    public void subscribe() throws InterruptedException {
        stop();
        Map<Tail, Long> targets = new HashMap<>();
        tails.forEach((stream, tail) -> targets.put(tail, stream.length()));
        Operator.eventually(
                () -> targets.entrySet().stream().allMatch(each -> each.getKey().owesNothingBelow(each.getValue())));
        targets.forEach(Tail::close);
        close();

        JavaApi client = clients.connect("java-gateway");
        api = client;
        openMissingTails(client);
        Operator.eventually(() -> tails.values().stream().noneMatch(Tail::isOpening));
        Tasks tasks = new Tasks(recorder, 1);
        keeper = tasks;
        tasks.offer(() -> {
            while (tasks.rest(RESUBSCRIBE_MILLIS)) {
                openMissingTails(client);
            }
        });
    }

    /** Opens no more tails. Those that are open stay so, for {@link ReadBack} to close. */
    public void stop() throws InterruptedException {
        keeper.windDown();
        recorder.expect(Promise.RECORD, keeper.awaitIdle(Operator.PATIENCE), "the gateway stops subscribing");
    }

    @Override
    public void close() {
        if (api != null) {
            api.client().close();
        }
    }

    List<Tail> tails() {
        return List.copyOf(tails.values());
    }

    private void openMissingTails(JavaApi client) {
        for (Stream stream : streams) {
            Tail tail = tails.get(stream);
            if ((tail == null || tail.hasEnded()) && !stream.isLost()) {
                tails.put(stream, Tail.open(recorder, client, stream, stream.length()));
            }
        }
    }
}
