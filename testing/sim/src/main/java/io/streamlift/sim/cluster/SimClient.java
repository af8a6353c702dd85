package io.streamlift.sim.cluster;

import io.netty.channel.Channel;
import io.streamlift.client.Checkpoint;
import io.streamlift.client.core.ClientCore;
import io.streamlift.client.core.RetentionChange;
import io.streamlift.client.core.Tail;
import io.streamlift.client.core.Transport;
import io.streamlift.feed.core.Driver;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.wire.Hello;
import io.streamlift.sim.check.Append;
import io.streamlift.sim.check.Change;
import io.streamlift.sim.check.Keeping;
import io.streamlift.sim.check.StreamHistory;
import io.streamlift.sim.world.Clock;
import io.streamlift.sim.world.Dice;
import io.streamlift.sim.world.Network;
import io.streamlift.sim.world.SimProcess;
import io.streamlift.sim.world.Violation;
import io.streamlift.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** An application with the real client core inside. All that it is told goes into the streams' histories. */
public final class SimClient {
    /** How one call to append ended. */
    public enum Outcome {
        STORED,
        CONFLICT,
        REFUSED,
        UNKNOWN,
        LOST,
        DELETED
    }

    private static final List<Integer> TIMEOUTS_MILLIS = List.of(300, 3_000, 10_000, 20_000);

    private final SimulatedCluster cluster;
    private final World world;
    private final Dice dice;
    private final String name;
    private final Network.Endpoint endpoint;
    private final Clock clock;
    private final SimProcess process;
    private final SimProcess.Loop loop;
    private ClientCore core;
    private final int timeoutMillis;
    private final List<SimTail> tails = new ArrayList<>();
    private long pollDueMillis = Long.MAX_VALUE;
    private int openCalls;
    private boolean heedsWindows = true;

