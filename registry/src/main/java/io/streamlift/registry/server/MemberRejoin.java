package io.streamlift.registry.server;

import static java.util.Objects.requireNonNull;

import io.streamlift.protocol.registry.MemberProcess;
import io.streamlift.protocol.registry.RegistryMark;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.registry.raft.LogFetcher;
import io.streamlift.registry.raft.VoteWatermark;
import io.streamlift.registry.raft.VoteWatermarkFile;
import io.streamlift.registry.wire.Answer;
import io.streamlift.registry.wire.Call;
import io.streamlift.registry.wire.LogEnd;
import io.streamlift.registry.wire.MemberState;
import io.streamlift.registry.wire.Peer;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when this member may take part in Raft (P5). Raft trusts a member's disk, and nothing on a disk shows that it
 * is an old copy, so no restart simply carries on.
 *
 * <pre>
 * blank, told to create, and so are all the others   found the registry
 * a leader counts it as no voter, or it is blank     have the leader end any old membership; catch up, join under a new id
 * otherwise                                          wait for every voter, which gives it a floor; see Survey
 * below its floor, and there is no leader            copy the best log first; see Copier
 * made a voter unawares, and there is no leader      the same; an id that this process made up is proven
 * the other of two voters has moved                  give it a new id at its new address; see Survey
 * proven, by a majority of which one has run on      take the floor from those and the machine; see FloorFile
 * vouched for or trusted, and a majority answers     take the floor from those
 * trusted, and those left can elect nobody            the one with the best log makes itself the only voter
 * it leads, and a voter has long been silent         suspend that voter, so that no restart has to wait for it
 * it leads alone, and a larger group has a leader    stand by: it may be a copy from before they joined
 * a majority runs, and commits nothing               start Ratis again with longer timeouts; see Patience
 * the log to follow lacks what it knew committed     wait, and say so: following would overwrite the newer copy
 * a node shows that the registry is behind           mark the directory unfit, and stop; it then counts as lost
 * left out, or closed by Ratis                       begin again
 * </pre>
 */
