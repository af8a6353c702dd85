package io.streamlift.local;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Finds ports for processes that are not listening yet, or not just now, so that nothing else takes them meanwhile.
 * They lie below the range that the kernel gives to outgoing connections, in a block that this JVM claims from others
 * like it by listening on its first port.
 */
public final class Ports {
    private static final Path OUTGOING_RANGE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");
    private static final int LOWEST = 10_000;
    private static final int USUAL_LIMIT = 32_000;
    private static final int BLOCK = 100;

    private static final List<ServerSocket> CLAIMS = new ArrayList<>();
    private static int next;

    private Ports() {}

    /** The first of two free ports in a row. */
    public static synchronized int nextPair() {
        while (true) {
            next += 2;
            if (next < LOWEST || next % BLOCK == 0) {
                next = claimBlock();
            } else if (isPairFree(next)) {
                return next;
            }
        }
    }

    /** The first of 98 free ports in a row, which stay this JVM's while the processes that use them are stopped. */
    public static synchronized int nextBlock() {
        return claimBlock() + 2;
    }

    static boolean isPairFree(int port) {
        try (var _ = listen(port);
                var _ = listen(port + 1)) {
            return true;
        } catch (IOException inUse) {
            return false;
        }
    }

    private static int claimBlock() {
        int limit = limit();
        IOException last = null;
        for (int attempt = 0; attempt < 1000; attempt++) {
            int first = BLOCK * ThreadLocalRandom.current().nextInt(LOWEST / BLOCK, limit / BLOCK);
            try {
                // First, since trying a port of another JVM's block could take it from a process that restarts.
                ServerSocket claim = listen(first);
                // A detached cluster outlives the claim of the JVM that started it.
                if (IntStream.range(1, BLOCK / 2).allMatch(pair -> isPairFree(first + 2 * pair))) {
                    CLAIMS.add(claim);
                    return first;
                }
                claim.close();
            } catch (IOException claimed) {
                last = claimed;
            }
        }
        throw new IllegalStateException("found no free ports; choose a base port", last);
    }

    private static int limit() {
        try {
            int outgoing = Integer.parseInt(
                    Files.readAllLines(OUTGOING_RANGE).getFirst().replaceAll("\\s.*", ""));
            return outgoing > LOWEST + 20 * BLOCK ? Math.min(outgoing, USUAL_LIMIT) : USUAL_LIMIT;
        } catch (IOException notLinux) {
            return USUAL_LIMIT;
        }
    }

    private static ServerSocket listen(int port) throws IOException {
        return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
    }
}