    SimClient(SimulatedCluster cluster, String name, boolean patient) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.dice = world.forkDice();
        this.name = name;
        this.endpoint = cluster.network().add(name);
        this.clock = new Clock(world, dice);
        this.process = new SimProcess(world, dice.fork(), failure -> {
            throw failure;
        });
        this.loop = process.newLoop();
        this.timeoutMillis = patient ? TIMEOUTS_MILLIS.getLast() : dice.pick(TIMEOUTS_MILLIS);
        List<String> seeds = cluster.nodes().stream().map(SimNode::name).toList();
        this.core = new ClientCore(new Sockets(), seeds, patient || dice.chance(0.7) ? 1_000 : 2, dice.anyLong());
    }

    /** As an application must after a rebuild, which gives the cluster a new id. Open calls fail, and tails go on from where they were. */
    void restart() {
        execute(() -> {
            core.close();
            var _ = core.poll();
            List<String> seeds = cluster.nodes().stream().map(SimNode::name).toList();
            core = new ClientCore(new Sockets(), seeds, 1_000, dice.anyLong());
        });
    }

    /** Has it ignore every window that nodes grant from now on. On a new connection that leaves it the least. */
    public void keepToTheLeastWindow() {
        heedsWindows = false;
    }

    /** Has it refuse appends unsent when their node is overloaded, as the Java client does by default. */
    public void beImpatient() {
        core.setPatient(false);
    }

    boolean heeds(Response response) {
        return heedsWindows || !(response instanceof Response.Window);
    }

    public Network.Endpoint endpoint() {
        return endpoint;
    }

    public void append(SimStream stream, Append append, Consumer<Outcome> done) {
        StreamHistory history = stream.history();
        Keeping.Outset outset = history.keeping().outset();
        EventBlock events = append.encode();
        history.called(append);
        call(
                stream,
                append,
                to -> core.append(stream.name(), append.expected(), events, timeoutMillis, to),
                response -> {
                    switch (response) {
                        case Response.Appended stored -> {
                            history.keeping().requireAlive(outset);
                            history.acknowledged(append, stored.firstPosition(), stored.nextPosition());
                            done.accept(Outcome.STORED);
                        }
                        case Response.WrongPosition conflict -> {
                            history.keeping().requireAlive(outset);
                            history.conflicted(append, outset.end(), conflict.nextPosition());
                            done.accept(Outcome.CONFLICT);
                        }
                        case Response.Failure failure
                        when append.isErasure()
                                && (failure.code() == ErrorCode.INVALID
                                        || failure.code() == ErrorCode.NO_SUCH_STREAM) -> {
                            history.erasing().refused(append, outset.end());
                            history.refused(append);
                            done.accept(Outcome.REFUSED);
                        }
                        default -> {
                            ErrorCode code = requireExcusable(stream, response);
                            if (code != ErrorCode.UNKNOWN) {
                                history.refused(append);
                            }
                            done.accept(Outcome.valueOf(code.name()));
                        }
                    }
                });
    }

    /** Hands over the events in rising order, or nothing if the read failed. */
    public void read(
            SimStream stream, long from, int limit, boolean backward, Consumer<Optional<List<StoredEvent>>> done) {
        StreamHistory history = stream.history();
        Keeping.Outset outset = history.keeping().outset();

        String what = "read %d %s from %d".formatted(limit, backward ? "backward" : "forward", from);
        call(
                stream,
                what,
                to -> core.read(stream.name(), from, limit, backward, Integer.MAX_VALUE, timeoutMillis, to),
                response -> {
                    if (response instanceof Response.Page page) {
                        List<StoredEvent> events = page.events().toEvents(page.firstPosition());
                        history.keeping().read(outset, from, limit, backward, events);
                        done.accept(Optional.of(events));
                    } else if (response instanceof Response.Failure failure
                            && failure.code() == ErrorCode.NO_SUCH_STREAM) {
                        history.keeping().requireAlive(outset);
                        history.notFound(outset.end());
                        done.accept(Optional.of(List.of()));
                    } else {
                        requireExcusable(stream, response);
                        done.accept(Optional.empty());
                    }
                });
    }

    public void retain(SimStream stream, long expected, RetentionChange change, Consumer<Response> done) {
        Keeping keeping = stream.history().keeping();
        Change asked = keeping.called(change, expected);
        call(stream, asked, to -> core.retain(stream.name(), expected, change, timeoutMillis, to), response -> {
            if (change.isExclusive() && response instanceof Response.Retained met && !met.made()) {
                keeping.ended(asked, new Response.Failure(0, ErrorCode.REFUSED, "it met " + met.record()));
                done.accept(response);
                return;
            }
            switch (response) {
                case Response.Retained retained -> {
                    keeping.retained(asked, retained);
                    cluster.count(change.forGood() ? "deletions_for_good" : "retention_answers");
                }
                case Response.WrongPosition conflict -> keeping.conflicted(asked, conflict.nextPosition());
                // It asked to truncate up to an end that has been lost since, as was permitted.
                case Response.Failure failure
                when failure.code() == ErrorCode.INVALID && stream.history().isForgiven() -> {}
                default -> requireExcusable(stream, response);
            }
            keeping.ended(asked, response);
            done.accept(response);
        });
    }

    public SimTail subscribe(SimStream stream, long from) {
        return subscribe(stream, from, true);
    }

    /** With {@code create} false, it is the subscriber whose token may only read. */
    public SimTail subscribe(SimStream stream, long from, boolean create) {
        SimTail tail = new SimTail(this, stream, from, create, dice.fork());
        tails.add(tail);
        return tail;
    }

    /** Makes any call on the client core, and runs the cluster until it is answered. No checker sees it. */
    public Response callUnchecked(BiConsumer<ClientCore, Consumer<Response>> call) {
        CompletableFuture<Response> answer = new CompletableFuture<>();
        execute(() -> call.accept(core, answer::complete));
        return cluster.await(answer);
    }

    /** Collects all that a subscription is told. No checker sees it, and it is neither closed nor opened again. */
    public List<Response> listen(SimStream stream, long from) {
        List<Response> heard = new ArrayList<>();
        execute(() -> openTail(stream, from, true, 1 << 20, heard::add));
        return heard;
    }

    /** The same, for a subscriber that has stored a position with the epoch of the stream's last recovery. */
    public List<Response> resume(SimStream stream, long from, int recoveryEpoch) {
        return resume(stream, new Checkpoint(from, recoveryEpoch, null));
    }

    /** The same, for one that has stored a checkpoint. */
    public List<Response> resume(SimStream stream, Checkpoint checkpoint) {
        List<Response> heard = new ArrayList<>();
        execute(() -> core.subscribe(
                stream.name(),
                checkpoint.nextPosition(),
                true,
                checkpoint.recoveryEpoch(),
                checkpoint.lastEvent(),
                false,
                0,
                1 << 20,
                timeoutMillis,
                heard::add));
        return heard;
    }

    @Override
    public String toString() {
        return name;
    }

    /** For a collector or a worker, whose calls no history sees. */
    Driver driver(long seed) {
        return new Driver(
                core,
                this::nowMillis,
                new SplittableRandom(seed),
                (millis, task) -> cluster.world().after(Duration.ofMillis(millis), () -> execute(task)));
    }

    SimProcess process() {
        return process;
    }

    void close() {
        execute(core::close);
    }

    List<SimTail> tails() {
        return tails;
    }

    boolean isIdle() {
        return openCalls == 0;
    }

    World world() {
        return world;
    }

    Map<String, Long> counters() {
        Map<String, Long> counters = new TreeMap<>();
        core.counters().forEach((counter, value) -> counters.put("client_" + counter, value));
        return counters;
    }

    Tail openTail(SimStream stream, long from, boolean create, int windowBytes, Consumer<Response> to) {
        return core.subscribe(stream.name(), from, create, windowBytes, timeoutMillis, to);
    }

    /** Runs something on the client's thread, and then lets the core send. */
    void execute(Runnable task) {
        loop.execute(task);
        loop.execute(this::poll);
    }

    /** Any failure but a retryable one needs a reason. */
    ErrorCode requireExcusable(SimStream stream, Response response) {
        if (response instanceof Response.Failure failure && failure.code() == ErrorCode.DELETED) {
            stream.history().keeping().saidDeleted();
            return failure.code();
        }
        if (response instanceof Response.Failure failure
                && (failure.code() == ErrorCode.REFUSED
                        || failure.code() == ErrorCode.UNKNOWN
                        || (failure.code() == ErrorCode.LOST
                                && cluster.excuses().mayBeCalledLost(stream)))) {
            return failure.code();
        }
        throw new Violation("answers", stream + ": a valid request was answered " + response);
    }

    private void call(SimStream stream, Object what, Consumer<Consumer<Response>> begin, Consumer<Response> end) {
        openCalls++;
        if (world.isTracing()) {
            world.note(this, stream, "begins " + what);
        }
        execute(() -> begin.accept(response -> {
            openCalls--;
            if (world.isTracing()) {
                world.note(this, stream, "ends " + what + ": " + Narrator.describe(response));
            }
            end.accept(response);
        }));
    }

    private void poll() {
        long due = core.poll();
        if (due < pollDueMillis) {
            pollDueMillis = due;
            loop.schedule(Math.max(1, due - nowMillis()), () -> {
                if (pollDueMillis == due) {
                    pollDueMillis = Long.MAX_VALUE;
                    poll();
                }
            });
        }
    }

    private long nowMillis() {
        return Math.floorDiv(clock.nanoTime(), 1_000_000);
    }

    /** The core's way out. A node's address is its name. */
    private final class Sockets implements Transport {
        @Override
        public long nowMillis() {
            return SimClient.this.nowMillis();
        }

        @Override
        public Channel open(String address, Hello hello, Inbound inbound) {
            SimNode dialled = cluster.node(address);
            return hello.isRelayed()
                    ? new Connection(SimClient.this, cluster.node(hello.relayTo()), dialled, hello, inbound)
                    : new Connection(SimClient.this, dialled, null, hello, inbound);
        }
    }
}