final class MemberRejoin implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(MemberRejoin.class);
    private static final String CATCHING_UP = "it is catching up";
    private static final String DISPLACED =
            "its address leads to another process of the same name. Stop one of the two";
    private static final long RETRY_MILLIS = 100;
    private static final long WATCH_MILLIS = 500;
    private static final long COMPLAINT_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** How long a member of a registry that is behind stays, so that the others learn of it too. */
    private static final long FAREWELL_MILLIS = 1_500;

    /** How long a member whose directory is trusted gives the others to start, before it goes on without them. */
    private static final long TRUST_WAIT_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Members that are too slow to elect a leader are too slow for the usual probe as well. */
    private static final long SLOW_PROBE_MILLIS = 8_000;

    private final RegistrySettings settings;
    private final MemberDirectory directory;
    private final Member member;
    private final MemberRpc memberRpc;
    private final BiConsumer<String, Throwable> onFailure;
    private final ElectionBackoff patience = new ElectionBackoff();
    private final CountDownLatch stopped = new CountDownLatch(1);
    private volatile String obstacle = "it is starting";
    private long complainedNanos = System.nanoTime();

    /** When {@code --trust-this-directory} began to count. It is null without that, and once there has been a leader. */
    private @Nullable Long trustedSinceNanos;

    /** Whether the operator has said that the directory on which this process started is no old copy. */
    private volatile boolean vouched;

    /** The address of the last member of this registry that has called. A sole voter may know of no other. */
    private final AtomicReference<@Nullable String> caller = new AtomicReference<>();

    /** Whether the leader has yet to confirm this member's new id as a voter. */
    private boolean joining;

    /** The floor that the machine has kept, if a majority has confirmed that it is the latest. */
    private VoteWatermarkFile.@Nullable Kept proof;

    MemberRejoin(
            RegistrySettings settings,
            MemberDirectory directory,
            Member member,
            MemberRpc memberRpc,
            BiConsumer<String, Throwable> onFailure) {
        this.settings = settings;
        this.directory = directory;
        this.member = member;
        this.memberRpc = memberRpc;
        this.onFailure = onFailure;
    }

    /** Why the member does not vote, or empty if it does. */
    String obstacle() {
        return obstacle;
    }

    /** Takes the operator's word if it names this process, and says how this member stands. Any thread. */
    MemberProcess vouch(List<Long> processes) {
        if (!vouched && processes.contains(member.process())) {
            LOG.warn("taking the operator's word that {} is not an old copy", directory.path());
            vouched = true;
        }
        return new MemberProcess(settings.name(), member.process(), obstacle);
    }

    /** Any thread. */
    void heardFrom(Call.Claim claim) {
        var membership = directory.membership();
        if (membership != null
                && membership.group().equals(claim.group())
                && !membership.id().equals(claim.peer().id())) {
            caller.set(claim.peer().address());
        }
    }

    void stop() {
        stopped.countDown();
    }

    @Override
    public void run() {
        try {
            if (directory.membership() != null && directory.unfit() == null && settings.vouched()) {
                LOG.warn("taking the operator's word that {} is not an old copy", directory.path());
                standBy();
                trustedSinceNanos = System.nanoTime();
            }
            do {
                step();
            } while (!stopped.await(obstacle.isEmpty() ? WATCH_MILLIS : RETRY_MILLIS, TimeUnit.MILLISECONDS));
        } catch (IOException | RuntimeException | InterruptedException e) {
            onFailure.accept("member '" + settings.name() + "' cannot take part in the registry", e);
        }
    }

    /** A proven disk, or the operator's word, stands in for the members that do not answer. Neither outweighs one that does. */
    private Optional<VoteWatermark> floorFrom(MemberState own, RejoinSurvey survey) {
        Optional<VoteWatermark> standIn = trustedSinceNanos != null || (vouched && survey.isVoter(own))
                ? Optional.of(VoteWatermark.NONE)
                : survey.isVoter(own)
                        ? Optional.ofNullable(proof).map(VoteWatermarkFile.Kept::floor)
                        : Optional.empty();
        return survey.floor()
                .or(() -> standIn.flatMap(floor -> survey.floorOfAMajority().map(floor::highest)));
    }

    /**
     * A floor is out of date if the member has since run without it, as on another machine. The voters were told of that. But those that
     * have restarted may be back on earlier machines too, so one of the majority must have taken part in its present process.
     */
    private VoteWatermarkFile.@Nullable Kept prove(MemberState own, List<MemberState> answers) throws IOException {
        VoteWatermarkFile.Kept kept = member.keptFloor(own).orElse(null);
        if (kept == null) {
            return null;
        }
        List<MemberState> confirming = new ArrayList<>(List.of(own));
        memberRpc
                .claim(othersAmong(answers, own), new Call.Claim(own.group(), own.peer(), 0))
                .forEach((other, claims) -> {
                    if (claims.callers() == kept.claim()) {
                        confirming.add(other);
                    }
                });
        boolean hasUnbrokenWitness = member.claim() != 0 || confirming.stream().anyMatch(MemberState::isRunning);
        return hasUnbrokenWitness
                        && new RejoinSurvey(confirming).floorOfAMajority().isPresent()
                ? kept
                : null;
    }

    /** Tells the others its claim and learns theirs, which a reboot has made it forget. Says whether all have answered. */
    private boolean exchangeClaims(UUID group, Peer peer, List<MemberState> others) throws IOException {
        Map<MemberState, Answer.Claims> answers = memberRpc.claim(others, new Call.Claim(group, peer, member.claim()));
        for (var answer : answers.entrySet()) {
            var _ = member.hear(new Call.Claim(
                    group, answer.getKey().peer(), answer.getValue().own()));
        }
        return answers.keySet().containsAll(others);
    }

    private static List<MemberState> othersAmong(Collection<MemberState> answers, MemberState own) {
        return answers.stream().filter(other -> !other.isSameProcessAs(own)).toList();
    }

    private boolean mustGoOnAlone(MemberState own, RejoinSurvey survey) {
        return trustedSinceNanos != null
                && System.nanoTime() - trustedSinceNanos > TRUST_WAIT_NANOS
                && survey.mayGoOnAlone(own, settings.members().size());
    }

    /** If commands are lost by this, the first node that has seen one shows it. */
    private void goOnAlone(MemberState own, Member.Run run, RejoinSurvey survey) throws IOException {
        LOG.warn("on the operator's word, '{}' becomes the only voter in place of {}", settings.name(), own.voters());
        own.allVoters()
                .map(Peer::name)
                .filter(name -> !name.equals(settings.name()))
                .forEach(member.namesToInvite()::add);
        run.raft().imposeVoters(List.of(own.peer()), survey.term() + 1);
        obstacle = CATCHING_UP;
        member.resume(VoteWatermark.NONE);
    }

    private void step() throws IOException, InterruptedException {
        MemberState own = member.standing();
        Member.Run run = member.run();
        if (run != null) {
            keepEvidence(run);
        }
        String unfit = directory.unfit();
        if (unfit != null) {
            waitFor("its data directory must not be used again, since " + unfit);
        } else if (own == null) {
            standBy();
        } else if (run == null) {
            stepWithoutData(own);
        } else if (!run.admitted()) {
            stepWaiting(own, run);
        } else if (hasRival(own)) {
            LOG.warn(
                    "member '{}' stops serving alone, since other members of its registry have a leader",
                    settings.name());
            standBy();
        } else if (!joining && adjustTimeouts(own, run)) {
            LOG.warn(
                    "member '{}' sets its election timeouts to {} times the usual",
                    settings.name(),
                    patience.slowness());
            member.resumeWithSlowness(patience.slowness());
        } else if (run.raft().isLeader() && obstacle.isEmpty()) {
            if (own.voters().size() > 1) {
                memberRpc.announce(own, run.raft()::hears);
            }
            run.changes().inviteFormerVoters();
            run.changes().suspendSilent(patience.suspendAfterMillis(settings.suspendMillis()));
        } else if (!obstacle.isEmpty() || !run.raft().knowsLeader()) {
            stepRunning(own, run);
        }
    }

    private boolean hasRival(MemberState own) {
        return learnOfCaller(own)
                && MemberStates.ofSameRegistry(own, memberRpc.probe(own)).stream()
                        .anyMatch(other -> other.phase() == MemberState.Phase.LEADING
                                && other.voters().size() > 1);
    }

    /** Has a sole voter probe the member that has called, and says whether one has. */
    private boolean learnOfCaller(MemberState own) {
        String address = caller.getAndSet(null);
        if (address == null || own.allVoters().count() != 1) {
            return false;
        }
        memberRpc.alsoProbe(address);
        return true;
    }

    private void keepEvidence(Member.Run run) throws IOException, InterruptedException {
        directory.committed().advanceTo(run.registry().history().latest());
        var _ = directory.committed().save();
        Optional<String> failure = run.registry().failure();
        if (failure.isPresent()) {
            obstacle = failure.get();
            directory.markUnfit(failure.get());
            var _ = stopped.await(FAREWELL_MILLIS, TimeUnit.MILLISECONDS);
            throw new IOException(failure.get());
        }
    }

    /**
     * Raft ranks logs by their terms, and members that were started on old copies soon have a higher one. Following them would
     * cut committed entries from this log, which may be the only one that has them.
     */
    private boolean mayFollow(MemberState own, MemberState other) {
        RegistryMark mark = directory.committed().latest();
        if (mark.position() == 0 || other.isSameProcessAs(own)) {
            return true;
        }
        Optional<Boolean> holds = memberRpc.holds(other.peer(), mark);
        String name = other.peer().name();
        if (holds.isEmpty()) {
            waitFor("it waits to compare logs with [" + name + "]");
        } else if (!holds.get()) {
            waitFor("'" + name + "' lacks position " + mark.position() + ", which this member knows to be committed,"
                    + " so one of them was started on an old copy. Keep a copy of both directories, and start the members"
                    + " that have the wrong history on empty ones");
        }
        return holds.orElse(false);
    }

    private boolean adjustTimeouts(MemberState own, Member.Run run) {
        if (hasStoodStill(run)) {
            long running = MemberStates.ofSameRegistry(own, memberRpc.probe(own, SLOW_PROBE_MILLIS)).stream()
                    .filter(MemberState::isRunning)
                    .count();
            // A paused member holds up the probe for seconds, in which a leader may have been elected.
            if (hasStoodStill(run) && 2 * running > own.voters().size()) {
                patience.sawMajority(nowMillis());
            }
        }
        return patience.adjust(run.raft().isLeader(), nowMillis());
    }

    private boolean hasStoodStill(Member.Run run) {
        patience.sawLeader(run.raft().knowsLeader(), run.raft().term(), nowMillis());
        return patience.observe(run.raft().appliedIndex(), nowMillis());
    }

    private static long nowMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    private boolean waitsForEarlierReleases(Collection<MemberState> answers) throws IOException {
        MemberStates.requireServedVersion(answers);
        Optional<String> reason = MemberStates.obstacleFromEarlierReleases(answers);
        reason.ifPresent(this::waitFor);
        return reason.isPresent();
    }

    private void stepWithoutData(MemberState own) throws IOException {
        Collection<MemberState> answers = memberRpc.probe(own);
        if (waitsForEarlierReleases(answers)) {
            return;
        }
        Optional<MemberState> foundedWithUs = answers.stream()
                .filter(other -> other.voters().contains(own.peer()))
                .findAny();
        Optional<MemberState> leader = MemberStates.leaderAmong(answers);
        if (MemberStates.isDisplaced(own, answers)) {
            waitFor(DISPLACED);
        } else if (foundedWithUs.isPresent()) {
            found(foundedWithUs.get().group(), foundedWithUs.get().voters(), own, answers);
        } else if (leader.isPresent()) {
            member.enter(leader.get().group());
        } else if (answers.size() == settings.members().size()
                && answers.stream().map(other -> other.peer().name()).distinct().count() == answers.size()
                && answers.stream().allMatch(other -> other.phase() == MemberState.Phase.FOUNDING)) {
            List<Peer> founders = answers.stream().map(MemberState::peer).toList();
            String ids = founders.stream().map(Peer::id).sorted().collect(Collectors.joining(","));
            found(UUID.nameUUIDFromBytes(ids.getBytes(StandardCharsets.UTF_8)), founders, own, answers);
        } else if (answers.stream().anyMatch(MemberState::hasData)) {
            RejoinSurvey survey = new RejoinSurvey(MemberStates.ofOneRegistry(answers));
            if (survey.floor().isPresent() && survey.seatFor(own).isPresent()) {
                member.enter(survey.best().group());
            } else {
                memberRpc.introduce(own, answers);
                waitFor(survey.obstacle());
            }
        } else {
            waitFor(
                    settings.create()
                            ? "it creates a registry only once all of " + settings.members()
                                    + " are started to do so, under different names"
                            : "its data directory is empty, and it has found no leader to join; only an explicit first start creates a registry");
        }
    }

    private void stepWaiting(MemberState own, Member.Run run) throws IOException {
        var _ = learnOfCaller(own);
        Collection<MemberState> everyone = memberRpc.probe(own);
        List<MemberState> answers = MemberStates.ofSameRegistry(own, everyone);
        if (waitsForEarlierReleases(answers)) {
            return;
        }
        Optional<MemberState> leader = MemberStates.leaderAmong(answers);
        if (MemberStates.isDisplaced(own, answers)) {
            waitFor(DISPLACED);
            return;
        }
        if (leader.isPresent() && !leader.get().voters().contains(own.peer())) {
            // The old id is given up only once it counts no more.
            if (mayFollow(own, leader.get()) && join(leader.get(), run, false)) {
                member.admit(leader.get().log());
                proof = null;
                var _ = exchangeClaims(own.group(), run.peer(), othersAmong(answers, own));
                joining = true;
                stepRunning(requireNonNull(member.standing()), run);
            }
            return;
        }
        if (answers.size() == 1 && MemberStates.leaderAmong(everyone).isPresent()) {
            throw new IOException("the data directory " + directory.path()
                    + " belongs to another registry than the one at " + settings.members());
        }
        RejoinSurvey survey = new RejoinSurvey(answers);
        proof = survey.isVoter(own) ? prove(own, answers) : null;
        Optional<VoteWatermark> floor = floorFrom(own, survey);
        Optional<Peer> seat = survey.seatFor(own);
        Optional<List<Peer>> moved = leader.isPresent() ? Optional.empty() : survey.votersAfterMove(own);
        if (moved.isPresent()) {
            LOG.warn("a voter has moved while there is no leader, so the voters become {}", moved.get());
            run.raft().imposeVoters(moved.get(), survey.term() + 1);
            standBy();
        } else if (leader.isEmpty() && mustGoOnAlone(own, survey)) {
            goOnAlone(own, run, survey);
        } else if (floor.isEmpty() || seat.isEmpty()) {
            memberRpc.introduce(own, answers);
            waitFor(
                    trustedSinceNanos == null && !vouched
                            ? survey.obstacle()
                            : survey.lackOfMajority().orElse("it waits for a leader to be elected"));
        } else if (mayFollow(own, leader.orElse(survey.best()))
                && ((leader.isPresent() && survey.isVoter(own))
                        || copy(run, survey.best().peer(), floor.get().log()))) {
            member.prepare(own.group(), seat.get(), floor.get(), proof);
            if (exchangeClaims(own.group(), seat.get(), othersAmong(answers, own)) || proof != null) {
                obstacle = CATCHING_UP;
                member.resumeAs(seat.get(), survey.best(), floor.get());
            } else {
                // A copy into the log must be followed by a start.
                standBy();
                waitFor("it has yet to tell every member that it has restarted");
            }
        }
    }

    /** Says whether the log now reaches the goal. */
    private boolean copy(Member.Run run, Peer fetchHandler, LogEnd goal) throws IOException {
        directory.raiseFormat();
        LogFetcher fetcher = run.raft().copierFrom(fetchHandler);
        String copying = "it copies what it lacks from '" + fetchHandler.name() + "'";
        try {
            while (!fetcher.hasReached(goal) && stopped.getCount() > 0) {
                fetcher.copyPiece();
                waitFor(copying);
            }
            return fetcher.hasReached(goal);
        } catch (IOException e) {
            if (fetcher.hasBegun()) {
                standBy();
            }
            waitFor(copying + ", and will try again: " + e.getMessage());
            return false;
        }
    }

    private void stepRunning(MemberState own, Member.Run run) throws IOException {
        if (!joining && run.raft().hasCaughtUp() && run.raft().knowsLeader()) {
            voting();
            return;
        }
        List<MemberState> answers = MemberStates.ofSameRegistry(own, memberRpc.probe(own));
        RejoinSurvey survey = new RejoinSurvey(answers);
        // The log that set the floor may have lost its unflushed end since, or its disk.
        floorFrom(own, survey).map(run.raft().floor()::lowest).ifPresent(run.raft()::setFloor);
        Optional<MemberState> leader = MemberStates.leaderAmong(answers);
        if (MemberStates.isDisplaced(own, answers)) {
            standBy();
        } else if (leader.isEmpty()) {
            if (mustCopy(own, run, survey)
                    || hasMissedItsVote(own, run, survey)
                    || survey.votersAfterMove(own).isPresent()
                    || mustGoOnAlone(own, survey)) {
                standBy();
            } else if (survey.lackOfMajority().isPresent()) {
                waitFor(survey.lackOfMajority().get());
            } else if (!obstacle.isEmpty()) {
                waitFor(
                        trustedSinceNanos == null && !vouched
                                ? survey.obstacle()
                                : "it waits for a leader to be elected");
            }
        } else if (joining) {
            if (join(leader.get(), run, true)) {
                // The others commit that without this member, whose own log may not have it yet.
                joining = false;
                obstacle = CATCHING_UP;
            }
        } else if (leader.get().allVoters().noneMatch(run.peer()::equals) && mayFollow(own, leader.get())) {
            standBy();
        }
    }

    /** Whether the leader that was to catch it up, or to give it a vote, has gone before it had done so. */
    private boolean mustCopy(MemberState own, Member.Run run, RejoinSurvey survey) {
        return floorFrom(own, survey).isPresent()
                && survey.seatFor(own).isPresent()
                && !(survey.isVoter(own) && own.log().reaches(run.raft().floor().log()));
    }

    /** Whether the others count it as a voter, and the leader went before it had told this member so. An election may need that vote. */
    private static boolean hasMissedItsVote(MemberState own, Member.Run run, RejoinSurvey survey) {
        return run.raft().isInitializing()
                && survey.isVoter(own)
                && survey.floorOfAMajority().isPresent();
    }

    private boolean join(MemberState leader, Member.Run run, boolean listening) throws IOException {
        return switch (memberRpc.join(leader.peer().address(), new Call.Join(leader.group(), run.peer(), listening))) {
            case RegistryReply.Rejected(String reason) -> throw new IOException(reason);
            case RegistryReply.Unavailable(String reason) -> {
                waitFor("it is rejoining: " + reason);
                yield false;
            }
            default -> true;
        };
    }

    private void found(UUID group, List<Peer> founders, MemberState own, Collection<MemberState> answers)
            throws IOException {
        member.found(group, founders);
        var _ = exchangeClaims(group, own.peer(), othersAmong(answers, own));
        voting();
    }

    private void standBy() throws IOException {
        joining = false;
        obstacle = "it is loading its data";
        member.standBy();
    }

    private void voting() {
        trustedSinceNanos = null;
        joining = false;
        if (!obstacle.isEmpty()) {
            obstacle = "";
            LOG.info("member '{}' votes", settings.name());
        }
    }

    private void waitFor(String reason) {
        obstacle = reason;
        if (System.nanoTime() - complainedNanos >= COMPLAINT_NANOS) {
            complainedNanos = System.nanoTime();
            LOG.warn("member '{}' does not vote yet: {}", settings.name(), reason);
        }
    }
}
