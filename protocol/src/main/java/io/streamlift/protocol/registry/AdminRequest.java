package io.streamlift.protocol.registry;

import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.access.TokenInfo;
import io.streamlift.protocol.access.TokenLimits;
import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.cluster.Rank;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What an operator may ask of the registry, through any node. Nodes are named as the operator named them. Any request
 * can be answered {@code Unavailable}, or {@code Rejected} with a sentence to show.
 */
public sealed interface AdminRequest extends RegistryRequest {
    /**
     * A change that a late or repeated copy of could do harm, and so is sent inside {@link Ordered}. The other changes
     * need no order: a recovery names its epoch, a token its digest, and a revocation is for good.
     */
    sealed interface Sequenced extends AdminRequest {}

    /**
     * Applies the change at most once, and never after one with a later ticket. A repeat is given the first answer.
     * Answered {@code Ticketed}, with nothing changed, if it has no ticket yet or that can no longer be used.
     *
     * @param delegate the token that asks, or 0 for the cluster's admin. A token's change passes only that token's tickets.
     */
    record Ordered(Ticket ticket, Sequenced change, long delegate) implements AdminRequest {
        public Ordered(Ticket ticket, Sequenced change) {
            this(ticket, change, 0);
        }
    }

    /**
     * A change that {@link #isAudited}, with who asked for it. The node that admits the caller adds this, and believes it only of another node.
     * Needs the fourth cluster version.
     */
    record Attributed(Actor actor, AdminRequest request) implements AdminRequest {}

    /** The request without its {@link Attributed}, if it has one. */
    default AdminRequest anonymous() {
        return this instanceof Attributed attributed ? attributed.request() : this;
    }

    /** The other request, from whoever this one is from. */
    default AdminRequest replacedBy(AdminRequest other) {
        return this instanceof Attributed attributed ? new Attributed(attributed.actor(), other) : other;
    }

    /** What is being asked for, whatever it is wrapped in. */
    default AdminRequest unwrapped() {
        return anonymous() instanceof Ordered ordered ? ordered.change() : anonymous();
    }

    /** Whether it is a change that the audit trail records. */
    default boolean isAudited() {
        AdminRequest change = unwrapped();
        return change instanceof Sequenced
                || change instanceof CreateToken
                || change instanceof RestoreToken
                || change instanceof RevokeToken
                || change instanceof ConfirmStopped
                || change instanceof Recover
                || change instanceof ConfirmReset
                || change instanceof NoteRestore
                || change instanceof MarkRestored
                || change instanceof MarkSalvage
                || change instanceof UnmarkRestored
                || (change instanceof Rebuild rebuild && rebuild.step() instanceof RebuildStep.Open);
    }

    /**
     * Tells the audit trail that a restore begins which marks no prefix. It changes nothing else. Answered {@code Done}. Needs the fifth cluster version.
     *
     * @param newPrefix takes the place of {@code savedPrefix} in the streams' names, and may be the same
     */
    record NoteRestore(String savedPrefix, String newPrefix) implements AdminRequest {}

    /**
     * Answered {@code Audit}. Needs the fourth cluster version.
     *
     * @param after the number of the last entry that the caller has, or {@link #LATEST} for the newest entries
     */
    record ListAudit(long after, int limit) implements AdminRequest {
        public static final long LATEST = -1;
        public static final int MAX_LIMIT = 1_000;
    }

    /** Says that one of so many parts of a backup has ended well. Answered {@code Done}. Needs the fourth cluster version. */
    record ReportBackup(GoodBackup backup, int part, int parts) implements AdminRequest {}

    /** Answered {@code Backups}. Needs the fourth cluster version. */
    record ListBackups() implements AdminRequest {}

    /** Answered {@code Records} with the stream's current record. */
    record Describe(StreamName stream) implements AdminRequest {}

    /**
     * Answered {@code Metadata}, which also says whether metadata with this event id has been set.
     *
     * @param fromRevision the first replaced revision that is still kept, from this one on, is given in place of the latest
     */
    record GetMetadata(StreamName stream, @Nullable UUID id, long fromRevision) implements AdminRequest {
        public static final long LATEST = Long.MAX_VALUE;

        public GetMetadata(StreamName stream, @Nullable UUID id) {
            this(stream, id, LATEST);
        }
    }

    /** Answered {@code Cluster}. */
    record Status() implements AdminRequest {}

