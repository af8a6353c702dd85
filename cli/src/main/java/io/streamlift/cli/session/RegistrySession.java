package io.streamlift.cli.session;

import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.Ticket;
import io.streamlift.registry.link.RegistryLink;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** One command's connection to the registry itself, for when no node runs that could pass a request on. */
public record RegistrySession(RegistryLink link, Duration deadline, Changes changes) implements AutoCloseable {
    private static final Duration PAUSE = Duration.ofMillis(250);

    /** Some attempt may have taken effect. */
    public static final class Unknown extends RuntimeException {
        public Unknown(String message) {
            super(message);
        }
    }

    /** Asks once, and gives a refusal as its answer. */
    public RegistryReply ask(AdminRequest request) {
        RegistryReply reply = link.ask(request).join();
        if (!(reply instanceof RegistryReply.Rejected)) {
            changes.answered(request, reply);
        }
        return reply;
    }

    /** Repeats the change under one ticket, as the client does, so that it is made once at most. */
    public RegistryReply change(AdminRequest.Sequenced change) {
        long dueNanos = System.nanoTime() + deadline.toNanos();
        Ticket ticket = Ticket.NONE;
        boolean inDoubt = false;
        String problem = "the registry gave only tickets";
        while (System.nanoTime() - dueNanos < 0) {
            RegistryReply reply =
                    link.ask(new AdminRequest.Ordered(ticket, change)).join();
            switch (reply) {
                case RegistryReply.Ticketed ticketed -> ticket = ticketed.ticket();
                case RegistryReply.Unavailable(var reason) -> {
                    inDoubt |= !ticket.equals(Ticket.NONE);
                    problem = reason;
                    LockSupport.parkNanos(PAUSE.toNanos());
                }
                // Had an earlier attempt of a retirement taken effect, its ticket would bring that answer again.
                case RegistryReply.Rejected(var reason) ->
                    throw failure(reason, inDoubt && !(change instanceof AdminRequest.Retire));
                case RegistryReply.NotFound(var reason) -> throw failure(reason, inDoubt);
                default -> {
                    changes.answered(change, reply);
                    return reply;
                }
            }
        }
        throw failure("time ran out: " + problem, inDoubt);
    }

    @Override
    public void close() {
        link.close();
    }

    private static RuntimeException failure(String reason, boolean inDoubt) {
        return inDoubt ? new Unknown(reason) : new IllegalStateException(reason);
    }
}
