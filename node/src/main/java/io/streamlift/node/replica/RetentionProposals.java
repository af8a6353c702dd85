package io.streamlift.node.replica;

import io.streamlift.node.log.ReplicaState;
import io.streamlift.node.outbox.RegistryClient;
import io.streamlift.node.peer.StreamMessage;
import io.streamlift.node.stats.Stat;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.protocol.stream.StreamName;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Changes of retention on their way through the registry. The record that one leaves is settled, so no job would ever
 * tell the quorum of it if the answer were lost. The proposer therefore keeps its record in doubt, durably, until it has
 * learnt a later epoch: after that the change has either been made or never can be.
 *
 * <p>A change that relies on where the stream ends is proposed only under a closed ballot. That puts the doubt on a
 * majority, so whoever takes over inherits it, and takes no append until it has settled it.
 *
 * <p>A plain truncation holds no appends. The other members are told of it and keep the doubt too, so that it is settled
 * without its proposer, which may be away for days.
 */
public final class RetentionProposals {
    private static final long RETRY_MILLIS = 250;

    /** No request lives longer. */
    private static final long ANNOUNCED_MILLIS = 1_500;

    /** A slow registry may keep a live proposer waiting, whose change the other members would then shut out. */
    private static final long LEFT_TO_LIVE_PROPOSER_MILLIS = 15_000;

    /** A change that this node's disk holds up for as long as a request lives is given up, and never sent. */
    private static final long FLUSH_MILLIS = 1_500;

    /** How a proposal has ended. */
    public interface Verdict {
        /** The record is null if the registry was not heard from. If {@code made}, it is this proposal's work and no other's. */
        void accept(@Nullable StreamRecord record, boolean made);
    }

    private final ShardContext shard;

    RetentionProposals(ShardContext shard) {
        this.shard = shard;
    }

    /** Leaves a stream closed for a change that is about to be proposed. If it never is, the doubt is settled like any. */
    public void announce(Replica replica) {
        begin(replica);
        end(replica, ANNOUNCED_MILLIS);
    }

    /** Asks for a change that names the replica's epoch. {@code done} runs once any answer has been learnt. */
    public void propose(Replica replica, RecordChange change, Verdict done) {
        begin(replica);
        shard.replicas.propose(replica);
        tellOfTruncation(replica, change);
        // The registry witnesses the disk with the change, so a disk from before the doubt is then known to be old.
        AtomicBoolean flushing = new AtomicBoolean(true);
        shard.replicas.afterDurable(replica, () -> {
            if (flushing.getAndSet(false)) {
                send(replica, change, done);
            } else {
                end(replica, RETRY_MILLIS);
            }
        });
        shard.host.schedule(FLUSH_MILLIS, () -> {
            if (flushing.getAndSet(false)) {
                done.accept(null, false);
            }
        });
    }

    private void tellOfTruncation(Replica replica, RecordChange change) {
        StreamRecord record = replica.record();
        if (!replica.state().isClosed()
                && change instanceof RecordChange.OfRetention wanted
                && !record.retention().notBelow(wanted.retain().retention()).equals(record.retention())) {
            record.quorum().stream()
                    .filter(member -> member != shard.self())
                    .forEach(member -> shard.send(member, replica, new StreamMessage.Truncating()));
        }
    }

    /** Takes another member's word that it has proposed a change of that epoch. */
    public void heardOf(Replica replica, int epoch, int proposer) {
        if (replica.record().epoch() != epoch
                || !replica.record().quorum().contains(shard.self())
                || replica.state().isRecordInDoubt()) {
            return;
        }
        shard.replicas.propose(replica);
        replica.leftToProposerUntilMillis = shard.nowMillis() + LEFT_TO_LIVE_PROPOSER_MILLIS;
        watch(replica.stream(), epoch, proposer);
    }

    private void watch(StreamName stream, int epoch, int proposer) {
        shard.host.schedule(ANNOUNCED_MILLIS, () -> {
            // One that has been evicted is listed as unsettled.
            Replica loaded = shard.cache.peek(stream);
            if (loaded == null || loaded.record().epoch() != epoch) {
                return;
            }
            if (shard.peers.isAlive(proposer) && shard.nowMillis() < loaded.leftToProposerUntilMillis) {
                watch(stream, epoch, proposer);
            } else {
                settle(loaded);
            }
        });
    }

    /** As {@link #settle}, but does not race a proposer that may still be at work. */
    public void settleIfAbandoned(Replica replica) {
        if (shard.nowMillis() >= replica.leftToProposerUntilMillis) {
            settle(replica);
        }
    }

    /**
     * Ends the doubt, if there is one and nothing is under way that will. A lookup would not do, since the change may
     * still be on its way. A change to the same retention takes the epoch from it.
     */
    public void settle(Replica replica) {
        if (replica.state().isRecordInDoubt() && replica.proposalsOut == 0) {
            fence(replica, _ -> {});
        }
    }

    /** Ends the doubt, whatever is under way. {@code done} runs once any answer has been learnt. */
    public void fence(Replica replica, RegistryClient.Outcome done) {
        begin(replica);
        // A change of retention ends a move as an abort does.
        if (shard.registryClient.isOverloaded() || shard.soleMember.mustAskSyncNodes(replica)) {
            end(replica, RETRY_MILLIS);
            done.accept(null);
            return;
        }
        StreamRecord record = replica.record();
        shard.stats.count(Stat.RECORDS_IN_DOUBT_FENCED);
        send(
                replica,
                new RecordChange.Retain(replica.stream(), record.epoch(), record.retention()),
                (answer, _) -> done.accept(answer));
    }

    /** Whether a change may have been made, and even answered, in a boot of which the disk has lost the end. */
    public boolean holdsReads(ReplicaState state) {
        return state.proposedBoot() != 0 && state.proposedBoot() != shard.membership.boot();
    }

    /** The same, or whether a change may yet be made that relies on the stream ending where it does. */
    public boolean holdsAppends(ReplicaState state) {
        return state.isClosed() || holdsReads(state);
    }

    private void send(Replica replica, RecordChange change, Verdict done) {
        shard.registryClient.change(change, new RegistryClient.Outcome() {
            @Override
            public void accept(@Nullable StreamRecord record) {
                answered(replica, record);
                done.accept(record, record != null);
            }

            @Override
            public void unmade(StreamRecord record) {
                answered(replica, record);
                done.accept(record, false);
            }
        });
    }

    private void answered(Replica replica, @Nullable StreamRecord record) {
        if (record != null) {
            shard.replicas.learn(replica, record);
        }
        end(replica, RETRY_MILLIS);
    }

    private void begin(Replica replica) {
        replica.proposalsOut++;
        replica.pins++;
    }

    private void end(Replica replica, long pauseMillis) {
        Runnable release = () -> {
            replica.proposalsOut--;
            replica.pins--;
            settle(replica);
        };
        if (replica.state().isRecordInDoubt()) {
            shard.host.schedule(pauseMillis, release);
        } else {
            release.run();
        }
    }
}