    /** Asks how many streams have a majority only with nodes that are silent. Answered {@code Unreachable}. */
    record CountUnreachable() implements AdminRequest {}

    /** Answered {@code SavedCopies}. Needs the fourth cluster version. */
    record CountSavedCopies() implements AdminRequest {}

    /** Answered {@code Recent}, for that long a time, or as much of it as the registry remembers. */
    record GetActivity(int seconds) implements AdminRequest {}

    /** Sets the factor of streams created from now on, unless a prefix has its own. Answered {@code Done}. */
    record SetDefaultFactor(int factor) implements Sequenced {}

    /** Sets or removes the factor of streams created under a prefix from now on. Answered {@code Done}. Needs the fourth cluster version. */
    record SetFactorDefault(FactorDefault wanted) implements Sequenced {}

    /** Answered {@code FactorDefaults}. Needs the fourth cluster version. */
    record ListFactorDefaults() implements AdminRequest {}

    /**
     * Sets or removes the limits of the streams that are created under a prefix from now on. Answered {@code RetentionDefaults}, with no list.
     *
     * @param expectedVersion that of the table of defaults, or {@link #ANY_VERSION}
     */
    record SetRetentionDefault(RetentionDefault wanted, Action action, long expectedVersion) implements Sequenced {
        public static final long ANY_VERSION = -1;

        /** Each ends the prefix's {@link RetentionRollout}, if it has one. Stored by ordinal. */
        public enum Action {
            SET,
            REMOVE,
            /** Also begins a rollout to the streams that exist. */
            SET_FOR_ALL
        }
    }

    /** Answered {@code RetentionDefaults}. The second release's client does not ask for rollouts, and could not read them. */
    record ListRetentionDefaults(boolean withRollouts) implements AdminRequest {
        public ListRetentionDefaults() {
            this(true);
        }
    }

    /** Begins a feed of all streams, unless there is one with these settings. Answered {@code Feed}. */
    record EnableFeed(int partitions, long keepMillis) implements Sequenced {}

    /** Ends the feed, and with it every group. Answered {@code Feed}. */
    record DisableFeed() implements Sequenced {}

    /** Answered {@code Feed}. */
    record GetFeed() implements AdminRequest {}

    /** Sets how long a node may be down before its streams are repaired. Answered {@code Done}. */
    record SetGracePeriod(long millis) implements Sequenced {}

    /** Answered {@code Wave}. A repeat of the token gets the wave that it started. */
    record StartWave(UUID token, WaveSpec spec) implements Sequenced {}

    /** Works out what a wave would move, a page at a time, and changes nothing. Answered {@code Estimate}. */
    record DryRun(WaveSpec spec, @Nullable StreamName after) implements AdminRequest {}

    /** Answered {@code Wave} or {@code NotFound}, as are the four requests that control a wave. */
    record GetWave(long id) implements AdminRequest {}

    /** Answered {@code WaveAppends} or {@code NotFound}. Needs the fourth cluster version. */
    record GetWaveAppends(long id) implements AdminRequest {}

    /** Answered {@code Waves}. */
    record ListWaves() implements AdminRequest {}

    /** Answered {@code Moves}. */
    record CountMoves() implements AdminRequest {}

    /** Answered {@code PastMoves}, for the steps of {@link GetActivity}. */
    record CountPastMoves(int seconds) implements AdminRequest {}

    /** Plans no more moves until resumed. Moves that have begun are finished. */
    record PauseWave(long id) implements Sequenced {}

    record ResumeWave(long id) implements Sequenced {}

    /** Ends a wave for good, and leaves each stream as far as it got. A drain's node takes streams again, even if it was done. */
    record CancelWave(long id) implements Sequenced {}

    /** Sets the most that each node may copy for a wave, or removes the cap with 0. */
    record SetWaveCap(long id, long capBytesPerSecond) implements Sequenced {}

    /** Starts a wave that moves everything off a node and keeps each stream's factor. Answered {@code Wave}. */
    record Drain(UUID token, String node, long capBytesPerSecond) implements Sequenced {}

    /** Takes a drain back, whether or not it has ended. The node gets its share in the next rebalance. Answered {@code Done}. */
    record Undrain(String node) implements Sequenced {}

    /**
     * Puts a node into maintenance for that long from now, or ends that with 0. Meanwhile it hands over its leads, and its absence starts no repair.
     * Answered {@code Done}. Needs the fourth cluster version.
     */
    record SetMaintenance(String node, long millis) implements Sequenced {
        /** Its streams are one failure from stopping for all that time. */
        public static final long MAX_MILLIS = 24 * 3_600_000L;
    }

