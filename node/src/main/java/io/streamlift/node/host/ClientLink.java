package io.streamlift.node.host;

import io.streamlift.protocol.client.Response;
import java.util.List;

/** The way back to one client. Shards call it from their own loops, so at the same time. */
public interface ClientLink {
    /** Sends one turn's answers, in order, and keeps the list. Does nothing once the connection has closed. */
    void send(List<Response> responses);

    /** False while the client is not taking what it was sent. */
    boolean isWritable();

    /** How often the link has ceased to be writable. */
    default long timesFilled() {
        return 0;
    }

    /** Whether it can take a little more, although it may not be writable. */
    default boolean isNearlyWritable() {
        return isWritable();
    }

    /** The identities under which a node calls itself. */
    enum Own {
        RETENTION_ROLLOUT
    }

    /** Whom to charge for the connection's subscriptions. Equal identities are one caller. */
    default Object identity() {
        return ClientLink.class;
    }
}
