package io.streamlift.faults.load;

import io.streamlift.client.ClientOptions;
import io.streamlift.client.Credentials;
import io.streamlift.client.StreamliftClient;
import io.streamlift.faults.history.Change;
import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Entry.Append;
import io.streamlift.faults.history.Entry.Read;
import io.streamlift.faults.history.Outcome;
import io.streamlift.faults.history.Recorder;
import io.streamlift.protocol.stream.Event;
import java.io.IOException;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Several Java clients, each with its own idea of where streams live, and HTTP to every node; in an extended run, gRPC
 * too. All calls are recorded.
 */
public final class Clients implements AutoCloseable {
    static final Duration DEADLINE = Duration.ofMillis(Entry.DEADLINE_MICROS / 1000);

    private static final int JAVA_CLIENTS = 3;
    private static final int HTTP_PERCENT = 6;
    private static final int GRPC_PERCENT = 12;

    private final Recorder recorder;
    private final Payloads payloads = new Payloads();
    private final Reach reach;
    private final ClientOptions options;
    private final HttpClient http;
    private final List<GrpcLink> links = new ArrayList<>();
    private final List<JavaApi> java = new ArrayList<>();
    private final List<Api> web;
    private final List<Api> grpc;
    private final JavaApi reader;

    /**
     * How to get at the cluster.
     *
     * @param remote whether a node's machine can vanish and leave its connections open
     */
    public record Reach(List<String> seeds, List<String> urls, Access access, boolean remote) {}

    /** Every interface, under another token. Its calls are not recorded here. */
    record Visitor(JavaApi java, List<Api> web, List<Api> grpc) implements AutoCloseable {
        Api any(RandomGenerator random) {
            List<Api> kind = List.of(List.<Api>of(java), web, grpc).get(random.nextInt(3));
            return kind.get(random.nextInt(kind.size()));
        }

        @Override
        public void close() {
            java.client().close();
        }
    }

    public Clients(Reach reach, boolean withGrpc, Recorder recorder) throws IOException {
        this.recorder = recorder;
        this.reach = reach;
        Credentials credentials = reach.access().credentials();
        this.options = ClientOptions.of(reach.seeds()).withDeadline(DEADLINE).withCredentials(credentials);
        for (int index = 1; index <= JAVA_CLIENTS; index++) {
            java.add(new JavaApi(
                    "java-" + index, StreamliftClient.connect(options.withConnectionsPerNode(index)), payloads));
        }
        HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        this.http = (credentials.tls() == null ? builder : builder.sslContext(credentials.tls())).build();
        for (String url : withGrpc ? reach.urls() : List.<String>of()) {
            links.add(new GrpcLink(url, reach.access()));
        }
        this.web = web(reach.access().token());
        this.grpc = grpc(reach.access().token());
        this.reader = connect(Entry.READ_BACK);
    }

    @Override
    public void close() {
        java.forEach(api -> api.client().close());
        reader.client().close();
        http.shutdownNow();
        links.forEach(GrpcLink::close);
    }

    /** gRPC takes its share from the Java clients, and no number is drawn for it, so a seed means the same without. */
    Api any(RandomGenerator random) {
        int dice = random.nextInt(100);
        if (dice < HTTP_PERCENT) {
            return anyHttp(random);
        }
        List<? extends Api> kind = dice < HTTP_PERCENT + GRPC_PERCENT && !grpc.isEmpty() ? grpc : java;
        return kind.get(random.nextInt(kind.size()));
    }

    Api anyHttp(RandomGenerator random) {
        return web.get(random.nextInt(web.size()));
    }

    Api anyThatOffers(Change.Kind kind, RandomGenerator random) {
        Api api = any(random);
        return api.offers(kind) ? api : anyHttp(random);
    }

    /** A new Java client, which the caller must close. */
    JavaApi connect(String name) {
        return new JavaApi(name, StreamliftClient.connect(options), payloads);
    }

    /** A client whose deadline is shorter than a takeover. */
    Api hasty() {
        return new JavaApi("java-hasty", java.getFirst().client().withDeadline(Duration.ofMillis(300)), payloads);
    }

    boolean isSecured() {
        return reach.access().isSecured();
    }

    Visitor visitor(String token) {
        StreamliftClient client = StreamliftClient.connect(
                options.withCredentials(reach.access().with(token).credentials()));
        return new Visitor(new JavaApi("java", client, payloads), web(token), grpc(token));
    }

    /** Wherever this one turns up, it is an event that was never written there. */
    List<Event> unrecordedEvent() {
        return payloads.events(payloads.reserve(1), 1);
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

    void change(Api api, Stream stream, Change change) {
        long start = recorder.now();
        Api.ChangeAnswer answer = api.change(stream.name(), change);
        // What a stream keeps once it is deleted for good has no meaning.
        boolean over = change.kind() == Change.Kind.DELETE_FOR_GOOD && answer.outcome() == Outcome.OK;
        long first = over ? Entry.NOWHERE : answer.first();
        long next = over ? Entry.NOWHERE : answer.next();
        recorder.add(new Entry.Trim(
                stream.name(),
                api.name(),
                start,
                recorder.now(),
                change,
                answer.outcome(),
                first,
                next,
                answer.detail()));
        stream.learn(over ? Outcome.DELETED : answer.outcome(), next);
        stream.learnFirst(first);
    }

    private List<Api> web(String token) {
        return reach.urls().stream()
                .<Api>map(url -> new HttpApi(url, reach.urls(), reach.remote(), http, token, payloads))
                .toList();
    }

    private List<Api> grpc(String token) {
        return links.stream()
                .<Api>map(link -> new GrpcApi(link, links, token, payloads))
                .toList();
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
