package io.streamlift.registry.server;

import io.streamlift.registry.raft.VoteWatermark;
import io.streamlift.registry.wire.LogEnd;
import io.streamlift.registry.wire.MemberState;
import io.streamlift.registry.wire.Peer;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What the members' answers show to one whose disk may be old. Whatever it voted for or acknowledged, another voter
 * knows of, so once <em>every</em> voter has answered it has its {@link VoteWatermark}. Modelled in testing/spec/model/registry.pml.
 */
final class RejoinSurvey {
    private final Collection<MemberState> answers;
    private final MemberState best;

    /** At least one of the answers must have data. */
    RejoinSurvey(Collection<MemberState> answers) {
        this.answers = answers;
        best = answers.stream()
                .filter(MemberState::hasData)
                .max(Comparator.comparing(RejoinSurvey::isEstablished).thenComparing(MemberState::log))
                .orElseThrow();
    }

    /** The answer whose log names the voters. */
    MemberState best() {
        return best;
    }

    /** The names that have yet to answer. A removal that may still be undone excuses nobody. */
    List<String> missing() {
        List<Peer> voters =
                Stream.concat(best.allVoters(), best.settledVoters().stream()).toList();
        List<String> heard = voters.stream()
                .filter(voter -> answers.stream().anyMatch(answer -> speaksFor(answer, voter)))
                .map(Peer::name)
                .toList();
        return voters.stream()
                .map(Peer::name)
                .filter(name -> !heard.contains(name))
                .distinct()
                .toList();
    }

    /** A replacement shows that a voter's disk is gone. A predecessor that has come back elsewhere shows nothing of the kind. */
    private static boolean speaksFor(MemberState answer, Peer voter) {
        return answer.peer().name().equals(voter.name())
                && (answer.peer().id().equals(voter.id())
                        || answer.peer().address().equals(voter.address())
                        || answer.log().length() == 0);
    }

    /** Empty while a member is missing, or if a majority may have committed entries that no disk holds any more. */
    Optional<VoteWatermark> floor() {
        if (!missing().isEmpty()
                || !holdsForEach(voters -> 2
                                * holders(voters)
                                        .map(holder -> holder.peer().id())
                                        .distinct()
                                        .count()
                        >= voters.size())) {
            return Optional.empty();
        }
        return Optional.of(floorOfAnswers());
    }

    /** The floor if no directory is an old copy, as the operator may vouch. Empty while those that answer can elect nobody. */
    Optional<VoteWatermark> floorOfAMajority() {
        return canElect() ? Optional.of(floorOfAnswers()) : Optional.empty();
    }

    private VoteWatermark floorOfAnswers() {
        List<MemberState> holders = holders(Stream.concat(best.allVoters(), best.settledVoters().stream())
                        .toList())
                .toList();
        return new VoteWatermark(
                holders.stream().mapToLong(MemberState::term).max().orElseThrow(),
                holders.stream()
                        .filter(RejoinSurvey::isEstablished)
                        .map(MemberState::log)
                        .max(Comparator.naturalOrder())
                        .orElse(LogEnd.EMPTY));
    }

    /** For the operator: why a member that has had these answers does not vote yet. */
    String obstacle() {
        if (!missing().isEmpty()) {
            return "its disk may be old, so it waits to compare logs with " + missing()
                    + ". Start them, even on empty directories. If they have been replaced, restart it with the present"
                    + " members in --registry. If they will not be back soon, and no data directory has been restored from a backup or a"
                    + " snapshot, run `streamlift cluster vouch`";
        }
        return lackOfMajority().orElse("it waits for a leader to be elected");
    }

    /** An id votes at one address only. A copy of its directory may run elsewhere, and nothing shows which is the original. */
    boolean isVoter(MemberState answer) {
        return answer.hasData() && best.allVoters().anyMatch(answer.peer()::equals);
    }

    /**
     * The id under which this member may vote while there is no leader, once it has caught up. That is its own, if it is a
     * voter. Otherwise it is that of its namesake at the same address, whose data is gone, but only if no leader can be
     * elected without it, as with two voters.
     */
    Optional<Peer> seatFor(MemberState own) {
        if (isVoter(own)) {
            return Optional.of(own.peer());
        }
        if (canElect()) {
            return Optional.empty();
        }
        return best.allVoters()
                .filter(voter -> voter.name().equals(own.peer().name())
                        && voter.address().equals(own.peer().address()))
                .findAny();
    }

