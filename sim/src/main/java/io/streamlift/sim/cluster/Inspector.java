package io.streamlift.sim.cluster;

import static java.util.Objects.requireNonNull;

import io.streamlift.node.ClientSession;
import io.streamlift.node.host.ClientLink;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.sim.world.Violation;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Asks a serving node what it holds of a stream, with no network in between. */
final class Inspector implements ClientLink {
    private final CompletableFuture<Response.Inspected> answer = new CompletableFuture<>();
    private final Life life;
    private final ClientSession session;

    private Inspector(Life life) {
        this.life = life;
        this.session = life.node.connect(this);
    }

    static CompletableFuture<Response.Inspected> ask(SimNode machine, StreamName stream) {
        Inspector inspector = new Inspector(requireNonNull(machine.life(), "the node must be running"));
        inspector.session.receive(List.of(new Request.Inspect(1, stream)));
        return inspector.answer;
    }

    @Override
    public void send(List<Response> responses) {
        if (!(responses.getFirst() instanceof Response.Inspected inspected)) {
            throw new Violation("answers", life.machine + " answered an inspection with " + responses);
        }
        answer.complete(inspected);
        life.input.execute(session::close);
    }

    @Override
    public boolean isWritable() {
        return true;
    }
}
