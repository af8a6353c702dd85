package io.streamlift.faults.load;

import io.streamlift.client.ClientOptions;
import io.streamlift.client.StreamliftClient;
import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Entry.Append;
import io.streamlift.faults.history.Entry.Read;
import io.streamlift.faults.history.Recorder;
import io.streamlift.protocol.stream.Event;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Several Java clients, each with its own idea of where streams live, and HTTP to every node. All calls are recorded. */
public final class Clients implements AutoCloseable {
    static final Duration DEADLINE = Duration.ofSeconds(10);

    private static final int JAVA_CLIENTS = 3;
    private static final int HTTP_PERCENT = 6;

    private final Recorder recorder;
    private final Payloads payloads = new Payloads();
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final List<JavaApi> java = new ArrayList<>();
    private final List<HttpApi> web;
    private final JavaApi reader;

    public Clients(List<String> seeds, List<String> urls, boolean remote, Recorder recorder) {
        this.recorder = recorder;
        ClientOptions options = ClientOptions.of(seeds).withDeadline(DEADLINE);
        for (int index = 1; index <= JAVA_CLIENTS; index++) {
            java.add(new JavaApi(
                    "java-" + index, StreamliftClient.connect(options.withConnectionsPerNode(index)), payloads));
        }
        this.web = urls.stream()
                .map(url -> new HttpApi(url, urls, remote, http, payloads))
                .toList();
        this.reader = new JavaApi(Entry.READ_BACK, StreamliftClient.connect(options), payloads);
    }

    @Override
    public void close() {
        java.forEach(api -> api.client().close());
        reader.client().close();
        http.shutdownNow();
    }

    Api any(RandomGenerator random) {
        return random.nextInt(100) < HTTP_PERCENT ? anyHttp(random) : java.get(random.nextInt(java.size()));
    }

    Api anyHttp(RandomGenerator random) {
        return web.get(random.nextInt(web.size()));
    }

    /** A client that is used only at the end, and so must find every stream anew. */
    Api reader() {
        return reader;
    }

    Append append(Api api, Stream stream, long expected, int count) {
        return send(api, stream, expected, payloads.reserve(count), count);
    }

    Append retry(Api api, Stream stream, Append earlier) {
        return send(api, stream, earlier.expected(), earlier.event(), earlier.count());
    }

    Read read(Api api, Stream stream, long from, int limit, boolean backward) {
        long start = recorder.now();
        Api.ReadAnswer answer = api.read(stream.name(), from, limit, backward);
        Read read = new Read(
                stream.name(),
                api.name(),
                start,
                recorder.now(),
                from,
                limit,
                backward,
                answer.outcome(),
                answer.seen(),
                answer.detail());
        recorder.add(read);
        stream.learn(answer.outcome(), 0);
        return read;
    }

    private Append send(Api api, Stream stream, long expected, long event, int count) {
        List<Event> events = payloads.events(event, count);
        long start = recorder.now();
        Api.AppendAnswer answer = api.append(stream.name(), expected, events);
        Append call = new Append(
                stream.name(),
                api.name(),
                start,
                recorder.now(),
                event,
                count,
                expected,
                answer.outcome(),
                answer.position(),
                answer.next(),
                answer.detail());
        recorder.add(call);
        stream.learn(answer.outcome(), answer.next());
        return call;
    }
}
