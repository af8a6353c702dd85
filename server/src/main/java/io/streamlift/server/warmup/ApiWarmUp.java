package io.streamlift.server.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.streamlift.client.StreamliftClient;
import io.streamlift.gateway.Gateway;
import io.streamlift.gateway.access.Authenticator;
import io.streamlift.gateway.sharing.TailMemory;
import io.streamlift.kurrent.KurrentApi;
import io.streamlift.kurrent.SampleCalls;
import io.streamlift.protocol.budget.HeapPlan;
import io.streamlift.server.http.HttpApi;
import io.streamlift.server.metrics.NodeMetrics;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Sends the common HTTP requests and gRPC calls once, so that no client waits while their 1,500 classes are loaded and linked. That takes
 * a core for over half a second, on a thread that many connections share. See journal/warming-up.md.
 *
 * <p>The requests go to a second instance of the APIs, on the loopback interface, which knows only a {@link StandInNode}. So they need
 * no token and no cluster, and show in no metric.
 */
public final class ApiWarmUp {
    private static final int PATIENCE_MILLIS = 30_000;
    private static final String STREAM = "/v1/streams/warm%2Fup";
    private static final String EVENTS =
            "\"events\":[{\"id\":\"00000000-0000-0000-0000-000000000002\",\"type\":\"t\",\"data\":{\"n\":[1,\"\"]}}]";

    /** @param awaited the start of the answer's last line that matters, if it is a tail */
    private record Sample(String line, String body, int status, String awaited) {
        Sample(String line, String body, int status) {
            this(line, body, status, "");
        }
    }

    private static final List<Sample> SAMPLES = List.of(
            new Sample("POST " + STREAM + "/events", "{" + EVENTS + "}", 200),
            new Sample("POST " + STREAM + "/events", "{\"expected_position\":2," + EVENTS + "}", 409),
            new Sample("POST /v1/batch", "{\"appends\":[{\"stream\":\"s\"," + EVENTS + "}]}", 200),
            new Sample("GET " + STREAM + "/events?from=0&limit=1", "", 200),
            new Sample("GET " + STREAM + "/events?direction=backward&limit=1", "", 200),
            new Sample("GET " + STREAM, "", 200),
            new Sample("GET " + STREAM + "/retention", "", 200),
            new Sample("POST /v1/heads", "{\"streams\":[\"s\"],\"last\":true}", 200),
            new Sample("GET " + STREAM + "/events?from=0", "", 200, "id:"),
            new Sample("POST /v1/tails", "{\"add\":[{\"stream\":\"s\",\"from\":0}]}", 200, "data: {\"stream\""),
            new Sample("GET /metrics", "", 200));

    private ApiWarmUp() {}

    /** Returns the requests that did not get their usual answer. It leaves no thread or port behind. */
    public static List<String> run() throws IOException {
        HeapPlan heap = HeapPlan.ofThisProcess();
        TailMemory tails = new TailMemory(heap.tailEventBytes());
        Authenticator gate = Authenticator.open();
        try (StandInNode node = new StandInNode();
                StreamliftClient client = StreamliftClient.connect(node.address)) {
            Gateway gateway = new Gateway(gate, () -> client, () -> true);
            KurrentApi grpc = new KurrentApi("http://" + node.address, gateway, () -> node.view, tails, heap);
            try (HttpApi api = new HttpApi(
                    new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                    gate,
                    gateway,
                    NodeMetrics::none,
                    _ -> CompletableFuture.completedFuture(false),
                    tails,
                    heap,
                    grpc::adopt)) {
                return sendAll(api.address());
            }
        }
    }

    private static List<String> sendAll(InetSocketAddress port) throws IOException {
        List<String> failed = new ArrayList<>();
        for (Sample sample : SAMPLES) {
            try (Socket socket = connect(port)) {
                if (!send(sample, socket)) {
                    failed.add(sample.line);
                }
            }
        }
        try (Socket socket = connect(port)) {
            failed.addAll(SampleCalls.make(socket));
        }
        return failed;
    }

    private static Socket connect(InetSocketAddress port) throws IOException {
        Socket socket = new Socket(port.getAddress(), port.getPort());
        socket.setSoTimeout(PATIENCE_MILLIS);
        socket.setTcpNoDelay(true);
        return socket;
    }

    private static boolean send(Sample sample, Socket socket) throws IOException {
        boolean isTail = !sample.awaited.isEmpty();
        String request = String.join(
                "\r\n",
                sample.line + " HTTP/1.1",
                "Host: localhost",
                "Connection: close",
                "Accept: " + (isTail ? "text/event-stream" : "*/*"),
                "Content-Type: application/json",
                "Content-Length: " + sample.body.length(),
                "",
                sample.body);
        socket.getOutputStream().write(request.getBytes(UTF_8));
        BufferedReader answer = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
        if (!String.valueOf(answer.readLine()).startsWith("HTTP/1.1 " + sample.status)) {
            return false;
        }
        for (String line = answer.readLine(); line != null; line = answer.readLine()) {
            if (isTail && line.startsWith(sample.awaited)) {
                return true;
            }
        }
        return !isTail;
    }
}
