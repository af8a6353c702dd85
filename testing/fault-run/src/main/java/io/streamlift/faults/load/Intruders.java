package io.streamlift.faults.load;

import io.streamlift.faults.history.Change;
import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Entry.Probe;
import io.streamlift.faults.history.Outcome;
import io.streamlift.faults.history.Promise;
import io.streamlift.faults.history.Recorder;
import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.access.Token;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;

/**
 * On a secured cluster, keeps asking through every interface for what a token does not grant, and keeps making and
 * revoking tokens. The streams are those of the load, so whatever an intruder changed would show there too.
 */
final class Intruders implements AutoCloseable {
    private static final int MAX_PROBES = 2_000;
    private static final Duration REVOKED_WITHIN = Duration.ofSeconds(60);

    private final Recorder recorder;
    private final Operator operator;
    private final Clients clients;
    private final Population population;
    private final Tasks tasks;
    private final List<Holder> standing = new ArrayList<>();

    private enum Deed {
        READ,
        APPEND,
        DELETE
    }

    /** Somebody with a token, or with none, and what it must not let them do. */
    private record Holder(String who, Clients.Visitor visitor, List<Deed> forbidden) {}

    /** Makes the tokens that last for the whole run, one of which is revoked before the first fault. */
    Intruders(Recorder recorder, Operator operator, Clients clients, Population population)
            throws InterruptedException {
        this.recorder = recorder;
        this.operator = operator;
        this.clients = clients;
        this.population = population;
        this.tasks = new Tasks(recorder, MAX_PROBES);
        Token elsewhere = create(Right.ADMIN, "another-prefix/");
        Token revoked = create(Right.ADMIN, "");
        standing.add(holder("no token", "", Deed.values()));
        standing.add(holder(
                "another token's secret", new Token(revoked.id() + 1, elsewhere.secret()).text(), Deed.values()));
        standing.add(holder("a token for other streams", elsewhere.text(), Deed.values()));
        standing.add(holder("a token to read", create(Right.READ, "").text(), Deed.APPEND, Deed.DELETE));
        standing.add(holder("a token to append", create(Right.APPEND, "").text(), Deed.READ, Deed.DELETE));
        standing.add(holder("a token revoked at the start", revoked.text(), Deed.values()));
        revoke(revoked, standing.getLast());
    }

    void start(int perSecond, SplittableRandom seeds) {
        SplittableRandom own = seeds.split();
        tasks.offer(() -> {
            while (tasks.rest(1_000)) {
                rotate(own);
            }
        });
        tasks.offer(() -> tasks.pace(
                perSecond, seeds, tasks, random -> trespass(standing.get(random.nextInt(standing.size())), random)));
    }

    void stop() throws InterruptedException {
        tasks.windDown();
        recorder.expect(Promise.RECOVERY, tasks.awaitIdle(Operator.PATIENCE), "every intruder is answered");
    }

    @Override
    public void close() {
        standing.forEach(holder -> holder.visitor().close());
    }

    /** A new token is never called wrong. Once every node has turned it down as revoked, none takes it again. */
    private void rotate(SplittableRandom random) throws InterruptedException {
        Token token = create(Right.READ, "");
        Holder holder = holder("a token revoked under faults", token.text(), Deed.READ);
        try (Clients.Visitor visitor = holder.visitor()) {
            for (int tries = 0; tries < 3; tries++) {
                probe("a new token", visitor.any(random), Deed.READ, population.busySteadyStream(), true);
            }
            List<Tail> tails = tails(visitor, random);
            if (revoke(token, holder)) {
                boolean ended = Operator.eventually(() -> tails.stream().allMatch(Tail::hasEnded));
                recorder.expect(Promise.ACCESS, ended, "revoking token " + token.id() + " ends its tails");
                for (int tries = 0; tries < 10 && tasks.rest(300); tries++) {
                    trespass(holder, random);
                }
            }
            tails.forEach(tail -> tail.close(0));
        }
    }

