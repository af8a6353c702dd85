package io.streamlift.system;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;

/** Passes connections on to a local port, and cuts them at random, within requests and within answers. */
final class CuttingProxy implements AutoCloseable {
    final AtomicInteger cuts = new AtomicInteger();
    private final ServerSocket listener = new ServerSocket(0, 128, InetAddress.getLoopbackAddress());

    /** On average it cuts once in so many bytes, and besides at the beginning of one direction in ten. */
    CuttingProxy(int targetPort, long seed, int bytesBetweenCuts) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    Socket client = listener.accept();
                    Socket server = new Socket(InetAddress.getLoopbackAddress(), targetPort);
                    pass(client, server, random.split(), bytesBetweenCuts);
                    pass(server, client, random.split(), bytesBetweenCuts);
                }
            } catch (IOException closed) {
                // The test has ended.
            }
        });
    }

    int port() {
        return listener.getLocalPort();
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    private void pass(Socket from, Socket to, SplittableRandom random, int bytesBetweenCuts) {
        Thread.startVirtualThread(() -> {
            try (from;
                    to) {
                InputStream in = from.getInputStream();
                byte[] bytes = new byte[1 << 20];
                boolean isFirst = true;
                for (int count = in.read(bytes); count >= 0; count = in.read(bytes), isFirst = false) {
                    if (random.nextInt(bytesBetweenCuts) < count || (isFirst && random.nextInt(10) == 0)) {
                        to.getOutputStream().write(bytes, 0, random.nextInt(count + 1));
                        cuts.incrementAndGet();
                        return;
                    }
                    to.getOutputStream().write(bytes, 0, count);
                }
            } catch (IOException cut) {
                // The other direction has closed both sockets.
            }
        });
    }
}
