package io.streamlift.cli.stream;

import io.streamlift.cli.session.Session;
import io.streamlift.cli.stream.CopyFinder.Found;
import io.streamlift.cli.stream.CopyFinder.Holder;
import io.streamlift.client.BlockingClient;
import io.streamlift.client.Kept;
import io.streamlift.client.StreamInfo;
import io.streamlift.client.StreamliftException;
import io.streamlift.node.recovery.RecoveryPlan;
import io.streamlift.node.recovery.RecoveryPlan.Copy;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.server.inspect.ReplicaReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Takes one lost stream at a time through the steps of a recovery. Any number of threads may use it at once. */
final class StreamRecoverer {
    /** A node hears of a retirement with its next heartbeat. This is how long a run waits for that, in all. */
    private static final Duration NEWS_PATIENCE = Duration.ofSeconds(10);

    private static final Duration NEWS_PAUSE = Duration.ofMillis(100);

    private static final Duration EARLY_PAUSE = Duration.ofMillis(500);

    /** A recovery that has to wait for so long has changed nothing yet. */
    record Attempt(RecoveryResult result, long waitMillis) {}

    private final Session session;
    private final ClusterStatus status;
    private final CopyFinder finder;
    private final EndedProcesses ended;
    private final RecoveryPolicy policy;
    private final ExpiryCheck expiry;
    private final @Nullable String emptyOn;
    private final boolean accepted;
    private final long newsDueNanos = System.nanoTime() + NEWS_PATIENCE.toNanos();

    /** Unless the loss is {@code accepted}, it only reports what it would do. */
    StreamRecoverer(
            Session session,
            ClusterStatus status,
            CopyFinder finder,
            RecoveryPolicy policy,
            ExpiryCheck expiry,
            @Nullable String emptyOn,
            boolean accepted) {
        this.session = session;
        this.status = status;
        this.finder = finder;
        this.policy = policy;
        this.expiry = expiry;
        this.emptyOn = emptyOn;
        this.accepted = accepted;
        ended = new EndedProcesses(session);
    }

    Attempt recover(StreamEntry stream) {
        try {
            return attempt(stream);
        } catch (StreamliftException e) {
            if (!stream.record().retention().deleted()) {
                throw e;
            }
            // A node recovers such a stream by itself, and may have been first.
            StreamInfo now =
                    session.client().blocking().describe(stream.stream().toString());
            if (now.record().recovery().epoch() <= stream.record().epoch()) {
                throw e;
            }
            long end = now.record().retention().firstPosition();
            return new Attempt(
                    new RecoveryResult(
                            stream.stream().toString(),
                            true,
                            now.nodes().getFirst(),
                            end,
                            0,
                            "it is deleted for good",
                            List.of()),
                    0);
        }
    }

    private Attempt attempt(StreamEntry stream) {
        List<ReplicaReport> replicas =
                ReplicaReport.inspectAll(session.client(), status, stream).join();
        String obstacle = obstacleToReading(stream, replicas);
        if (obstacle != null) {
            return staysLost(stream, obstacle, replicas);
        }
        long waitMillis;
        try {
            waitMillis = waitOnceFenced(stream);
        } catch (StreamliftException e) {
            if (!mayStillServe(e)) {
                throw e;
            }
            return staysLost(stream, String.valueOf(e.getMessage()), replicas);
        }
        Found found = finder.find(stream);
        RecoveryPolicy.Decision decision = policy.decide(stream.record(), found);
        if (decision instanceof RecoveryPolicy.Proceed proceed) {
            boolean isSurelyLatest = found.hasLatestCopy() && found.hasAllAcknowledged();
            decision = expiry.decide(session, proceed.plan(), isSurelyLatest, policy.onAge());
        }
        return switch (decision) {
            case RecoveryPolicy.Refuse(String reason) -> staysLost(stream, reason, replicas);
            case RecoveryPolicy.Proceed(var plan, long expiryMillis) ->
                carryOut(stream, plan, found, Math.max(plan.losesIds() ? waitMillis : 0, expiryMillis), replicas);
        };
    }

