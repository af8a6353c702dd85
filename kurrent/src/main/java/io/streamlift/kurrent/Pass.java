package io.streamlift.kurrent;

import io.streamlift.protocol.access.Right;
import java.net.SocketAddress;

/** What the caller of one call may do. The client that serves it may do anything, so this is asked first. */
public interface Pass {
    boolean allows(Right right, String stream);

    /** Whom a budget charges for a call from that address. */
    Object identity(SocketAddress from);

    /** Runs the action, on any thread, if the token is or gets revoked. Returns what to run to stop watching. */
    Runnable onRevoked(Runnable action);
}
