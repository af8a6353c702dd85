package io.streamlift.faults.load;

import io.streamlift.faults.history.Change;
import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Entry.Seen;
import io.streamlift.faults.history.Outcome;
import io.streamlift.protocol.stream.Event;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The HTTP API of one node, whose URL is its name. Its tails resume on the others.
 *
 * @param remote whether a node's machine can vanish and leave its connections open; a local process cannot
 * @param token empty for none
 */
record HttpApi(String name, List<String> everyUrl, boolean remote, HttpClient http, String token, Payloads payloads)
        implements Api {
    static final JsonMapper JSON = new JsonMapper();

    private static final int NO_EPOCH = 0;
    private static final Duration CONFLICTS_LAST = Duration.ofSeconds(2);

    private record Reply(Outcome outcome, JsonNode body, String detail) {
        boolean isError(String code) {
            return body.path("error").asString("").equals(code);
        }
    }

    @Override
    public AppendAnswer append(String stream, long expected, List<Event> events) {
        ObjectNode body = JSON.createObjectNode();
        if (expected != Entry.NOWHERE) {
            body.put("expected_position", expected);
        }
        ArrayNode array = body.putArray("events");
        for (Event event : events) {
            ObjectNode sent = array.addObject()
                    .put("id", event.id().toString())
                    .put("type", event.type())
                    .put("data_base64", Base64.getEncoder().encodeToString(event.data()));
            if (event.metadata().length > 0) {
                sent.put("metadata", Long.parseLong(new String(event.metadata(), StandardCharsets.UTF_8)));
            }
        }
        Reply reply = send(request(name, stream, "/events").POST(HttpRequest.BodyPublishers.ofString(body.toString())));
        return new AppendAnswer(
                reply.outcome(),
                reply.body().path("first_position").asLong(Entry.NOWHERE),
                reply.body().path("next_position").asLong(Entry.NOWHERE),
                reply.detail());
    }

    @Override
    public ReadAnswer read(String stream, long from, int limit, boolean backward) {
        String query = "/events?limit=" + limit + "&direction=" + (backward ? "backward" : "forward")
                + (from == Entry.NOWHERE ? "" : "&from=" + from);
        Reply reply = send(request(name, stream, query));
        List<Seen> seen =
                reply.body().path("events").valueStream().map(this::identify).toList();
        return new ReadAnswer(reply.outcome(), seen, reply.detail());
    }

    @Override
    public Runnable subscribe(String stream, long from, Tail tail) {
        return Thread.startVirtualThread(new EventSource(this, stream, from, tail))::interrupt;
    }

    /** A change with no condition is refused with the one that it needs. It is then sent with that, and again after each conflict. */
    @Override
    public ChangeAnswer change(String stream, Change change) {
        long dueNanos = System.nanoTime() + CONFLICTS_LAST.toNanos();
        boolean limits = change.kind() == Change.Kind.LIMIT;
        String ownConflict = limits ? "wrong_epoch" : "wrong_position";
        Reply reply = sendChange(stream, change, change.hasCondition() ? change.expected() : Entry.NOWHERE, NO_EPOCH);
        if (reply.isError("condition_required")) {
            do {
                long expected = change.hasCondition()
                        ? change.expected()
                        : limits
                                ? Entry.NOWHERE
                                : reply.body().required("next_position").asLong();
                reply = sendChange(
                        stream,
                        change,
                        expected,
                        limits ? reply.body().required("epoch").asInt() : NO_EPOCH);
            } while (reply.isError(ownConflict) && System.nanoTime() - dueNanos < 0);
            if (reply.isError(ownConflict)) {
                return new ChangeAnswer(Outcome.REFUSED, Entry.NOWHERE, Entry.NOWHERE, reply.detail());
            }
        }
        return new ChangeAnswer(
                reply.outcome(),
                reply.body().path("first_position").asLong(Entry.NOWHERE),
                reply.body().path("next_position").asLong(Entry.NOWHERE),
                reply.detail());
    }

    private Reply sendChange(String stream, Change change, long expected, int epoch) {
        ObjectNode body = JSON.createObjectNode();
        String condition = "";
        if (expected != Entry.NOWHERE) {
            body.put("expected_position", expected);
            condition = "&expected_position=" + expected;
        }
        if (epoch != NO_EPOCH) {
            body.put("expected_epoch", epoch);
        }
        if (change.amount() != Change.UNLIMITED || change.kind() == Change.Kind.TRUNCATE) {
            body.put(change.kind() == Change.Kind.TRUNCATE ? "before" : "max_count", change.amount());
        }
        if (change.seconds() != Change.UNLIMITED) {
            body.put("max_age_seconds", change.seconds());
        }
        HttpRequest.BodyPublisher json = HttpRequest.BodyPublishers.ofString(body.toString());
        return send(
                switch (change.kind()) {
                    case LOOK -> request(name, stream, "/retention");
                    case TRUNCATE -> request(name, stream, "/truncate").POST(json);
                    case LIMIT -> request(name, stream, "/retention").PUT(json);
                    case DELETE ->
                        request(name, stream, "?for_good=false" + condition).DELETE();
                    case DELETE_FOR_GOOD ->
                        request(name, stream, "?for_good=true" + condition).DELETE();
                });
    }

    HttpRequest.Builder request(String url, String stream, String rest) {
        String encoded = URLEncoder.encode(stream, StandardCharsets.UTF_8);
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url + "/v1/streams/" + encoded + rest));
        return token.isEmpty() ? request : request.header("Authorization", "Bearer " + token);
    }

    Seen identify(JsonNode json) {
        long position = json.path("position").asLong(Entry.NOWHERE);
        try {
            Event event = new Event(
                    UUID.fromString(json.path("id").asString("")),
                    json.path("type").asString(""),
                    json.path("metadata").toString().getBytes(StandardCharsets.UTF_8),
                    Base64.getDecoder().decode(json.path("data_base64").asString("")),
                    false);
            return payloads.identify(position, event);
        } catch (IllegalArgumentException malformed) {
            return new Seen(position, Entry.GARBLED);
        }
    }

    private Reply send(HttpRequest.Builder request) {
        try {
            HttpResponse<String> response =
                    http.send(request.timeout(Clients.DEADLINE).build(), HttpResponse.BodyHandlers.ofString());
            JsonNode body = JSON.readTree(response.body());
            Outcome outcome = switch (response.statusCode()) {
                case 200 -> Outcome.OK;
                case 401, 403 -> Outcome.DENIED;
                case 404 -> Outcome.NO_SUCH_STREAM;
                case 409 -> Outcome.CONFLICT;
                case 410 -> body.path("error").asString("").equals("deleted") ? Outcome.DELETED : Outcome.LOST;
                case 503 -> Outcome.REFUSED;
                case 504 -> Outcome.UNKNOWN;
                default -> Outcome.UNEXPECTED;
            };
            return new Reply(outcome, body, body.path("message").asString(""));
        } catch (JacksonException e) {
            return new Reply(Outcome.UNEXPECTED, JSON.missingNode(), e.toString());
        } catch (IOException | InterruptedException e) {
            return new Reply(Outcome.UNKNOWN, JSON.missingNode(), e.toString());
        }
    }
}