    /** How long a recovery that loses ids must wait. The registry refuses to say while the stream's old nodes may still serve it. */
    private long waitOnceFenced(StreamEntry stream) {
        AdminRequest question = new AdminRequest.GetRecoveryWait(stream.stream());
        try {
            return session.ask(question, RegistryReply.RecoveryWait.class).millis();
        } catch (StreamliftException e) {
            if (mayStillServe(e) && !accepted) {
                NodeList retired = stream.record()
                        .quorum()
                        .filter(id -> ReplicaReport.infoOf(status, id).state() == NodeInfo.State.RETIRED);
                if (retired.all(id -> EndedProcesses.hasEnded(ReplicaReport.infoOf(status, id)))) {
                    return Limits.ID_MEMORY_MILLIS;
                }
                throw e;
            }
            if (!mayStillServe(e)
                    || stream.record().quorum().count(id -> ended.confirm(ReplicaReport.infoOf(status, id))) == 0) {
                throw e;
            }
            return session.ask(question, RegistryReply.RecoveryWait.class).millis();
        }
    }

    private static boolean mayStillServe(StreamliftException refusal) {
        return String.valueOf(refusal.getMessage()).contains(RegistryReply.RecoveryWait.MAY_STILL_SERVE);
    }

    private @Nullable String obstacleToReading(StreamEntry stream, List<ReplicaReport> replicas) {
        for (ReplicaReport replica : replicas) {
            if (replica.rank() == null && !replica.state().equals("retired")) {
                return replica.node() + " is " + replica.state()
                        + ", and may hold the best copy; start it or retire it first";
            }
        }
        if (!status.needsRecovery(stream.record().quorum())) {
            return "it was not lost when this run began; run the command again";
        }
        int unaware = firstThatMayStillServe(stream);
        return unaware == NodeList.NOBODY
                ? null
                : ReplicaReport.infoOf(status, unaware).name()
                        + " has not heard of the loss from the registry, and may still"
                        + " take events; let it reach the registry, or retire it";
    }

    private Attempt carryOut(
            StreamEntry stream, RecoveryPlan<Holder> plan, Found found, long waitMillis, List<ReplicaReport> replicas) {
        Copy<Holder> best = plan.best();
        Copy<Holder> survivor = shouldLeaveItsNode(stream, plan, found) ? null : plan.survivor();
        boolean named = best == null && emptyOn != null;
        NodeInfo heir = survivor != null
                ? null
                : named ? Heirs.named(status, emptyOn) : Heirs.of(status, stream, found.survivors());
        String owner = survivor != null ? survivor.holder().name() : heir != null ? heir.name() : null;
        if (owner == null) {
            String copy = best == null ? "it" : "the copy " + best.holder().where();
            return staysLost(
                    stream,
                    named ? emptyOn + " is not up" : "no other node is up that could take " + copy + "; add one",
                    replicas);
        }

        List<String> notes = new ArrayList<>(RecoveryPolicy.describe(plan, found));
        boolean serves = false;
        if (waitMillis > 0) {
            notes.add((plan.losesIds() ? "the ids of deleted events are lost" : "its oldest events may have expired")
                    + ", so it must wait " + Math.ceilDiv(waitMillis, 1000) + " s more");
        } else if (accepted) {
            register(
                    heir == null
                            ? plan.request(stream.stream(), owner)
                            : plan.request(stream.stream(), owner, heir.id(), restore(stream, plan, heir)));
            Optional<String> obstacle = awaitLeader(stream, plan);
            obstacle.ifPresent(notes::addFirst);
            serves = obstacle.isEmpty();
        }
        return new Attempt(
                new RecoveryResult(
                        stream.stream().toString(),
                        serves,
                        owner,
                        plan.end(),
                        plan.end() - plan.firstPosition(),
                        String.join("; ", notes),
                        replicas),
                waitMillis);
    }