    /**
     * The voters that this member should write to its own log, because a voter has moved and no leader can be elected to record
     * that. Only a member that is in every majority may: one of two voters, or the only one. Nothing can have been committed
     * without it, and no term won. The other voter gets a new id, so that the old one is dead wherever it may run.
     */
    Optional<List<Peer>> votersAfterMove(MemberState own) {
        if (floor().filter(floor -> own.log().reaches(floor.log())).isEmpty() || !isInEveryMajority(own)) {
            return Optional.empty();
        }
        if (own.voters().size() == 1) {
            boolean cloned = holders(own.voters()).count() > 1;
            return isVoter(own) || cloned ? Optional.empty() : Optional.of(List.of(own.peer()));
        }
        Peer other = own.voters().stream()
                .filter(voter -> !voter.id().equals(own.peer().id()))
                .findAny()
                .orElseThrow();
        List<String> addresses = answers.stream()
                .filter(answer -> speaksFor(answer, other))
                .map(answer -> answer.peer().address())
                .toList();
        return !isVoter(own) || addresses.isEmpty() || addresses.contains(other.address())
                ? Optional.empty()
                : Optional.of(List.of(own.peer(), Peer.fresh(other.name(), addresses.getFirst())));
    }

    /**
     * Whether a member that the operator vouches for should make itself the only voter, since those that are left can elect nobody.
     * It must have the best log, and must have heard from the members that it was told to expect: from all, unless it is in every
     * majority and so has all that was committed. Then a majority will do, which keeps two from going on apart.
     */
    boolean mayGoOnAlone(MemberState own, int expected) {
        long heard =
                answers.stream().map(answer -> answer.peer().name()).distinct().count();
        return !canElect()
                && best.isSameProcessAs(own)
                && (isInEveryMajority(own) ? 2 * heard > expected : heard >= expected);
    }

    /** For the operator: whom the members lack for an election, or empty if nobody. */
    Optional<String> lackOfMajority() {
        List<String> absent = best.allVoters()
                .filter(voter -> holders(List.of(voter))
                        .noneMatch(holder -> holder.peer().equals(voter)))
                .map(voter -> voter.name() + " at " + voter.address())
                .distinct()
                .toList();
        return canElect()
                ? Optional.empty()
                : Optional.of("no leader can be elected while " + absent
                        + " do not run with their data. Start them. If they are gone for good, restart the others with"
                        + " --trust-this-directory, and list only the members that run in --registry; '"
                        + best.peer().name() + "' has the best log");
    }

    /** The latest term that any of the answers has seen. */
    long term() {
        return answers.stream().mapToLong(MemberState::term).max().orElseThrow();
    }

    private static boolean isInEveryMajority(MemberState own) {
        Predicate<List<Peer>> needsIt = voters -> voters.size() <= 2
                && voters.stream()
                        .anyMatch(voter -> voter.id().equals(own.peer().id()));
        return own.formerVoters().isEmpty()
                && needsIt.test(own.voters())
                && (own.settledVoters().isEmpty() || needsIt.test(own.settledVoters()));
    }

    /** Whether a majority answers with its data, each at its own address. */
    private boolean canElect() {
        return holdsForEach(voters -> 2
                        * holders(voters)
                                .map(MemberState::peer)
                                .filter(voters::contains)
                                .distinct()
                                .count()
                > voters.size());
    }

    private boolean holdsForEach(Predicate<List<Peer>> test) {
        return !best.voters().isEmpty()
                && test.test(best.voters())
                && (best.formerVoters().isEmpty() || test.test(best.formerVoters()));
    }

    private Stream<MemberState> holders(List<Peer> voters) {
        return answers.stream()
                .filter(answer -> answer.hasData()
                        && voters.stream()
                                .anyMatch(
                                        voter -> voter.id().equals(answer.peer().id())));
    }

    /**
     * A member that is only being added may hold entries that the leader itself lost in a power cut. They cannot have
     * been committed, and the others would not elect it, so its log must not set the bar.
     */
    private static boolean isEstablished(MemberState answer) {
        return (answer.formerVoters().isEmpty() ? answer.voters() : answer.formerVoters())
                .stream().anyMatch(voter -> voter.id().equals(answer.peer().id()));
    }
}
