import io.streamlift.client.Events;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;

/** Finds that "s" has no metadata, limits it to one event, and then makes a set that expects what it found. */
void main(String[] seeds) {
    try (StreamliftClient client = StreamliftClient.connect(seeds)) {
        long expected = client.metadata("s").get().join().map(found -> found.position() + 1).orElse(0L);
        client.retention("s").limit(0, 1).join();
        client.metadata("s").set(expected, Events.json("$metadata", "{}"), 0, 0, 0).join();
        client.append("s", List.of(Events.json("test", "{}"), Events.json("test", "{}"))).join();
        IO.println(client.blocking().read("s", 0, 10).size() + " kept");
    } catch (CompletionException e) {
        IO.println(e.getCause() instanceof StreamliftException.WrongPosition ? "conflict" : e);
    }
}
