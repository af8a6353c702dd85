package io.streamlift.cli.rebuild;

import io.streamlift.cli.session.RegistrySession;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RebuildStep;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.registry.rebuild.RebuildPlan;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;

/** Keeps a few steps of a rebuild on their way, and repeats each until the registry has made it, which is always safe. */
final class StepSender implements RebuildPlan.Sender {
    /** Enough to keep the log and the state machine busy at once, and too few for any to time out in the queue. */
    private static final int IN_FLIGHT = 4;

    private static final Duration PAUSE = Duration.ofMillis(250);

    private record Sent(AdminRequest.Rebuild request, CompletableFuture<RegistryReply> reply) {}

    private final RegistrySession registry;
    private final UUID id;
    private final LongConsumer progress;
    private final Queue<Sent> sent = new ArrayDeque<>();
    private long streams;
    private boolean begun;

    /** {@code progress} is told how many streams the registry has so far. */
    StepSender(RegistrySession registry, UUID id, LongConsumer progress) {
        this.registry = registry;
        this.id = id;
        this.progress = progress;
    }

    @Override
    public void send(RebuildStep step) {
        if (sent.size() == IN_FLIGHT) {
            finishOldest();
        }
        var request = new AdminRequest.Rebuild(id, step);
        sent.add(new Sent(request, registry.link().ask(request)));
    }

    @Override
    public void await() {
        while (!sent.isEmpty()) {
            finishOldest();
        }
    }

    private void finishOldest() {
        Sent oldest = sent.remove();
        long dueNanos = System.nanoTime() + registry.deadline().toNanos();
        RegistryReply reply = oldest.reply.join();
        while (reply instanceof RegistryReply.Unavailable && System.nanoTime() - dueNanos < 0) {
            LockSupport.parkNanos(PAUSE.toNanos());
            reply = registry.link().ask(oldest.request).join();
        }
        switch (reply) {
            case RegistryReply.Done _ -> {}
            case RegistryReply.Unavailable(var reason) ->
                throw new RegistrySession.Unknown(
                        "time ran out: " + reason + ". Run the same command again, and it goes on");
            case RegistryReply.Rejected(var reason) ->
                throw begun ? new RegistrySession.Unknown(reason) : new IllegalStateException(reason);
            default -> throw new IllegalStateException("the registry answered " + reply);
        }
        begun = true;
        if (oldest.request.step() instanceof RebuildStep.Streams(var batch)) {
            streams += batch.size();
            progress.accept(streams);
        }
    }
}