    /** Answered {@code Maintenance}. Needs the fourth cluster version. */
    record ListMaintenance() implements AdminRequest {}

    /** Answered {@code NearlyFull}. Needs the fifth cluster version. */
    record ListNearlyFull() implements AdminRequest {}

    /** The operator's word that the process of a retired node has ended, so that no revocation need wait for it. Answered {@code Done}. */
    record ConfirmStopped(int node) implements AdminRequest {}

    /** Answered {@code Versions}. */
    record GetVersions() implements AdminRequest {}

    /** Raises the cluster version to the next, if every server has reported that it serves that. Answered {@code Done}. */
    record FinalizeVersion(int version) implements Sequenced {}

    /** Spreads the slots over all nodes, and starts a wave that moves streams to their slots. Answered {@code Wave}. */
    record Rebalance(UUID token, long capBytesPerSecond) implements Sequenced {}

    /**
     * Declares a node gone for good. Answered {@code Done}.
     *
     * @param force must be set if the node is up and holds streams, or if its disk may hold the only copy of an event
     * @param acceptDataLoss with {@code force}, lets the streams that wait for the node to vouch for a crashed peer go on
     *     with what the other members hold. Otherwise they wait for a recovery, which can use the node's disk.
     * @param maxStreams how many streams the operator has agreed to give up. If force would give up more, nothing changes and the
     *     answer is {@code AtStake}.
     */
    record Retire(String node, boolean force, boolean acceptDataLoss, long maxStreams) implements Sequenced {
        public Retire(String node, boolean force, boolean acceptDataLoss) {
            this(node, force, acceptDataLoss, Long.MAX_VALUE);
        }

        public Retire(String node, boolean force) {
            this(node, force, false);
        }
    }

    /**
     * Says that no node runs on an old copy of its disk, so that none need wait for a peer or a witness to prove it. It covers the
     * processes that had asked to start when its ticket was issued, and no later ones. Answered {@code Done}.
     */
    record VouchForNodes() implements Sequenced {}

    /**
     * Says the same of these processes of the registry's members. It needs no leader: every member in reach is asked, and answers
     * for itself. Answered {@code Members}, so a request that names none finds out which there are.
     */
    record VouchForMembers(List<Long> processes) implements AdminRequest {}

    /** Has the node and its peers test their links and report afresh. Answered {@code Probe}. */
    record ProbePeers(String node) implements AdminRequest {}

    /** Judges a restart of the node by the reports on the probe with that number. Answered {@code RestartSafety}. */
    record CheckRestart(String node, long probe) implements AdminRequest {}

    /** Answered {@code Streams}, in name order. */
    record ListStreams(StreamCondition condition, @Nullable StreamName after, int limit) implements AdminRequest {}

    /**
     * The streams whose names begin with the prefix. Answered {@code Streams}, in name order.
     *
     * @param withHidden whether to include those that are deleted for good, and those that hold another's gRPC metadata
     */
    record ListByPrefix(String prefix, @Nullable StreamName after, int limit, boolean withHidden)
            implements AdminRequest {
        public static final int MAX_LIMIT = 1_000;
    }

    /** Creates those of the streams that do not exist. Answered {@code Streams} with the others, which are left as they are. */
    record CreateStreams(List<NewStream> streams) implements AdminRequest {
        public static final int MAX_STREAMS = 500;
    }

    /** Answered {@code Streams}, with those of these whose metadata is in the registry. */
    record FindMetadata(List<StreamName> streams) implements AdminRequest {}

    /** Answered {@code BackupFacts}. */
    record GetBackupFacts(List<StreamName> streams) implements AdminRequest {}

    /** The streams with the node of this id in their quorum. Answered {@code Streams}, in name order. */
    record ListStreamsOn(int node, @Nullable StreamName after, int limit) implements AdminRequest {}

    /** The streams that a wave has yet to bring to its goal. Answered {@code Streams}, in name order, or {@code NotFound}. */
    record ListPending(long wave, @Nullable StreamName after, int limit) implements AdminRequest {}

    /** Asks what is being done for each stream, or why nothing is. Answered {@code Explanations}. */
    record Explain(List<StreamName> streams) implements AdminRequest {}

