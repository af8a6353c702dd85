package io.streamlift.sim.cluster;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.streamlift.node.ClientSession;
import io.streamlift.node.host.ClientLink;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.sim.check.Append;
import io.streamlift.sim.check.Keeping;
import io.streamlift.sim.check.StreamHistory;
import io.streamlift.sim.world.Violation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Puts one request to one node, with no network and no client core in between. A good client soon leaves a stale or
 * paused leader alone, and so hides what that leader would have said; this asks it anyway, and never retries.
 */
public final class Door {
    private static final long ID = 1;

    private final SimNode machine;
    private final Function<Life, Executor> reader;

    Door(SimNode machine) {
        this(machine, life -> life.input);
    }

    private Door(SimNode machine, Function<Life, Executor> reader) {
        this.machine = machine;
        this.reader = reader;
    }

    /**
     * A door to the running process whose unread requests queue apart from the peers' frames, as they do in real sockets.
     * A flood needs it, since the simulator otherwise reads all of a node's input from one queue.
     */
    public Door apartFromPeers() {
        Executor thread = machine.process().newLoop();
        return new Door(machine, _ -> thread);
    }

    /** Reads the last event. Any answer but a redirect or an error must be right. */
    public void readLast(SimStream stream, boolean insist) {
        readOne(stream, Request.END, true, insist);
    }

    public void readOne(SimStream stream, long from, boolean backward, boolean insist) {
        Keeping keeping = stream.history().keeping();
        Keeping.Outset outset = keeping.outset();
        ask(new Request.Read(ID, stream.name(), 0, insist, from, 1, backward), response -> {
            if (response instanceof Response.Page page) {
                machine.cluster.durability().shown(stream, page.firstPosition(), page.events());
                keeping.read(outset, from, 1, backward, page.events().toEvents(page.firstPosition()));
            } else if (response instanceof Response.Failure failure && failure.code() == ErrorCode.NO_SUCH_STREAM) {
                keeping.requireAlive(outset);
                stream.history().notFound(outset.end());
            } else if (response instanceof Response.Failure failure && failure.code() == ErrorCode.DELETED) {
                keeping.saidDeleted();
            }
        });
    }

    /** Makes a single attempt, so that "this attempt stored nothing" is held to its word. */
    @CanIgnoreReturnValue
    public CompletableFuture<Response> append(SimStream stream, Append append, boolean insist) {
        CompletableFuture<Response> answer = new CompletableFuture<>();
        StreamHistory history = stream.history();
        Keeping.Outset outset = history.keeping().outset();
        EventBlock events = append.encode();
        history.called(append);
        history.reachedANode(append.events().getFirst().id());
        ask(new Request.Append(ID, stream.name(), 0, insist, append.expected(), events), response -> {
            switch (response) {
                case Response.Appended stored -> {
                    machine.cluster.durability().shown(stream, stored.firstPosition(), events);
                    history.keeping().requireAlive(outset);
                    history.acknowledged(append, stored.firstPosition(), stored.nextPosition());
                }
                case Response.WrongPosition conflict ->
                    history.conflicted(append, outset.end(), conflict.nextPosition());
                case Response.Redirect redirect when redirect.maybeStored() -> {}
                case Response.Failure failure when failure.code() == ErrorCode.UNKNOWN -> {}
                case Response.Failure failure
                when failure.code() == ErrorCode.DELETED -> {
                    history.keeping().saidDeleted();
                    history.refused(append);
                }
                default -> history.refused(append);
            }
            answer.complete(response);
        });
        return answer;
    }

    /** Runs until the node has put the append into its log, but has yet to send it to anyone. */
    @CanIgnoreReturnValue
    public CompletableFuture<Response> appendUntilWritten(SimStream stream, Append append, boolean insist) {
        long before = appendsWritten();
        CompletableFuture<Response> answer = append(stream, append, insist);
        machine.cluster.runUntil(() -> appendsWritten() > before);
        return answer;
    }

    private long appendsWritten() {
        return machine.stats().getOrDefault("appends_total", 0L);
    }

    CompletableFuture<Response.Inspected> inspect(StreamName stream) {
        CompletableFuture<Response.Inspected> answer = new CompletableFuture<>();
        inspect(stream, answer::complete);
        return answer;
    }

