package io.streamlift.client.core;

import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.wire.Hello;
import java.util.List;

/** All that the core needs from outside. No method here may call back into the core before it has returned. */
public interface Transport {
    /** A monotonic clock. */
    long nowMillis();

    /** Starts to connect to {@code host:port} and to send the greeting. The core decides when to stop waiting. */
    Channel open(String address, Hello hello, Inbound inbound);

    /** One connection: ordered, and losing nothing until it breaks. */
    interface Channel {
        /** Sends the requests, and keeps the list. Called only after an accepting {@link Inbound#greeted}. */
        void send(List<Request> requests);

        /** How much of what was sent the operating system has yet to take. */
        default long unwrittenBytes() {
            return 0;
        }

        /** Closes the connection. The core ignores whatever it is told about it afterwards. */
        void close();
    }

    /** What happens on one connection. {@link ClientCore#poll} must follow before the driver sleeps. */
    interface Inbound {
        void greeted(Hello.Reply reply);

        void received(List<Response> responses);

        /** Part of a long message has passed, which shows that the other side is alive. */
        void progressed();

        /** The connection could not be made, or is no more. */
        void broke(String reason);
    }
}
