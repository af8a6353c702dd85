package io.streamlift.server.net;

import io.streamlift.node.host.ClientLink;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.wire.ByteView;
import java.util.List;
import java.util.UUID;
import java.util.function.ObjLongConsumer;

/** A node that serves, as its connections see it. Called from any loop. */
public interface Endpoint {
    /** The node's side of one client's connection. It is given requests, and the time at which they arrived. */
    record Session(ObjLongConsumer<List<Request>> receive, Runnable close) {}

    int id();

    UUID cluster();

    /** Returns the size to which compressed events in the frame have been expanded, or 0. */
    long receive(ByteView peerFrame);

    void linkBroke(int peer);

    Session connect(ClientLink link);
}
