package io.streamlift.registry.server;

import static java.util.Objects.requireNonNull;

import io.streamlift.protocol.wire.UnsupportedFormatException;
import io.streamlift.registry.raft.RaftDivision;
import io.streamlift.registry.raft.RaftSetup;
import io.streamlift.registry.raft.ReplicatedRegistry;
import io.streamlift.registry.raft.VoteWatermark;
import io.streamlift.registry.raft.VoteWatermarkFile;
import io.streamlift.registry.server.MemberDirectory.Membership;
import io.streamlift.registry.wire.Answer;
import io.streamlift.registry.wire.Call;
import io.streamlift.registry.wire.LogEnd;
import io.streamlift.registry.wire.MemberState;
import io.streamlift.registry.wire.Peer;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** This process's part in the registry. Admission changes it; the port's threads read it. */
final class Member implements AutoCloseable {
    /**
     * One run of Ratis.
     *
     * @param peer the id it runs under
     * @param admitted whether other members can reach it
     */
    record Run(ReplicatedRegistry registry, MembershipChanges changes, Peer peer, boolean admitted) {
        RaftDivision raft() {
            return registry.raft();
        }
    }

    private final RegistrySettings settings;
    private final MemberDirectory directory;
    private final RaftConnections raftConnections;
    private final VoteWatermarkFile kept;
    private final BiConsumer<String, Throwable> onFailure;

    /** Never stored before it is used, so it has certainly never voted. */
    private final Peer founder;

    private final long process = UUID.randomUUID().getLeastSignificantBits();
    private final Set<String> namesToInvite = ConcurrentHashMap.newKeySet();
    private volatile @Nullable Run run;
    private int slowness = 1;

    /** The floors that earlier processes on this machine left, each as of before this one took part under that id. */
    private final Map<Peer, Optional<VoteWatermarkFile.Kept>> recalled = new HashMap<>();

    /** What its floor is kept with; see {@link Call.Claim}. It is 0 until there is a floor. */
    private volatile long claim;

    Member(
            RegistrySettings settings,
            MemberDirectory directory,
            RaftConnections raftConnections,
            VoteWatermarkFile kept,
            BiConsumer<String, Throwable> onFailure) {
        this.kept = kept;
        this.raftConnections = raftConnections;
        this.settings = settings;
        this.directory = directory;
        this.onFailure = onFailure;
        founder = Peer.fresh(settings.name(), settings.advertised());
    }

    @Nullable
    Run run() {
        return run;
    }

    boolean isSecured() {
        return settings.tls() != null;
    }

    /** The voters that it has dropped on the operator's word, until the registry has stored that they may join again. */
    Set<String> namesToInvite() {
        return namesToInvite;
    }

    /** Null unless it takes part in Raft. */
    @Nullable
    Run admitted() {
        Run current = run;
        return current != null && current.admitted() && current.raft().isAlive() ? current : null;
    }

    @Nullable
    Run admittedAs(String id) {
        Run current = admitted();
        return current != null && current.peer().id().equals(id) ? current : null;
    }

    /** Null unless it has the log of that id open, whether or not it takes part in Raft. */
    @Nullable
    Run holding(String id) {
        Run current = run;
        Membership membership = directory.membership();
        return membership != null
                        && directory.unfit() == null
                        && membership.id().equals(id)
                ? current
                : null;
    }

    /** Null unless it takes part in Raft and has caught up (P5). */
    @Nullable
    Run serving() {
        Run current = admitted();
        return current != null && current.raft().hasCaughtUp() ? current : null;
    }

    /** Null while Ratis is being started on its data, when its log cannot be told. */
    @Nullable
    MemberState standing() {
        Run current = run;
        Membership membership = directory.membership();
        if (directory.unfit() != null) {
            return MemberState.withoutData(founder, MemberState.Phase.BLANK);
        }
        if (membership == null) {
            return MemberState.withoutData(
                    founder, settings.create() ? MemberState.Phase.FOUNDING : MemberState.Phase.BLANK);
        }
        if (current == null || !current.raft().isAlive()) {
            return null;
        }
        MemberState.Phase phase = !current.admitted()
                ? MemberState.Phase.WAITING
                : current.raft().isLeader() ? MemberState.Phase.LEADING : MemberState.Phase.RUNNING;
        return current.raft()
                .standing(new Peer(membership.id(), settings.advertised()), process, phase)
                .withClusterVersion(current.registry().clusterVersion());
    }

    /** The most that it can have promised before this start, if the machine remembers that and the log is not behind it. */
    Optional<VoteWatermarkFile.Kept> keptFloor(MemberState own) throws IOException {
        return recall(own.group(), own.peer())
                .filter(left -> own.log().reaches(left.floor().log()));
    }

