package io.streamlift.cli.stream;

import io.streamlift.cli.session.Session;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.net.Addresses;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Tells the registry of retired nodes whose processes have provably ended, so that the operator need not. The proof is that this process
 * can listen at the node's loopback address. A refused connection is none, since a firewall gives the same answer. Any thread may use it.
 */
final class EndedProcesses {
    private static final int PATIENCE_MILLIS = 1_000;

    private final Session session;
    private final Map<Integer, Boolean> ended = new ConcurrentHashMap<>();

    EndedProcesses(Session session) {
        this.session = session;
    }

    /** Says whether the node now counts as stopped. Each is tried once in a run. */
    boolean confirm(NodeInfo node) {
        return node.state() == NodeInfo.State.RETIRED
                && ended.computeIfAbsent(node.id(), id -> {
                    if (!hasEnded(node)) {
                        return false;
                    }
                    session.ask(new AdminRequest.ConfirmStopped(id), RegistryReply.Done.class);
                    return true;
                });
    }

    /** Whether {@link #confirm} would succeed. Tells the registry nothing. */
    static boolean hasEnded(NodeInfo node) {
        return node.state() == NodeInfo.State.RETIRED && node.hasLoopbackAddress() && isVacant(node.address());
    }

    /** Whether nothing listens at the address. */
    private static boolean isVacant(String hostAndPort) {
        try (ServerSocket listener = new ServerSocket()) {
            InetSocketAddress address = Addresses.resolve(hostAndPort);
            // A port that is forwarded to a container is not bound.
            if (accepts(address)) {
                return false;
            }
            listener.bind(address);
            return true;
        } catch (IOException | IllegalArgumentException e) {
            return false;
        }
    }

    private static boolean accepts(InetSocketAddress address) {
        try (Socket socket = new Socket()) {
            socket.connect(address, PATIENCE_MILLIS);
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
