package io.streamlift.system;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * A network in which hosts change their addresses and any two can be cut apart, with no need for root. Each host has a hosts file of its own,
 * in which every name leads to a TCP proxy for just that pair, on an address of the loopback range.
 */
final class PodNetwork {
    private record Pair(String from, String to) {}

    private final Path dir;
    private final int port;
    private final List<String> hosts;
    private final Map<String, Integer> generations = new ConcurrentHashMap<>();
    private final Map<Pair, Proxy> proxies = new HashMap<>();
    private final Set<Pair> cuts = ConcurrentHashMap.newKeySet();
    private final List<AutoCloseable> blackHoles = new ArrayList<>();

    private record Proxy(ServerSocket listener, Thread acceptor) {}

    PodNetwork(Path dir, int port, List<String> hosts) throws IOException {
        this.dir = dir;
        this.port = port;
        this.hosts = hosts;
        for (String host : hosts) {
            assignAddress(host);
        }
    }

    static Path hostsFile(Path dir, String host) {
        return dir.resolve(host + ".hosts");
    }

    String nameOf(String host) {
        return host + ".test:" + port;
    }

    /** Where the host itself listens. */
    String ipOf(String host) {
        return "127.100." + hosts.indexOf(host) + "." + generations.get(host);
    }

    void assignAddress(String host) throws IOException {
        generations.merge(host, 1, Integer::sum);
        var target = new InetSocketAddress(ipOf(host), port);
        for (String from : hosts) {
            Pair pair = new Pair(from, host);
            ServerSocket listener = new ServerSocket(port, 128, InetAddress.ofLiteral(ipOf(pair)));
            proxies.put(pair, new Proxy(listener, Thread.startVirtualThread(() -> accept(listener, pair, target))));
            String lines = hosts.stream()
                    .map(to -> ipOf(new Pair(from, to)) + " " + to + ".test\n")
                    .collect(Collectors.joining("", "127.0.0.1 localhost\n", ""));
            Files.move(
                    Files.writeString(dir.resolve("next.hosts"), lines),
                    hostsFile(dir, from),
                    StandardCopyOption.ATOMIC_MOVE);
        }
    }

    /** From now on its address swallows packets, as that of a deleted pod does. Linux does so for a listener whose backlog is full. */
    void abandonAddress(String host) throws IOException, InterruptedException {
        for (String from : hosts) {
            Proxy proxy = Objects.requireNonNull(proxies.remove(new Pair(from, host)));
            InetAddress address = proxy.listener().getInetAddress();
            proxy.listener().close();
            proxy.acceptor().join();
            blackHoles.add(new ServerSocket(port, 1, address));
            for (int i = 0; i < 2; i++) {
                SocketChannel filler = SocketChannel.open();
                blackHoles.add(filler.configureBlocking(false));
                filler.connect(new InetSocketAddress(address, port));
            }
        }
    }

    /** Holds up all bytes between the two, on old and new connections. */
    void cut(String one, String other) {
        cuts.addAll(List.of(new Pair(one, other), new Pair(other, one)));
    }

    void heal() {
        cuts.clear();
    }

    private String ipOf(Pair pair) {
        return "127." + (101 + hosts.indexOf(pair.from())) + "." + hosts.indexOf(pair.to()) + "."
                + generations.getOrDefault(pair.to(), 1);
    }

    private void accept(ServerSocket listener, Pair pair, InetSocketAddress target) {
        try {
            while (true) {
                Socket caller = listener.accept();
                Thread.startVirtualThread(() -> connect(caller, pair, target));
            }
        } catch (IOException _) {
            // The address has been abandoned.
        }
    }

    private void connect(Socket caller, Pair pair, InetSocketAddress target) {
        try (caller;
                Socket server = new Socket(target.getAddress(), port)) {
            Thread.startVirtualThread(() -> copy(server, caller, pair));
            copy(caller, server, pair);
        } catch (IOException _) {
            // The host is not listening, which the caller learns from the close.
        }
    }

    private void copy(Socket from, Socket to, Pair pair) {
        try (from;
                to) {
            to.setTcpNoDelay(true);
            InputStream in = from.getInputStream();
            byte[] buffer = new byte[32 << 10];
            for (int count = 0; count >= 0; ) {
                to.getOutputStream().write(buffer, 0, count);
                count = in.read(buffer);
                while (cuts.contains(pair)) {
                    Thread.sleep(20);
                }
            }
        } catch (IOException | InterruptedException _) {
            // One side has closed, and now both have.
        }
    }
}
