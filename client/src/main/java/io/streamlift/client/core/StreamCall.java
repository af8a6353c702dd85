package io.streamlift.client.core;

import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.stream.StreamName;
import java.util.function.Consumer;

/** A call that must reach a stream's leader, with what {@link Router} has learned on the way. */
abstract class StreamCall extends Call {
    final StreamName stream;

    Route route = Route.NONE;

    /** The nodes to pass over until all the others have had a turn. */
    NodeList tried = NodeList.EMPTY;

    boolean insist;

    /** Whose {@link Rations ration} it last drew on, or empty. */
    NodeList rationedUnder = NodeList.EMPTY;

    /** Whether the leader gets the next attempt though it has had its turn, because another member has named it since. */
    boolean vouchedFor;

    /** How many outsiders have been asked, so that each time it is another. */
    int detours;

    StreamCall(StreamName stream, long deadlineMillis, Consumer<Response> caller) {
        super(deadlineMillis, caller);
        this.stream = stream;
    }
}
