package io.streamlift.client;

import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;

/** Sends a block with whatever marks it has, which the client's public methods never do, so that a node's own checks are tried. */
public final class CraftedAppends {
    private CraftedAppends() {}

    public static AppendResult send(StreamliftClient client, String stream, EventBlock events) {
        return client.appendAsItIs(StreamName.of(stream), StreamliftClient.ANY_POSITION, events)
                .join();
    }
}