    /**
     * Makes one node the whole quorum of a lost stream, accepting the loss of whatever its copy lacks. Applies only to
     * that epoch. Answered {@code Records} with the new record.
     *
     * @param source the {@link ForcedRecovery#fingerprint} of that copy
     * @param firstPosition the events below it are recorded as gone, so that their positions are not used again
     * @param nodeId the id that the node had when its copy was inspected
     * @param boot its boot then. The request is refused unless it is up in that boot; with 0, nothing is checked
     * @param end the rank of that copy
     * @param losesIds whether that copy lacks deleted events that may be young enough to be retried. The request is then
     *     rejected until no append from before the loss can be retried any more
     * @param isWhole whether no position changes its event, so that subscribers need no reset
     */
    record Recover(
            StreamName stream,
            int epoch,
            String node,
            long source,
            long firstPosition,
            int nodeId,
            int boot,
            Rank end,
            boolean losesIds,
            boolean isWhole)
            implements AdminRequest {
        public Recover(
                StreamName stream,
                int epoch,
                String node,
                long source,
                long firstPosition,
                int nodeId,
                int boot,
                Rank end,
                boolean losesIds) {
            this(stream, epoch, node, source, firstPosition, nodeId, boot, end, losesIds, false);
        }

        /** A recovery that does not say where its copy ends, as older logs have it. */
        public Recover(
                StreamName stream, int epoch, String node, long source, long firstPosition, int nodeId, int boot) {
            this(stream, epoch, node, source, firstPosition, nodeId, boot, Rank.UNKNOWN, false);
        }

        /** A recovery onto whatever that node holds, as older logs have it. */
        public Recover(StreamName stream, int epoch, String node, long source, long firstPosition) {
            this(stream, epoch, node, source, firstPosition, 0, 0);
        }

        public Recover asWhole() {
            return new Recover(stream, epoch, node, source, firstPosition, nodeId, boot, end, losesIds, true);
        }
    }

    /**
     * Gives a stream that a rebuild has left lost the deletions, limits and recoveries of a record that the rebuild lacked, if that is the
     * later one. Answered {@code Records}. Needs the fifth cluster version.
     */
    record MergeLateRecord(StreamName stream, StreamRecord found) implements AdminRequest {}

    /** Answered {@code RecoveryWait}. */
    record GetRecoveryWait(StreamName stream) implements AdminRequest {}

    /**
     * Says that a restore has begun on these streams, or has ended there. Meanwhile each counts as waiting if its record may keep appends
     * out. Answered {@code Done}. Needs the fifth cluster version.
     */
    record NoteUnfinished(List<StreamName> streams, boolean areUnfinished) implements AdminRequest {
        public static final int MAX_STREAMS = CreateStreams.MAX_STREAMS;
    }

    /** Answered {@code ExcludedLast}. Needs the fifth cluster version. */
    record GetLastExclusion(StreamName stream) implements AdminRequest {}

    /** How far the journal of the node with this id is known to have come. Answered {@code WitnessedPosition}. */
    record GetWitnessedPosition(int node) implements AdminRequest {}

    /** Lets a recovery ask what a node may. The node passes on the question itself, which a registry of any version knows. */
    record GetAgeClock(NodeRequest.GetClock question) implements AdminRequest {}

    /** Asks about a retired node. Answered {@code LastWord}. */
    record GetLastWord(int node) implements AdminRequest {}

    /**
     * Answered {@code Done} if a directory that ends there reaches its node's {@code LastWord}, and that node was retired only because
     * another directory stood in for it for a while. Otherwise it is rejected.
     */
    record CheckReturnedDisk(DiskWatermark disk) implements AdminRequest {}

    /** The streams whose last recovery {@linkplain ForcedRecovery#awaitsReset awaits a reset}. Answered {@code Streams}, in name order. */
    record ListAwaitingReset(@Nullable StreamName after, int limit) implements AdminRequest {}

    /**
     * Says that no subscriber keeps a position from before the stream's last recovery, which must be the one that made this epoch.
     * Answered {@code Records} with the new record.
     */
    record ConfirmReset(StreamName stream, int recoveryEpoch) implements AdminRequest {}

    /**
     * Says that another cluster may have had streams under the prefix which its backup lacks. From now on, each that is created there
     * starts {@link ForcedRecovery#UNSAVED}. Answered {@code Done}.
     */
    record MarkRestored(String prefix) implements AdminRequest {}

