package io.streamlift.node.outbox;

import io.streamlift.node.host.ClientLink;
import io.streamlift.node.loop.Turn;
import io.streamlift.node.pacing.NodeLoad;
import io.streamlift.protocol.client.Response;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gathers a turn's answers into one list for each client, and adds the node's window when that has changed. */
public final class Replies {
    /** Most turns have one answer for a client, if any. */
    private static final int FIRST_ROOM = 2;

    /** One client connection, as one shard sees it. */
    public final class Client {
        private final ClientLink link;
        private List<Response> responses = new ArrayList<>(FIRST_ROOM);
        private Response.@Nullable Window granted;

        private Client(ClientLink link) {
            this.link = link;
        }

        public void send(Response response) {
            if (responses.isEmpty()) {
                unflushed.add(this);
                turn.open();
            }
            responses.add(response);
            if (response instanceof Response.Pong) {
                // A client that avoids a demoted node hears nothing else, and another loop may have told it an older
                // window last.
                granted = null;
            }
        }

        public boolean isWritable() {
            return link.isWritable();
        }

        public long timesFilled() {
            return link.timesFilled();
        }

        public boolean isNearlyWritable() {
            return link.isNearlyWritable();
        }
    }

    private final Turn turn;
    private final NodeLoad load;
    private final List<Client> unflushed = new ArrayList<>();
    private boolean closed;

    public Replies(Turn turn, NodeLoad load) {
        this.turn = turn;
        this.load = load;
    }

    public Client to(ClientLink link) {
        return new Client(link);
    }

    public void flush() {
        for (Client client : unflushed) {
            if (!load.window().equals(client.granted)) {
                client.granted = load.window();
                client.responses.add(load.window());
            }
            if (!closed) {
                client.link.send(client.responses);
            }
            client.responses = new ArrayList<>(FIRST_ROOM);
        }
        unflushed.clear();
    }

    /** Sends what is waiting, and nothing ever after. */
    public void close() {
        flush();
        closed = true;
    }
}
