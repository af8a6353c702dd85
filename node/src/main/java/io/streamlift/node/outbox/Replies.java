package io.streamlift.node.outbox;

import io.streamlift.node.host.ClientLink;
import io.streamlift.node.loop.Turn;
import io.streamlift.node.pacing.NodeLoad;
import io.streamlift.protocol.client.Response;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gathers a turn's answers into one list for each client, and adds the node's window when that has changed. Clients that are only sent
 * events for their tails come last, or the answer to an append would wait for a packet to each of its stream's subscribers.
 */
public final class Replies {
    /** One client connection, as one shard sees it. */
    public final class Client {
        private final ClientLink link;
        private List<Response> responses = new ArrayList<>();
        private Response.@Nullable Window granted;
        private boolean isAnswered;

        private Client(ClientLink link) {
            this.link = link;
        }

        public void send(Response response) {
            if (responses.isEmpty()) {
                unflushed.add(this);
                turn.open();
            }
            responses.add(response);
            isAnswered |= !(response instanceof Response.Delivery);
        }

        public boolean isWritable() {
            return link.isWritable();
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
            if (client.isAnswered) {
                flush(client);
            }
        }
        for (Client client : unflushed) {
            if (!client.responses.isEmpty()) {
                flush(client);
            }
        }
        unflushed.clear();
    }

    private void flush(Client client) {
        if (!load.window().equals(client.granted)) {
            client.granted = load.window();
            client.responses.add(load.window());
        }
        if (!closed) {
            client.link.send(client.responses);
        }
        client.responses = new ArrayList<>();
        client.isAnswered = false;
    }

    /** Sends what is waiting, and nothing ever after. */
    public void close() {
        flush();
        closed = true;
    }
}