    /**
     * Says whether another cluster's streams are being restored under the prefix. While they are, a stream that an append creates there
     * starts {@link ForcedRecovery#UNSAVED}, since the backup may have it. From the fifth cluster version on, no tail creates one. Release 0.4.0 sent it only for a salvage. Answered {@code Done}.
     */
    record MarkSalvage(String prefix, boolean isUnderWay) implements AdminRequest {}

    /** Ends every {@link MarkRestored} and {@link MarkSalvage}. Answered {@code Done}. */
    record UnmarkRestored() implements AdminRequest {}

    /**
     * Has a stream that was created before its restore {@linkplain ForcedRecovery#taking take} a restore of the first epoch, if its
     * record is still in that epoch. Answered {@code Records} with the record as it then stands.
     */
    record RecordRestore(StreamName stream, int epoch, ForcedRecovery restore) implements AdminRequest {}

    /**
     * Lets a registry member of a new name join when it is started. Answered {@code Done}. Replacing a member needs no
     * request: stop it, and start one of the same name on an empty directory.
     */
    record AddMember(String name) implements Sequenced {}

    /** Answered {@code Done}. */
    record RemoveMember(String name) implements Sequenced {}

    /**
     * Answered {@code Tokens} with the new one alone. A repeat of the digest gets the token that it made.
     *
     * @param digest of a secret that only the sender knows
     * @param lifetimeMillis how long from now it expires, or 0 for never. Any other value needs cluster version 4
     */
    record CreateToken(String name, List<Grant> grants, String digest, long lifetimeMillis) implements AdminRequest {
        public CreateToken(String name, List<Grant> grants, String digest) {
            this(name, grants, digest, 0);
        }
    }

    /**
     * Adds another cluster's token under its own id, which its holder's text has. It needs cluster version 4. Answered {@code Tokens} with
     * that one alone. A repeat changes nothing.
     */
    record RestoreToken(TokenInfo token) implements AdminRequest {}

    /** Answered {@code Tokens} with that one alone, or {@code NotFound}. */
    record RevokeToken(long id) implements AdminRequest {}

    /** It needs cluster version 4. Answered {@code Tokens} with that one alone, or {@code NotFound}. */
    record LimitToken(long id, TokenLimits.Change change) implements Sequenced {}

    /**
     * Answered {@code Tokens}: all of them, or none if the sender's version, which may be 0, is still current.
     *
     * @param withLimits false from a client of the third release, which could not read them
     */
    record ListTokens(long knownVersion, boolean withLimits) implements AdminRequest {
        public ListTokens(long knownVersion) {
            this(knownVersion, true);
        }
    }

    /** Sent by a secured server after it loads a certificate, and now and then in case a late copy overtook that. Answered {@code Done}. */
    record ReportCertificate(ServerCertificate certificate) implements AdminRequest {}

    /** Answered {@code Certificates}. */
    record ListCertificates() implements AdminRequest {}

    /** One step of the rebuild of a lost registry. {@code id} names the rebuild's inputs. Answered {@code Done}. */
    record Rebuild(UUID id, RebuildStep step) implements AdminRequest {}

    /** Answered {@code Lineage}. Needs the fourth cluster version. */
    record GetLineage() implements AdminRequest {}

    /** Answered {@code ChosenSettings}. Needs the fifth cluster version. */
    record GetChosenSettings() implements AdminRequest {}

    /** Answered {@code Vouches}. Needs the fifth cluster version. */
    record CountVouches() implements AdminRequest {}

    /** Whether its answer is a whole table, which can be a hundred thousand times as large as the request. */
    default boolean listsTable() {
        return this instanceof Status
                || this instanceof ListWaves
                || this instanceof CountMoves
                || this instanceof CountPastMoves
                || this instanceof GetActivity
                || this instanceof GetVersions
                || this instanceof ListCertificates
                || this instanceof ListRetentionDefaults
                || this instanceof ListFactorDefaults
                || this instanceof ListAudit
                || this instanceof ListBackups
                || this instanceof ListTokens;
    }

    /** Whether answering it may take a walk over many streams. */
    default boolean scans() {
        return this instanceof DryRun
                || this instanceof ListStreams
                || this instanceof ListByPrefix
                || this instanceof FindMetadata
                || this instanceof GetBackupFacts
                || this instanceof ListStreamsOn
                || this instanceof ListAwaitingReset
                || this instanceof GetWaveAppends
                || this instanceof ListPending;
    }
}
