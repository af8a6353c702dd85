package io.streamlift.faults.load;

import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Entry.Seen;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** A tail over server-sent events. Like a browser, it answers a broken connection by resuming with Last-Event-ID. */
final class EventSource implements Runnable {
    /** An idle tail gets a comment every 15 s, so this much silence means that the machine is gone. */
    private static final Duration SILENCE = Duration.ofSeconds(40);

    private final HttpApi api;
    private final String stream;
    private final long from;
    private final Tail tail;
    private String lastId = "";
    private boolean open;
    private volatile long heardNanos;

    EventSource(HttpApi api, String stream, long from, Tail tail) {
        this.api = api;
        this.stream = stream;
        this.from = from;
        this.tail = tail;
    }

    @Override
    public void run() {
        List<String> urls = new ArrayList<>(api.everyUrl());
        Collections.rotate(urls, -urls.indexOf(api.name()));
        String trouble = "no node was tried";
        for (int attempt = 0; attempt < urls.size() && !tail.hasEnded(); attempt++) {
            try {
                trouble = follow(urls.get(attempt));
            } catch (IOException e) {
                trouble = e.toString();
            } catch (InterruptedException closed) {
                return;
            }
        }
        tail.failed(trouble);
    }

    /** Returns why the connection ended. */
    private String follow(String url) throws IOException, InterruptedException {
        HttpRequest.Builder request = api.request(url, stream, "/events?from=" + (from == Entry.NOWHERE ? "end" : from))
                .header("Accept", "text/event-stream");
        if (!lastId.isEmpty()) {
            request.header("Last-Event-ID", lastId);
        }
        HttpResponse<InputStream> response = awaitHeaders(request.build());
        heardNanos = System.nanoTime();
        Thread watchdog = Thread.startVirtualThread(() -> closeIfSilent(response.body()));
        try (var lines = new BufferedReader(new InputStreamReader(response.body(), StandardCharsets.UTF_8))) {
            if (response.statusCode() != 200) {
                return "status " + response.statusCode() + ": " + lines.readLine();
            }
            Map<String, String> fields = new HashMap<>();
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                heardNanos = System.nanoTime();
                if (line.isEmpty() && fields.containsKey("retry")) {
                    return "it could not open: " + fields.get("data");
                } else if (line.isEmpty()) {
                    dispatch(fields);
                    fields.clear();
                } else {
                    String[] field = line.split(": ?", 2);
                    fields.put(field[0], field.length > 1 ? field[1] : "");
                }
            }
            return "the connection closed";
        } finally {
            watchdog.interrupt();
        }
    }

    /** A machine can vanish before it has sent the headers, too. */
    private HttpResponse<InputStream> awaitHeaders(HttpRequest request) throws IOException, InterruptedException {
        var response = api.http().sendAsync(request, HttpResponse.BodyHandlers.ofInputStream());
        try {
            return api.remote() ? response.get(SILENCE.toSeconds(), TimeUnit.SECONDS) : response.get();
        } catch (ExecutionException | TimeoutException e) {
            throw new IOException(e.getCause() == null ? e : e.getCause());
        } finally {
            if (!response.isDone()) {
                response.cancel(true);
            }
        }
    }

    private void closeIfSilent(InputStream body) {
        try {
            while (!api.remote() || System.nanoTime() - heardNanos < SILENCE.toNanos()) {
                Thread.sleep(1_000);
            }
            body.close();
        } catch (InterruptedException | IOException over) {
            // The connection has ended by other means.
        }
    }

    private void dispatch(Map<String, String> fields) {
        String data = fields.getOrDefault("data", "");
        if (fields.getOrDefault("event", "").equals("error")) {
            tail.failed("error event: " + data);
            return;
        }
        lastId = fields.getOrDefault("id", lastId);
        // After a recovery, an id is followed by that recovery's epoch.
        String position = lastId.replaceFirst("@[1-9][0-9]*$", "");
        // A tail from the end says where that is by an id with no data.
        if (!open && (from != Entry.NOWHERE || !lastId.isEmpty())) {
            open = true;
            tail.opened(from != Entry.NOWHERE ? from : Long.parseLong(position) + (data.isEmpty() ? 1 : 0));
        }
        if (!data.isEmpty()) {
            Seen seen = api.identify(HttpApi.JSON.readTree(data));
            boolean idIsPosition = position.equals(Long.toString(seen.at()));
            tail.delivered(List.of(idIsPosition ? seen : new Seen(seen.at(), Entry.GARBLED)));
        }
    }
}
