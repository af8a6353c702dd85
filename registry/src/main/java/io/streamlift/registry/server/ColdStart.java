package io.streamlift.registry.server;

import io.streamlift.registry.wire.Peer;
import io.streamlift.registry.wire.Standing;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Who may vote under their old id when there is no leader to rejoin through, as after a power cut.
 *
 * <p>Any restarted member may have an old disk, so two of them could outvote the one that has the last committed
 * entries. Hence every member must be heard from first, and then only a bare majority starts, the longest log among
 * it. That majority can elect nobody whose log is shorter. The rest rejoin through the leader it elects.
 *
 * @param missing the members that have not answered; nobody is chosen until there are none
 * @param chosen the ids that take part, those already running included; empty if no majority has its data
 */
record ColdStart(List<String> missing, Set<String> chosen) {
    private static final Comparator<Standing> BY_LOG = Comparator.comparingLong(Standing::lastTerm)
            .thenComparingLong(Standing::length)
            .thenComparingInt(standing -> standing.voters().size())
            .thenComparing(standing -> standing.peer().id());

    /** Every member that decides from the same answers, or from later ones, decides the same. */
    static ColdStart decide(Collection<Standing> answers) {
        Standing best = answers.stream().filter(Standing::hasData).max(BY_LOG).orElseThrow();
        List<String> missing = best.allVoters()
                .map(Peer::name)
                .filter(name -> answers.stream()
                        .noneMatch(answer -> answer.peer().name().equals(name)))
                .distinct()
                .toList();
        if (!missing.isEmpty()) {
            return new ColdStart(missing, Set.of());
        }
        Set<String> voters = best.allVoters().map(Peer::id).collect(Collectors.toSet());
        List<Standing> eligible = answers.stream()
                .filter(answer ->
                        answer.hasData() && voters.contains(answer.peer().id()))
                .sorted(Comparator.comparing(Standing::isRunning)
                        .thenComparing(BY_LOG)
                        .reversed())
                .toList();
        Set<String> chosen = new HashSet<>();
        for (Standing answer : eligible) {
            chosen.add(answer.peer().id());
            if (isMajority(chosen, best.voters())
                    && (best.formerVoters().isEmpty() || isMajority(chosen, best.formerVoters()))) {
                return new ColdStart(missing, chosen);
            }
        }
        return new ColdStart(missing, Set.of());
    }

    private static boolean isMajority(Set<String> ids, List<Peer> voters) {
        return 2 * voters.stream().filter(peer -> ids.contains(peer.id())).count() > voters.size();
    }
}
