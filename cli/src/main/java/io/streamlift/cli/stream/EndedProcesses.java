package io.streamlift.cli.stream;

import io.streamlift.cli.session.Session;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.net.Addresses;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Tells the registry of retired nodes whose processes have ended, so that the operator need not. The machine of such a node refuses
 * connections, where one that is cut off is silent. Any thread may use it.
 */
final class EndedProcesses {
    private static final int PATIENCE_MILLIS = 2_000;

    private enum Port {
        OPEN,
        CLOSED,
        SILENT
    }

    private final Session session;
    private final Map<Integer, Boolean> ended = new ConcurrentHashMap<>();

    EndedProcesses(Session session) {
        this.session = session;
    }

    /** Says whether the node now counts as stopped. Each is tried once in a run. */
    boolean confirm(NodeInfo node) {
        return node.state() == NodeInfo.State.RETIRED
                && ended.computeIfAbsent(node.id(), id -> {
                    List<Port> ports =
                            List.of(probe(node.address()), probe(node.http().replaceAll("^\\w+://|/.*", "")));
                    if (ports.contains(Port.OPEN) || !ports.contains(Port.CLOSED)) {
                        return false;
                    }
                    session.ask(new AdminRequest.ConfirmStopped(id), RegistryReply.Done.class);
                    return true;
                });
    }

    private static Port probe(String address) {
        try (Socket socket = new Socket()) {
            socket.connect(Addresses.resolve(address), PATIENCE_MILLIS);
            return Port.OPEN;
        } catch (ConnectException refused) {
            return Port.CLOSED;
        } catch (IOException | IllegalArgumentException e) {
            return Port.SILENT;
        }
    }
}