    /** Stores the floor with which it is about to resume. Unless a proof goes on, the claim is a new one, which voids all earlier floors. */
    void prepare(UUID group, Peer peer, VoteWatermark floor, VoteWatermarkFile.@Nullable Kept proof)
            throws IOException {
        keepFloor(group, peer, floor, proof == null ? process : proof.claim());
        kept.close();
    }

    long process() {
        return process;
    }

    long claim() {
        return claim;
    }

    /** Any thread. */
    Answer.Claims hear(Call.Claim other) throws IOException {
        if (other.claim() != 0) {
            kept.noteClaim(other.group(), settings.name(), other.peer(), other.claim());
        }
        return new Answer.Claims(kept.claimOf(other.group(), settings.name(), other.peer()), claim);
    }

    private Optional<VoteWatermarkFile.Kept> recall(UUID group, Peer peer) throws IOException {
        if (!recalled.containsKey(peer)) {
            recalled.put(peer, kept.recall(group, peer));
        }
        return requireNonNull(recalled.get(peer));
    }

    private void keepFloor(UUID group, Peer peer, VoteWatermark floor, long with) throws IOException {
        var _ = recall(group, peer);
        kept.open(group, peer, floor, with);
        claim = with;
    }

    /** Starts a blank directory as one of the first members. */
    void found(UUID group, List<Peer> founders) throws IOException {
        directory.save(new Membership(group, founder.id(), founders));
        resume(VoteWatermark.NONE);
    }

    /** Takes on the id of a voter, which may be its own, now that its log has all that the voter can have acknowledged. */
    void resumeAs(Peer voter, MemberState best, VoteWatermark floor) throws IOException {
        close();
        directory.save(new Membership(best.group(), voter.id(), best.voters()));
        resume(floor);
    }

    /** Gives a blank directory to a registry, under an id that is no member of it. */
    void enter(UUID group) throws IOException {
        directory.save(new Membership(group, founder.id(), List.of()));
        standBy();
    }

    /** Opens the data under a new id, out of reach. With an id that its log does not name, Ratis asks for no votes. */
    void standBy() throws IOException {
        start(Peer.fresh(settings.name(), settings.advertised()), VoteWatermark.NONE, false);
    }

    /** Opens the data under the id it was written with, and takes part as far as the floor allows. */
    void resume(VoteWatermark floor) throws IOException {
        start(new Peer(requireNonNull(directory.membership()).id(), settings.advertised()), floor, true);
    }

    /** Ratis fixes its timeouts at its start. The floor stands: the directory has not left this process's hands. */
    void resumeWithSlowness(int factor) throws IOException {
        slowness = factor;
        resume(requireNonNull(run).raft().floor());
    }

    /** Takes on the new id of a member that stands by, and lets the leader reach it. Ratis would give it a vote a little before it has that leader's log. */
    void admit(LogEnd leadersLog) throws IOException {
        Run current = requireNonNull(run);
        current.raft().guardFiles();
        current.raft().setFloor(new VoteWatermark(0, leadersLog));
        Membership old = requireNonNull(directory.membership());
        keepFloor(old.group(), current.peer(), current.raft().floor(), process);
        // No earlier process has had this id, so the directory has all that it ever promises in this one.
        recalled.put(current.peer(), Optional.of(new VoteWatermarkFile.Kept(VoteWatermark.NONE, process)));
        directory.save(new Membership(old.group(), current.peer().id(), old.founders()));
        run = new Run(current.registry(), current.changes(), current.peer(), true);
    }

    @Override
    public void close() throws IOException {
        Run current = run;
        run = null;
        if (current != null) {
            directory.committed().advanceTo(current.registry().history().latest());
            current.registry().close();
        }
        kept.close();
    }

    private void start(Peer peer, VoteWatermark floor, boolean admitted) throws IOException {
        close();
        Membership membership = requireNonNull(directory.membership());
        if (admitted) {
            directory.raiseFormat();
            keepFloor(membership.group(), peer, floor, claim == 0 ? process : claim);
        }
        try {
            ReplicatedRegistry registry = new ReplicatedRegistry(
                    new RaftSetup(
                            directory.path(),
                            membership.group(),
                            peer.id(),
                            membership.founders(),
                            floor,
                            settings.snapshotEntries(),
                            slowness,
                            admitted),
                    raftConnections,
                    kept,
                    onFailure);
            registry.raft().setCommittedBefore(directory.committed().latest());
            run = new Run(
                    registry, new MembershipChanges(registry, peer, raftConnections, namesToInvite), peer, admitted);
        } catch (IOException | RuntimeException e) {
            for (Throwable cause = e; cause != null; cause = cause.getCause()) {
                if (cause instanceof UnsupportedFormatException) {
                    throw new IOException(cause.getMessage(), e);
                }
            }
            throw new IOException(
                    "cannot load " + directory.path() + ": " + e
                            + ". If its disk is full or cannot be written, mend that and start again. If the files are damaged and"
                            + " the other members have a leader, keep them, and start this one on an empty directory",
                    e);
        }
    }
}
