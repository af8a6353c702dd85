package io.streamlift.backup.mirror;

import io.streamlift.backup.run.Pacer;
import io.streamlift.client.ClientHooks;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.protocol.client.Response;
import java.util.concurrent.CompletableFuture;

/**
 * The link to a real cluster. Answers are handed to the I/O thread of the {@code home} client, which is the mirror's.
 *
 * @param network admits calls at any rate
 */
record SocketLink(StreamliftClient client, StreamliftClient home, Pacer network, Pacer appends) implements Link {
    SocketLink(StreamliftClient client, Pacer network) {
        this(client, client, network, network);
    }

    @Override
    public CompletableFuture<Response> send(Pace pace, int estimatedBytes, Call call) {
        CompletableFuture<Response> answer = new CompletableFuture<>();
        if (pace == Pace.NONE || (pace == Pace.NETWORK && estimatedBytes == 0)) {
            ClientHooks.onCore(client, core -> call.start(core, response -> deliver(answer, response)));
        } else {
            Pacer pacer = pace == Pace.NETWORK ? network : appends;
            Thread.startVirtualThread(() -> deliver(answer, inTurn(pacer, estimatedBytes, call)));
        }
        return answer;
    }

    private Response inTurn(Pacer pacer, int estimatedBytes, Call call) {
        try {
            return estimatedBytes == 0
                    ? pacer.ask(() -> start(call))
                    : pacer.transfer(
                            estimatedBytes,
                            () -> start(call),
                            answer -> answer instanceof Response.Page page
                                    ? page.events().sizeBytes()
                                    : estimatedBytes);
        } catch (StreamliftException e) {
            return new Response.Failure(0, e.code(), String.valueOf(e.getMessage()));
        }
    }

    private CompletableFuture<Response> start(Call call) {
        CompletableFuture<Response> answer = new CompletableFuture<>();
        ClientHooks.onCore(
                client,
                core -> call.start(core, response -> {
                    if (response instanceof Response.Failure failure) {
                        answer.completeExceptionally(ClientHooks.exception(failure.code(), failure.message()));
                    } else {
                        answer.complete(response);
                    }
                }));
        return answer;
    }

    private void deliver(CompletableFuture<Response> answer, Response response) {
        ClientHooks.onCore(home, _ -> answer.complete(response));
    }
}
