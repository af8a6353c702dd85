package io.streamlift.client.core;

import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.wire.Hello;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * Gets a view from the addresses the user gave: at the start, and whenever the known view seems to lead to no node.
 * A seed that is slow does not hold up the next, and each connection is closed once it has served.
 */
final class Seeds {
    private static final long NEXT_SEED_MILLIS = 200;
    private static final long PATIENCE_MILLIS = 5_000;

    private final Transport transport;
    private final List<String> addresses;
    private final Consumer<ClusterView> found;
    private final Consumer<String> denied;
    private final List<Visit> visits = new ArrayList<>();

    /** The addresses whose last greeting named another cluster than the one that was asked for. */
    private final Set<String> foreign = new HashSet<>();

    private int next;
    private long nextVisitMillis = Long.MIN_VALUE;
    private String lastProblem;

    Seeds(
            Transport transport,
            List<String> addresses,
            int first,
            Consumer<ClusterView> found,
            Consumer<String> denied) {
        this.transport = transport;
        this.addresses = List.copyOf(addresses);
        this.next = Math.floorMod(first, addresses.size());
        this.found = found;
        this.denied = denied;
        this.lastProblem = "none of " + addresses + " has answered";
    }

    String lastProblem() {
        return lastProblem;
    }

    boolean areAllForeign() {
        return foreign.containsAll(addresses);
    }

    /** Asks the next seed, if it is time to. Only nodes of that cluster will answer. */
    void seek(long nowMillis, UUID cluster) {
        for (Visit visit : List.copyOf(visits)) {
            if (nowMillis - visit.startedMillis >= PATIENCE_MILLIS) {
                visit.broke("no answer");
            }
        }
        if (nowMillis < nextVisitMillis) {
            return;
        }
        String address = addresses.get(next);
        next = (next + 1) % addresses.size();
        if (visits.stream().noneMatch(visit -> visit.address.equals(address))) {
            nextVisitMillis = nowMillis + NEXT_SEED_MILLIS;
            visits.add(new Visit(address, cluster, nowMillis));
        }
    }

    void stop() {
        visits.forEach(visit -> visit.channel.close());
        visits.clear();
    }

    private final class Visit implements Transport.Inbound {
        final String address;
        final UUID cluster;
        final long startedMillis;
        final Transport.Channel channel;

        Visit(String address, UUID cluster, long startedMillis) {
            this.address = address;
            this.cluster = cluster;
            this.startedMillis = startedMillis;
            this.channel = transport.open(address, Hello.client(cluster, NodeList.NOBODY), this);
        }

        @Override
        public void greeted(Hello.Reply reply) {
            if (List.of(cluster, Hello.ANY_CLUSTER).contains(reply.cluster()) || cluster.equals(Hello.ANY_CLUSTER)) {
                foreign.remove(address);
            } else {
                foreign.add(address);
            }
            if (reply.denied() && visits.contains(this)) {
                denied.accept(reply.refusal());
            }
            if (!reply.accepted()) {
                broke(reply.refusal());
            } else if (visits.contains(this)) {
                channel.send(List.of(new Request.FetchView(1)));
            }
        }

        @Override
        public void received(List<Response> responses) {
            for (Response response : responses) {
                if (response instanceof Response.View view && visits.contains(this)) {
                    stop();
                    found.accept(view.view());
                } else if (response instanceof Response.Failure failure) {
                    broke(failure.message());
                }
            }
        }

        @Override
        public void progressed() {}

        @Override
        public void broke(String reason) {
            if (visits.remove(this)) {
                channel.close();
                lastProblem = address + ": " + reason;
            }
        }
    }
}