    /** Nothing would move the stream off a node whose drain has ended. It goes on there only if no other can be given all of its copy. */
    private boolean shouldLeaveItsNode(StreamEntry stream, RecoveryPlan<Holder> plan, Found found) {
        Copy<Holder> survivor = plan.survivor();
        return survivor != null
                && plan.start() <= survivor.floor()
                && status.nodes().stream()
                        .anyMatch(node -> node.draining()
                                && found.survivors().contains(node.info().id())
                                && node.info().name().equals(survivor.holder().name()))
                && Heirs.of(status, stream, found.survivors()) != null;
    }

    /** The node that passes the request on times the wait too, from its own start if that came after the loss. */
    private void register(AdminRequest.Recover request) {
        long dueNanos = System.nanoTime()
                + NEWS_PATIENCE.plusMillis(Limits.ID_MEMORY_MILLIS).toNanos();
        while (true) {
            try {
                session.ask(policy.isWhole() ? request.asWhole() : request, RegistryReply.Records.class);
                return;
            } catch (StreamliftException e) {
                if (!String.valueOf(e.getMessage()).contains(RegistryReply.RecoveryWait.TOO_EARLY)
                        || System.nanoTime() - dueNanos >= 0) {
                    throw e;
                }
                LockSupport.parkNanos(EARLY_PAUSE.toNanos());
            }
        }
    }

    /** A member may acknowledge events until it hears of the loss, so no copy is read before all have. */
    private int firstThatMayStillServe(StreamEntry stream) {
        NodeList quorum = stream.record().quorum();
        long lossViewVersion = status.nodes().stream()
                .filter(node -> quorum.contains(node.info().id()))
                .mapToLong(ClusterStatus.NodeStatus::lossViewVersion)
                .max()
                .orElse(0);
        return quorum.first(id -> ReplicaReport.infoOf(status, id).state() != NodeInfo.State.RETIRED
                && !awaitView(stream, id, lossViewVersion));
    }

    private boolean awaitView(StreamEntry stream, int node, long version) {
        while (BlockingClient.await(session.client().readCopy(node, stream.stream(), Long.MAX_VALUE))
                        .viewVersion()
                < version) {
            if (System.nanoTime() - newsDueNanos >= 0) {
                return false;
            }
            LockSupport.parkNanos(NEWS_PAUSE.toNanos());
        }
        return true;
    }

    /**
     * Has the new owner elect itself, which writes the recovery to its log. Until then a stream that kept no event leaves
     * nothing on that disk for a second recovery to find. Returns the reason if the stream does not serve as planned.
     */
    private Optional<String> awaitLeader(StreamEntry stream, RecoveryPlan<Holder> plan) {
        try {
            Kept kept = BlockingClient.await(
                    session.client().retention(stream.stream().toString()).get());
            if (kept.nextPosition() < plan.end()) {
                return Optional.of("it ends at " + kept.nextPosition() + " instead, so keep its old copies");
            }
        } catch (StreamliftException e) {
            if (e.code() != ErrorCode.DELETED && e.code() != ErrorCode.NO_SUCH_STREAM) {
                return Optional.of("it does not serve yet, so keep its old copies: " + e.getMessage());
            }
        }
        return Optional.empty();
    }

    /** Gives the heir the events to keep, in place of what an earlier attempt left there. Returns the boot that has all. */
    private int restore(StreamEntry stream, RecoveryPlan<Holder> plan, NodeInfo heir) {
        AtomicInteger boot = new AtomicInteger();
        int epoch = stream.record().epoch();
        plan.read((part, notes) -> boot.set(BlockingClient.await(session.client()
                        .restore(
                                heir.id(),
                                stream.stream(),
                                epoch,
                                plan.rank(),
                                plan.start(),
                                part.firstPosition(),
                                part.events(),
                                notes.encodeWith(part)))
                .boot()));
        return boot.get();
    }

    private static Attempt staysLost(StreamEntry stream, String reason, List<ReplicaReport> replicas) {
        return new Attempt(RecoveryResult.staysLost(stream, reason, replicas), 0);
    }
}
