import io.streamlift.client.AppendResult;
import io.streamlift.client.Events;
import io.streamlift.client.StreamliftClient;
import io.streamlift.protocol.stream.Event;

StreamliftClient client;

/** Makes the changes that come before one generation of the pinned backup. Takes a node, and the generation's number. */
void main(String[] args) {
    try (StreamliftClient connected = StreamliftClient.connect(args[0]).withDeadline(Duration.ofSeconds(60))) {
        client = connected;
        switch (args[1]) {
            case "1" -> first();
            case "2" -> second();
            default -> List.of("plain", "three", "counted", "large").forEach(stream -> append(stream, 1, 3, 40));
        }
    }
}

void first() {
    for (String stream : "plain three truncated counted aged expired emptied gone described канал".split(" ")) {
        append(stream, 4, 3, 40);
    }
    client.retention("counted").limit(0, 5).join();
    client.retention("aged").limit(Duration.ofDays(36_500).toMillis(), 0).join();
    client.retention("eventless").limit(0, 7).join();
    describe(0, 9);
    // The release saves these in one page, which is larger than an append may be.
    append("large", 90, 10, 1_000);
    append("large", 1, 3_500, 1_000);
    append("large", 50, 10, 1_000);
    append("largest", 2, 3, (1 << 20) - 20);
}

void second() {
    List.of("plain", "truncated", "late").forEach(stream -> append(stream, 2, 2, 40));
    client.retention("truncated").truncateBefore(4).join();
    client.retention("expired").limit(1_000, 0).join();
    client.retention("emptied").delete().join();
    client.retention("gone").deleteForGood().join();
    describe(1, 4);
}

void describe(long revision, int maxCount) {
    client.metadata("described")
            .set(revision, Events.json("$metadata", "{\"$maxCount\":" + maxCount + "}"), 0, 0, maxCount)
            .join();
}

void append(String stream, int appends, int events, int bytes) {
    for (int each = 0; each < appends; each++) {
        List<Event> batch = IntStream.range(0, events)
                .mapToObj(index -> Events.json("type-" + index % 3, "\"" + "x".repeat(bytes) + index + "\""))
                .toList();
        if (!(client.blocking().append(stream, batch) instanceof AppendResult.Appended)) {
            throw new IllegalStateException("an append to " + stream + " was not stored");
        }
    }
}
