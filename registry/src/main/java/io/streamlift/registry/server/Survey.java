package io.streamlift.registry.server;

import io.streamlift.registry.raft.Floor;
import io.streamlift.registry.wire.LogEnd;
import io.streamlift.registry.wire.Peer;
import io.streamlift.registry.wire.Standing;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What the members' answers show to one whose disk may be old. Whatever it voted for or acknowledged, another voter
 * knows of, so once <em>every</em> voter has answered it has its {@link Floor}. Modelled in spec/model/registry.pml.
 */
final class Survey {
    private final Collection<Standing> answers;
    private final Standing best;

    /** At least one of the answers must have data. */
    Survey(Collection<Standing> answers) {
        this.answers = answers;
        best = answers.stream()
                .filter(Standing::hasData)
                .max(Comparator.comparing(Survey::isEstablished).thenComparing(Standing::log))
                .orElseThrow();
    }

    /** The answer whose log names the voters. */
    Standing best() {
        return best;
    }

    /** The names that have yet to answer. A removal that may still be undone excuses nobody. */
    List<String> missing() {
        return Stream.concat(best.allVoters(), best.settledVoters().stream())
                .map(Peer::name)
                .filter(name -> answers.stream()
                        .noneMatch(answer -> answer.peer().name().equals(name)))
                .distinct()
                .toList();
    }

    /** Empty while a member is missing, or if a majority may have committed entries that no disk holds any more. */
    Optional<Floor> floor() {
        if (!missing().isEmpty() || !holdsForEach(voters -> 2 * holders(voters).count() >= voters.size())) {
            return Optional.empty();
        }
        List<Standing> holders = holders(Stream.concat(best.allVoters(), best.settledVoters().stream())
                        .toList())
                .toList();
        return Optional.of(new Floor(
                holders.stream().mapToLong(Standing::term).max().orElseThrow(),
                holders.stream()
                        .filter(Survey::isEstablished)
                        .map(Standing::log)
                        .max(Comparator.naturalOrder())
                        .orElse(LogEnd.EMPTY)));
    }

    /** For the operator: why a member that has had these answers does not vote yet. */
    String obstacle() {
        if (!missing().isEmpty()) {
            return "its disk may be old, so it waits to compare logs with " + missing()
                    + ". Start them, even on empty directories. If they have been replaced, restart it with the present"
                    + " members in --registry. Only if neither can be done, vouch for this directory";
        }
        return floor().isEmpty() ? "no majority of the members has its data" : "it waits for a leader to be elected";
    }

    boolean isVoter(Standing answer) {
        return answer.hasData() && names(best, answer.peer());
    }

    /**
     * The id under which this member may vote while there is no leader, once it has caught up. That is its own, if it is a
     * voter. Otherwise it is that of its namesake, whose data is gone, but only if no leader can be elected without it, as
     * with two voters.
     */
    Optional<Peer> seatFor(Standing own) {
        if (isVoter(own)) {
            return Optional.of(own.peer());
        }
        if (holdsForEach(voters -> 2 * holders(voters).count() > voters.size())) {
            return Optional.empty();
        }
        return best.allVoters()
                .filter(voter -> voter.name().equals(own.peer().name()))
                .findAny();
    }

    private static boolean names(Standing answer, Peer peer) {
        return answer.allVoters().anyMatch(voter -> voter.id().equals(peer.id()));
    }

    private boolean holdsForEach(Predicate<List<Peer>> test) {
        return !best.voters().isEmpty()
                && test.test(best.voters())
                && (best.formerVoters().isEmpty() || test.test(best.formerVoters()));
    }

    private Stream<Standing> holders(List<Peer> voters) {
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
    private static boolean isEstablished(Standing answer) {
        return (answer.formerVoters().isEmpty() ? answer.voters() : answer.formerVoters())
                .stream().anyMatch(voter -> voter.id().equals(answer.peer().id()));
    }
}