    void inspect(StreamName stream, Consumer<Response.Inspected> answered) {
        ask(new Request.Inspect(ID, stream), response -> {
            if (!(response instanceof Response.Inspected inspected)) {
                throw new Violation("answers", machine + " answered an inspection with " + response);
            }
            answered.accept(inspected);
        });
    }

    CompletableFuture<Response> readCopy(StreamName stream, long from) {
        CompletableFuture<Response> answer = new CompletableFuture<>();
        ask(new Request.ReadCopy(ID, stream, from, true), answer::complete);
        return answer;
    }

    CompletableFuture<Response> restore(SimStream stream, byte[] rank, OldDisk.Part part) {
        CompletableFuture<Response> answer = new CompletableFuture<>();
        ask(
                new Request.Restore(
                        ID,
                        stream.name(),
                        stream.record().epoch(),
                        rank,
                        part.copyStart(),
                        part.run().firstPosition(),
                        part.run().events(),
                        part.notes().encodeWith(part.run())),
                answer::complete);
        return answer;
    }

    /** Has this node pass an operator's request on to the registry. */
    public CompletableFuture<RegistryReply> administer(AdminRequest request) {
        CompletableFuture<RegistryReply> reply = new CompletableFuture<>();
        connect(answer -> reply.complete(((Response.Administered) answer).reply()))
                .accept(List.of(new Request.Administer(ID, request)));
        return reply;
    }

    /** Opens a connection for a client that keeps to no rules. Its answers are not checked, only handed on. */
    public Consumer<List<Request>> connect(Consumer<Response> answered) {
        return connect(answered, _ -> {});
    }

    /** The same, for one that also heeds flow control. */
    public Consumer<List<Request>> connect(Consumer<Response> answered, Consumer<Response> flowControl) {
        return connectAs(ClientLink.class, answered, flowControl);
    }

    /** The same, for one that the node tells apart from all others, as it does by tokens. */
    public Consumer<List<Request>> connectAs(
            Object identity, Consumer<Response> answered, Consumer<Response> flowControl) {
        Life life = requireNonNull(machine.life());
        ClientSession session = life.node.connect(new ClientLink() {
            @Override
            public void send(List<Response> responses) {
                responses.forEach(response -> (isAnswer(response) ? answered : flowControl).accept(response));
            }

            @Override
            public Object identity() {
                return identity;
            }

            @Override
            public boolean isWritable() {
                return true;
            }
        });
        return requests -> {
            long arrivedNanos = machine.clock.nanoTime();
            reader.apply(life).execute(() -> session.receive(requests, arrivedNanos));
        };
    }

    private static boolean isAnswer(Response response) {
        return !(response instanceof Response.Window || response instanceof Response.Deferred);
    }

    /** A node that does not serve, or dies first, never answers. */
    private void ask(Request.ForStream request, Consumer<Response> answered) {
        Life life = machine.life();
        if (life != null && life.isServing()) {
            Visit visit = new Visit(life, request, answered);
            reader.apply(life).execute(visit::begin);
        }
    }

    /** A connection for one request. */
    private final class Visit implements ClientLink {
        private final Life life;
        private final Request.ForStream request;
        private final Consumer<Response> answered;
        private final ClientSession session;
        private final long arrivedNanos;

        Visit(Life life, Request.ForStream request, Consumer<Response> answered) {
            this.life = life;
            this.request = request;
            this.answered = answered;
            this.session = life.node.connect(this);
            this.arrivedNanos = life.machine.clock.nanoTime();
        }

        void begin() {
            narrate("<- ", request);
            session.receive(List.of(request), arrivedNanos);
        }

        @Override
        public void send(List<Response> responses) {
            responses.stream().filter(Door::isAnswer).findFirst().ifPresent(answer -> {
                narrate("-> ", answer);
                answered.accept(answer);
                reader.apply(life).execute(session::close);
            });
        }

        @Override
        public boolean isWritable() {
            return true;
        }

        private void narrate(String arrow, Object message) {
            Narrator.client(life.machine.cluster.world(), life.machine, arrow, "door", request.stream(), message);
        }
    }
}
