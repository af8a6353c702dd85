import io.streamlift.client.Events;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;

/** Lifts the limit that the metadata of "s" has set, appends, and then sets that metadata again at the revision from before. */
void main(String[] seeds) {
    try (StreamliftClient client = StreamliftClient.connect(seeds)) {
        long revision = client.metadata("s").set(0, Events.json("$metadata", "{\"$maxCount\": 1}"), 0, 0, 1).join();
        client.retention("s").limit(0, 0).join();
        client.append("s", List.of(Events.json("test", "{}"), Events.json("test", "{}"))).join();
        client.metadata("s").set(revision + 1, Events.json("$metadata", "{\"$maxCount\": 1}"), 0, 0, 1).join();
        IO.println(client.blocking().read("s", 0, 10).size() + " kept");
    } catch (CompletionException e) {
        IO.println(e.getCause() instanceof StreamliftException.WrongPosition ? "conflict" : e);
    }
}
