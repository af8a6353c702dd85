package io.streamlift.registry.server;

import static java.util.Objects.requireNonNull;

import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.registry.wire.Call;
import io.streamlift.registry.wire.Peer;
import io.streamlift.registry.wire.Standing;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when this member may take part in Raft (P5). Raft trusts a member's disk, and nothing on a disk shows that it
 * is an old copy, so no restart simply carries on.
 *
 * <pre>
 * blank, told to create, and so are all the others   found the registry
 * a leader exists                                    have it end the old membership; catch up and join under a new id
 * no leader                                          wait for every member, then see ColdStart
 * a majority runs, and commits nothing               start Ratis again with longer timeouts; see Patience
 * left out or behind, or closed by Ratis             begin again
 * </pre>
 */
final class Admission implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(Admission.class);
    private static final long RETRY_MILLIS = 100;
    private static final long WATCH_MILLIS = 500;
    private static final long COMPLAINT_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Members that are too slow to elect a leader are too slow for the usual probe as well. */
    private static final long SLOW_PROBE_MILLIS = 8_000;

    private static final long SILENCE_MILLIS = 8_000;

    private final RegistrySettings settings;
    private final MemberDirectory directory;
    private final Member member;
    private final Neighbours neighbours;
    private final BiConsumer<String, Throwable> onFailure;
    private final Patience patience = new Patience();
    private final CountDownLatch stopped = new CountDownLatch(1);
    private volatile String obstacle = "it is starting";
    private long complainedNanos = System.nanoTime();
    private long lastApplied = -1;
    private long servedMillis = nowMillis();

    /** Whether the leader has yet to confirm this member's new id as a voter. */
    private boolean joining;

    Admission(
            RegistrySettings settings,
            MemberDirectory directory,
            Member member,
            Neighbours neighbours,
            BiConsumer<String, Throwable> onFailure) {
        this.settings = settings;
        this.directory = directory;
        this.member = member;
        this.neighbours = neighbours;
        this.onFailure = onFailure;
    }

    /** Why the member does not vote, or empty if it does. */
    String obstacle() {
        return obstacle;
    }

    void stop() {
        stopped.countDown();
    }

    @Override
    public void run() {
        try {
            if (directory.membership() != null && settings.vouched()) {
                LOG.warn("voting on the operator's word that {} is not an old copy", directory.path());
                member.resume();
                voting();
            }
            do {
                step();
            } while (!stopped.await(obstacle.isEmpty() ? WATCH_MILLIS : RETRY_MILLIS, TimeUnit.MILLISECONDS));
        } catch (IOException | RuntimeException | InterruptedException e) {
            onFailure.accept("member '" + settings.name() + "' cannot take part in the registry", e);
        }
    }

    private void step() throws IOException {
        Standing own = member.standing();
        Member.Run run = member.run();
        if (own == null) {
            standBy();
        } else if (run == null) {
            stepWithoutData(own);
        } else if (!run.admitted()) {
            stepWaiting(own, run);
        } else if (isLeftBehind(own, run)) {
            LOG.warn("member '{}' gets nothing from a leader that is running, and joins again", settings.name());
            standBy();
        } else if (!joining && adjustTimeouts(own, run)) {
            LOG.warn(
                    "member '{}' sets its election timeouts to {} times the usual",
                    settings.name(),
                    patience.slowness());
            member.resumeWithSlowness(patience.slowness());
        } else if (joining || !run.raft().knowsLeader()) {
            stepRunning(own, run);
        }
    }

    /** A leader commits ticks all the time. Ratis has been seen to stop sending them to a voter that had just joined. */
    private boolean isLeftBehind(Standing own, Member.Run run) {
        long applied = run.raft().appliedIndex();
        if (joining || applied != lastApplied || run.raft().isLeader()) {
            lastApplied = applied;
            servedMillis = nowMillis();
        } else if (nowMillis() - servedMillis > SILENCE_MILLIS) {
            if (leaderAmong(ofSameRegistry(own, neighbours.probe(own))).isEmpty()) {
                // The silence is everyone's. A leader that is elected later gets time of its own.
                servedMillis = nowMillis() - SILENCE_MILLIS;
                return false;
            }
            return nowMillis() - servedMillis > 2 * SILENCE_MILLIS;
        }
        return false;
    }

    private boolean adjustTimeouts(Standing own, Member.Run run) {
        if (patience.observe(run.raft().appliedIndex(), nowMillis())) {
            long running = ofSameRegistry(own, neighbours.probe(own, SLOW_PROBE_MILLIS)).stream()
                    .filter(Standing::isRunning)
                    .count();
            if (2 * running > own.voters().size()) {
                patience.sawMajority(nowMillis());
            }
        }
        return patience.adjust(run.raft().isLeader(), nowMillis());
    }

    private static long nowMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    private void stepWithoutData(Standing own) throws IOException {
        Collection<Standing> answers = neighbours.probe(own);
        Optional<Standing> foundedWithUs = answers.stream()
                .filter(other -> other.voters().contains(own.peer()))
                .findAny();
        Optional<Standing> leader = leaderAmong(answers);
        if (foundedWithUs.isPresent()) {
            found(foundedWithUs.get().group(), foundedWithUs.get().voters());
        } else if (leader.isPresent()) {
            member.enter(leader.get().group());
        } else if (answers.size() == settings.members().size()
                && answers.stream().allMatch(other -> other.phase() == Standing.Phase.FOUNDING)) {
            List<Peer> founders = answers.stream().map(Standing::peer).toList();
            String ids = founders.stream().map(Peer::id).sorted().collect(Collectors.joining(","));
            found(UUID.nameUUIDFromBytes(ids.getBytes(StandardCharsets.UTF_8)), founders);
        } else {
            waitFor(
                    settings.create()
                            ? "it creates a registry only once all of " + settings.members()
                                    + " are started to do so, under different names"
                            : "its data directory is empty, and it has found no leader to join; only an explicit first start creates a registry");
        }
    }

    private void stepWaiting(Standing own, Member.Run run) throws IOException {
        Collection<Standing> everyone = neighbours.probe(own);
        List<Standing> answers = ofSameRegistry(own, everyone);
        Optional<Standing> leader = leaderAmong(answers);
        if (leader.isPresent()) {
            // Ratis answers calls meant for any id, so it must stay out of reach until the old one counts no more.
            if (join(leader.get(), run, false)) {
                member.admit();
                joining = true;
                stepRunning(requireNonNull(member.standing()), run);
            }
            return;
        }
        if (answers.size() == 1 && leaderAmong(everyone).isPresent()) {
            throw new IOException("the data directory " + directory.path()
                    + " belongs to another registry than the one at " + settings.members());
        }
        ColdStart start = ColdStart.decide(answers);
        if (start.chosen().contains(own.peer().id())) {
            member.resume();
            voting();
        } else if (!start.missing().isEmpty()) {
            waitFor("there is no leader, and its disk may be old, so it waits to compare logs with " + start.missing()
                    + ". Start them, even on empty directories; if that cannot be done, vouch for this directory");
        } else {
            waitFor(
                    start.chosen().isEmpty()
                            ? "no majority of the members has its data"
                            : "it waits for the others to elect a leader");
        }
    }

    private void stepRunning(Standing own, Member.Run run) throws IOException {
        Optional<Standing> leader = leaderAmong(ofSameRegistry(own, neighbours.probe(own)));
        if (leader.isEmpty()) {
            return;
        }
        if (joining && join(leader.get(), run, true)) {
            voting();
        } else if (!joining
                && leader.get()
                        .allVoters()
                        .noneMatch(peer -> peer.id().equals(run.peer().id()))) {
            standBy();
        }
    }

    private boolean join(Standing leader, Member.Run run, boolean listening) throws IOException {
        return switch (neighbours.join(leader.peer().address(), new Call.Join(leader.group(), run.peer(), listening))) {
            case RegistryReply.Rejected(String reason) -> throw new IOException(reason);
            case RegistryReply.Unavailable(String reason) -> {
                waitFor("it is rejoining: " + reason);
                yield false;
            }
            default -> true;
        };
    }

    private void found(UUID group, List<Peer> founders) throws IOException {
        member.found(group, founders);
        voting();
    }

    private void standBy() throws IOException {
        obstacle = "it is loading its data";
        member.standBy();
    }

    private void voting() {
        joining = false;
        servedMillis = nowMillis();
        obstacle = "";
        LOG.info("member '{}' votes", settings.name());
    }

    private void waitFor(String reason) {
        obstacle = reason;
        if (System.nanoTime() - complainedNanos >= COMPLAINT_NANOS) {
            complainedNanos = System.nanoTime();
            LOG.warn("member '{}' does not vote yet: {}", settings.name(), reason);
        }
    }

    private static List<Standing> ofSameRegistry(Standing own, Collection<Standing> answers) {
        return answers.stream()
                .filter(other -> !other.hasData() || other.group().equals(own.group()))
                .toList();
    }

    private static Optional<Standing> leaderAmong(Collection<Standing> answers) {
        return answers.stream()
                .filter(other -> other.phase() == Standing.Phase.LEADING)
                .max(Comparator.comparingLong(Standing::lastTerm));
    }
}
