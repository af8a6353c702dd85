package io.streamlift.workload.usage;

import io.streamlift.workload.measure.Latencies;
import io.streamlift.workload.traffic.RunClock;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.URL;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/**
 * Times TCP handshakes with the nodes' machines. A machine's kernel answers those, so they show what the network and the hosts cost
 * without the store.
 */
final class BareTrips implements AutoCloseable {
    private static final int TIMEOUT_MILLIS = 1_000;

    private final RunClock clock;
    private final Supplier<List<String>> httpUrls;
    private final long gapNanos;
    private final NavigableMap<Long, Long> nanosByStart = new ConcurrentSkipListMap<>();
    private final Thread thread =
            Thread.ofPlatform().name("bare-trips").daemon().unstarted(this::run);
    private volatile boolean closed;

    private BareTrips(RunClock clock, Supplier<List<String>> httpUrls, int perSecond) {
        this.clock = clock;
        this.httpUrls = httpUrls;
        gapNanos = RunClock.SECOND / perSecond;
    }

    static BareTrips start(RunClock clock, Supplier<List<String>> httpUrls, int perSecond) {
        BareTrips trips = new BareTrips(clock, httpUrls, perSecond);
        trips.thread.start();
        return trips;
    }

    /** Those that began between two times, in seconds. */
    Latencies between(double start, double end) {
        Latencies trips = new Latencies();
        nanosByStart
                .subMap(RunClock.nanos(start), RunClock.nanos(Math.max(start, end)))
                .values()
                .forEach(trips::record);
        return trips;
    }

    @Override
    public void close() {
        closed = true;
    }

    private void run() {
        for (long now = clock.sleepUntil(0); !closed; now = clock.sleepUntil(now + gapNanos)) {
            List<String> known = httpUrls.get();
            if (!known.isEmpty()) {
                time(known.get(ThreadLocalRandom.current().nextInt(known.size())));
            }
        }
    }

    private void time(String httpUrl) {
        try (Socket socket = new Socket()) {
            URL url = URI.create(httpUrl).toURL();
            var target = new InetSocketAddress(url.getHost(), url.getPort() < 0 ? url.getDefaultPort() : url.getPort());
            // This makes the socket, which is no part of the trip.
            socket.setTcpNoDelay(true);
            long began = clock.now();
            socket.connect(target, TIMEOUT_MILLIS);
            nanosByStart.put(began, clock.now() - began);
        } catch (IOException _) {
            // A node that is down has no round trip.
        }
    }
}
