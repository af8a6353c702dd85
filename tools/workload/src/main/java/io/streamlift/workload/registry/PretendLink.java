package io.streamlift.workload.registry;

import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryRequest;
import io.streamlift.registry.link.RegistryLink;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/** One pretend node's link to the registry, and the virtual threads that use it. */
final class PretendLink implements AutoCloseable {
    private static final long RETRY_MILLIS = 50;

    private final RegistryLink link;
    private final String name;
    private final Ledger ledger;
    private final List<Thread> threads = new CopyOnWriteArrayList<>();

    PretendLink(RegistryLink link, String name, Ledger ledger) {
        this.link = link;
        this.name = name;
        this.ledger = ledger;
    }

    /** Does not wait for the answer. */
    void send(RegistryRequest request) {
        var _ = link.ask(request);
    }

    /** Asks until the registry answers, as a node does. */
    <R extends RegistryReply> R insist(RegistryRequest request, Class<R> expected) {
        RegistryReply reply = link.ask(request).join();
        while (reply instanceof RegistryReply.Unavailable) {
            if (request instanceof NodeRequest.Change change) {
                ledger.refusedChanges.add(change.changes().size());
            }
            pause(
                    request instanceof NodeRequest.Heartbeat
                            ? PretendAgent.HEARTBEAT_NANOS
                            : TimeUnit.MILLISECONDS.toNanos(RETRY_MILLIS));
            reply = link.ask(request).join();
        }
        if (!expected.isInstance(reply)) {
            throw new IllegalStateException("the registry answered " + reply);
        }
        return expected.cast(reply);
    }

    /** Runs the task until its thread is interrupted in a {@link #pause}. */
    Thread start(Runnable forEver) {
        Thread thread = Thread.ofVirtual().start(() -> {
            try {
                forEver.run();
            } catch (CancellationException ended) {
                // The trial is over, or the node is being restarted.
            } catch (RuntimeException e) {
                ledger.complain("node " + name + " stopped: " + e);
            }
        });
        threads.add(thread);
        return thread;
    }

    static void pause(long nanos) {
        try {
            Thread.sleep(Duration.ofNanos(Math.max(0, nanos)));
        } catch (InterruptedException e) {
            throw new CancellationException();
        }
    }

    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
        link.close();
    }
}