    private List<Tail> tails(Clients.Visitor visitor, SplittableRandom random) {
        Stream stream = population.busySteady();
        return List.of(visitor.java(), one(visitor.web(), random), one(visitor.grpc(), random)).stream()
                .map(api -> Tail.open(recorder, api, stream, stream.length()))
                .toList();
    }

    /** A node that is cut off may honour the token until its lease ends. After that it may say "try again", but serves nothing. */
    private boolean revoke(Token token, Holder holder) throws InterruptedException {
        operator.insist(() -> operator.client().admin().revokeToken(token.id()));
        long dueNanos = System.nanoTime() + REVOKED_WITHIN.toNanos();
        Map<Api, Long> trustingSince = new LinkedHashMap<>();
        holder.visitor().web().forEach(node -> trustingSince.put(node, System.nanoTime()));
        do {
            trustingSince.keySet().removeIf(node -> turnsDown(node, token, dueNanos));
            // A node that the run keeps stopped, as through a recovery's four minutes, can turn nothing down.
            if (!trustingSince.isEmpty()) {
                Thread.sleep(200);
                boolean faultsGoOn = tasks.rest(0);
                trustingSince.replaceAll((node, since) -> faultsGoOn && isStopped(node) ? System.nanoTime() : since);
            }
        } while (!trustingSince.isEmpty()
                && System.nanoTime() - Collections.min(trustingSince.values()) < Operator.PATIENCE.toNanos());
        recorder.expect(
                Promise.ACCESS,
                trustingSince.isEmpty(),
                "every node comes to turn down the revoked token " + token.id());
        return trustingSince.isEmpty();
    }

    private boolean turnsDown(Api node, Token token, long dueNanos) {
        boolean overdue = System.nanoTime() - dueNanos >= 0;
        Outcome outcome = node.read(population.busySteadyStream(), 0, 1, false).outcome();
        if (overdue) {
            recorder.expect(
                    Promise.ACCESS,
                    outcome != Outcome.OK,
                    "no node serves token " + token.id() + " a minute after its revocation");
        }
        return outcome == Outcome.DENIED;
    }

    /** Whether its port refuses connections. That of a paused or slow process does not. */
    private static boolean isStopped(Api node) {
        URI url = URI.create(node.name());
        try (Socket socket = new Socket(Proxy.NO_PROXY)) {
            socket.connect(new InetSocketAddress(url.getHost(), url.getPort()), 1_000);
            return false;
        } catch (IOException e) {
            return e instanceof ConnectException;
        }
    }

    private void trespass(Holder holder, SplittableRandom random) {
        Deed deed = one(holder.forbidden(), random);
        probe(
                holder.who(),
                holder.visitor().any(random),
                deed,
                population.peek(random).name(),
                false);
    }

    private void probe(String who, Api api, Deed deed, String stream, boolean rightful) {
        Outcome outcome = switch (deed) {
            case READ -> api.read(stream, 0, 1, false).outcome();
            case APPEND ->
                api.append(stream, Entry.NOWHERE, clients.unrecordedEvent()).outcome();
            case DELETE ->
                api.change(stream, Change.delete(false, Entry.NOWHERE)).outcome();
        };
        recorder.add(new Probe(recorder.now(), who, api.name(), deed + " " + stream, rightful, outcome));
    }

    private Token create(Right right, String prefix) throws InterruptedException {
        List<Grant> grants = List.of(new Grant(right, prefix));
        return operator.insist(() -> operator.client().admin().createToken("faults-" + UUID.randomUUID(), grants));
    }

    private Holder holder(String who, String token, Deed... forbidden) {
        return new Holder(who, clients.visitor(token), List.of(forbidden));
    }

    private static <T> T one(List<T> from, SplittableRandom random) {
        return from.get(random.nextInt(from.size()));
    }
}
