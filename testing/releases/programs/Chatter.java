import io.streamlift.client.AppendResult;
import io.streamlift.client.EventCursor;
import io.streamlift.client.Events;
import io.streamlift.client.StreamliftClient;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.registry.WaveStatus;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StoredEvent;

final Duration patience = Duration.ofSeconds(60);
final Map<String, EventCursor> tails = new TreeMap<>();
long rounds;

/**
 * An application that appends to streams and tails them while it grows them to factor 3. It then prints the name of a leader, and
 * goes on until its standard input has a line, which says that that node has been killed. Takes the nodes.
 */
void main(String[] nodes) throws Exception {
    try (StreamliftClient client = StreamliftClient.connect(nodes).withDeadline(patience)) {
        for (int index = 0; index < 24; index++) {
            tails.put("chat/" + index, client.blocking().subscribe("chat/" + index, 0));
        }
        post(client);

        long id = client.admin().startWave(WaveSpec.of(Selection.ofPrefix("chat/"), 3)).join().id();
        CompletableFuture<WaveStatus> wave = client.admin().awaitWave(id, _ -> {});
        do {
            post(client);
        } while (!wave.isDone());
        expect(WaveStatus.State.DONE, wave.join().state());
        expect(nodes.length, client.admin().status().join().nodes().size());

        IO.println(client.blocking().describe("chat/0").nodes().getFirst());
        while (System.in.available() == 0) {
            post(client);
        }
        post(client);

        expect(rounds, (long) client.blocking().read("chat/0", 0, Integer.MAX_VALUE).size());
        expect(1L, client.retention("chat/0").truncateBefore(1).join().firstPosition());
        expect(rounds - 2, client.retention("chat/1").limit(3_600_000, 2).join().firstPosition());
        expect(true, client.retention("chat/2").delete().join().isEmpty());
        expect(true, client.retention("chat/3").deleteForGood().join().retention().deleted());

        // The record now has two positions, and this client reads one.
        client.retention("chat/4").limit(1, 0).join();
        Thread.sleep(100);
        expect(0L, client.retention("chat/4").limit(0, 0).join().retention().firstPosition());
        expect(rounds, client.retention("chat/4").get().join().firstPosition());
        expect(3, client.blocking().describe("chat/4").nodes().size());
        IO.println("done");
    }
}

/** Appends one event to each stream, and waits for just that event on its tail. */
void post(StreamliftClient client) throws InterruptedException {
    for (Map.Entry<String, EventCursor> tail : tails.entrySet()) {
        Event event = Events.json("posted", "{}");
        expect(new AppendResult.Appended(rounds, rounds + 1), client.blocking().append(tail.getKey(), List.of(event)));
        List<StoredEvent> heard = tail.getValue().poll(patience);
        expect(List.of(rounds + " " + event.id()), heard.stream().map(each -> each.position() + " " + each.event().id()).toList());
    }
    rounds++;
}

void expect(Object expected, Object actual) {
    if (!expected.equals(actual)) {
        throw new AssertionError("expected " + expected + ", but got " + actual);
    }
}
