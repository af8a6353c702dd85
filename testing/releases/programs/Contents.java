import io.streamlift.client.BlockingClient;
import io.streamlift.client.Kept;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StoredEvent;

/** Prints each stream's retention and a digest of all of its events. Takes a node, and a file of names. */
void main(String[] args) throws Exception {
    PrintStream out = new PrintStream(System.out, true, StandardCharsets.UTF_8);
    try (StreamliftClient client = StreamliftClient.connect(args[0]).withDeadline(Duration.ofSeconds(60))) {
        for (String stream : Files.readAllLines(Path.of(args[1]))) {
            try {
                out.println(stream + " " + describe(client, stream));
            } catch (StreamliftException e) {
                out.println(stream + " " + e.code());
            }
        }
    }
}

String describe(StreamliftClient client, String stream) throws NoSuchAlgorithmException {
    Kept kept = BlockingClient.await(client.retention(stream).get());
    MessageDigest digest = MessageDigest.getInstance("SHA-256");
    List<StoredEvent> page = client.blocking().read(stream, 0, 1000);
    for (; !page.isEmpty(); page = client.blocking().read(stream, page.getLast().position() + 1, 1000)) {
        for (StoredEvent stored : page) {
            Event event = stored.event();
            List<Object> header = List.of(stored.position(), stored.timeMillis(), event.id(), event.type(), event.json());
            digest.update(header.toString().getBytes(StandardCharsets.UTF_8));
            digest.update(event.metadata());
            digest.update(event.data());
        }
    }
    return "first=%d next=%d max-age=%d max-count=%d %s"
            .formatted(
                    kept.firstPosition(),
                    kept.nextPosition(),
                    kept.retention().maxAgeMillis(),
                    kept.retention().maxCount(),
                    HexFormat.of().formatHex(digest.digest()));
}
