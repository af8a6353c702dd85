package io.streamlift.kurrent;

import io.streamlift.protocol.access.Right;
import java.net.SocketAddress;
import java.util.function.Consumer;

/** What the caller of one call may do. The client that serves it may do anything, so this is asked first. */
public interface Pass {
    boolean allows(Right right, String stream);

    /** Whom a budget charges for a call from that address. */
    Object identity(SocketAddress from);

    /**
     * Calls one of the two, on any thread, if the token is or gets revoked, or if the node can no longer tell, with the reason.
     * Returns what to run to stop watching.
     */
    Runnable onLostAccess(Runnable revoked, Consumer<String> unsure);
}
