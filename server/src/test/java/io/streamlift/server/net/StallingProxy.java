package io.streamlift.server.net;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/** Passes connections on to a local port. It can hold back all their bytes, as a firewall that drops packets does, or close them. */
final class StallingProxy implements AutoCloseable {
    /** What it has passed to the callers. */
    final AtomicLong returnedBytes = new AtomicLong();

    volatile boolean isStalled;

    private final ServerSocket listener = new ServerSocket(0, 128, InetAddress.getLoopbackAddress());
    private final Queue<Socket> sockets = new ConcurrentLinkedQueue<>();

    StallingProxy(int targetPort) throws IOException {
        Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    Socket caller = listener.accept();
                    Socket target = new Socket(InetAddress.getLoopbackAddress(), targetPort);
                    sockets.add(caller);
                    pass(caller, target, new AtomicLong());
                    pass(target, caller, returnedBytes);
                }
            } catch (IOException closed) {
                // The test has ended.
            }
        });
    }

    int port() {
        return listener.getLocalPort();
    }

    void cut() throws IOException {
        for (Socket socket; (socket = sockets.poll()) != null; ) {
            socket.close();
        }
    }

    @Override
    public void close() throws IOException {
        isStalled = false;
        listener.close();
        cut();
    }

    private void pass(Socket from, Socket to, AtomicLong passed) {
        Thread.startVirtualThread(() -> {
            try (from;
                    to) {
                to.setTcpNoDelay(true);
                byte[] bytes = new byte[64 << 10];
                for (int count; (count = from.getInputStream().read(bytes)) >= 0; ) {
                    while (isStalled) {
                        Thread.sleep(1);
                    }
                    to.getOutputStream().write(bytes, 0, count);
                    passed.addAndGet(count);
                }
            } catch (IOException | InterruptedException cut) {
                // Both sockets are closed.
            }
        });
    }
}
