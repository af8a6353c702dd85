package io.streamlift.system;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.registry.wire.Call;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/** Relays the connections to registry members, so that a test can delay or cut each link. No frame is changed or overtakes another. */
final class MemberLinks implements AutoCloseable {
    /** The connections that one member makes to another. */
    static final class Link {
        final AtomicInteger voteRequests = new AtomicInteger();
        volatile boolean holdsCalls;
        volatile boolean holdsAnswers;
        private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
        private volatile boolean refuses;

        void cut() throws IOException {
            refuses = true;
            for (Socket socket : sockets) {
                socket.close();
            }
        }

        void heal() {
            refuses = false;
            holdsCalls = false;
            holdsAnswers = false;
        }
    }

    private static final int HEADER_BYTES = 8;

    private final Map<List<String>, Link> links = new ConcurrentHashMap<>();
    private final List<ServerSocket> listeners = new CopyOnWriteArrayList<>();

    /** Returns the address that the member should advertise. */
    String relayTo(ShimmedServer member) throws IOException {
        ServerSocket listener = new ServerSocket(0, 128, InetAddress.getLoopbackAddress());
        listeners.add(listener);
        Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    Socket caller = listener.accept();
                    Thread.startVirtualThread(() -> relay(caller, member));
                }
            } catch (IOException closed) {
                // The test has ended.
            }
        });
        return "127.0.0.1:" + listener.getLocalPort();
    }

    Link link(ShimmedServer from, ShimmedServer to) {
        return link(from.source, to);
    }

    void healAll() {
        links.values().forEach(Link::heal);
    }

    @Override
    public void close() throws IOException {
        healAll();
        for (ServerSocket listener : listeners) {
            listener.close();
        }
    }

    private Link link(String source, ShimmedServer to) {
        return links.computeIfAbsent(List.of(source, to.name), _ -> new Link());
    }

    private void relay(Socket caller, ShimmedServer member) {
        Link link = link(caller.getInetAddress().getHostAddress(), member);
        link.sockets.add(caller);
        try (caller;
                Socket callee = new Socket(InetAddress.getLoopbackAddress(), member.port)) {
            if (!link.refuses) {
                Thread.startVirtualThread(() -> pass(callee, caller, link, false));
                pass(caller, callee, link, true);
            }
        } catch (IOException memberIsDown) {
            // The caller finds its connection closed.
        } finally {
            link.sockets.remove(caller);
        }
    }

    private static void pass(Socket from, Socket to, Link link, boolean areCalls) {
        try (from;
                to) {
            to.setTcpNoDelay(true);
            DataInputStream in = new DataInputStream(from.getInputStream());
            for (boolean isGreeting = true; ; isGreeting = false) {
                byte[] frame = new byte[HEADER_BYTES];
                in.readFully(frame);
                frame = Arrays.copyOf(
                        frame, HEADER_BYTES + ByteBuffer.wrap(frame).getInt());
                in.readFully(frame, HEADER_BYTES, frame.length - HEADER_BYTES);
                if (areCalls && !isGreeting && asksForAVote(frame)) {
                    link.voteRequests.incrementAndGet();
                }
                while (!isGreeting && (areCalls ? link.holdsCalls : link.holdsAnswers)) {
                    Thread.sleep(1);
                }
                to.getOutputStream().write(frame);
            }
        } catch (IOException | InterruptedException ended) {
            // Both sockets are closed, which ends the other direction too.
        }
    }

    private static boolean asksForAVote(byte[] frame) {
        WireReader in = new WireReader(Arrays.copyOfRange(frame, HEADER_BYTES, frame.length));
        var _ = in.varlong();
        return Call.read(in) instanceof Call.Numbered numbered
                && numbered.message().kind() == Call.Raft.Kind.VOTE;
    }
}
