import io.streamlift.client.BlockingClient;
import io.streamlift.client.EventCursor;
import io.streamlift.client.Events;
import io.streamlift.client.StreamliftClient;
import io.streamlift.protocol.stream.StoredEvent;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;

/** Posts to a channel and hears the post. Takes the address of any node, and runs on Java 17 or newer. */
public class Chat {
    public static void main(String[] args) throws InterruptedException {
        try (StreamliftClient client = StreamliftClient.connect(args)) {
            BlockingClient streams = client.blocking();
            try (EventCursor tail = streams.subscribe("chat/1", StreamliftClient.END)) {
                System.out.println(streams.append("chat/1", List.of(Events.json("posted", "{\"text\":\"from Java\"}"))));
                for (StoredEvent heard : tail.poll(Duration.ofSeconds(30))) {
                    System.out.println(heard.position() + " " + new String(heard.event().data(), StandardCharsets.UTF_8));
                }
            }
        }
    }
}
