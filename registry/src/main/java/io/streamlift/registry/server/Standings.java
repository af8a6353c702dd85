package io.streamlift.registry.server;

import io.streamlift.registry.wire.Standing;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Sifts the answers to a probe. Addresses get reused, so some may come from another registry. */
final class Standings {
    private Standings() {}

    /** A blank member has only its settings to tell it which registry is meant. */
    static List<Standing> ofOneRegistry(Collection<Standing> answers) {
        return ofSameRegistry(new Survey(answers).best(), answers);
    }

    static List<Standing> ofSameRegistry(Standing own, Collection<Standing> answers) {
        return answers.stream()
                .filter(other -> !other.hasData() || other.group().equals(own.group()))
                .toList();
    }

    static Optional<Standing> leaderAmong(Collection<Standing> answers) {
        return answers.stream()
                .filter(other -> other.phase() == Standing.Phase.LEADING)
                .max(Comparator.comparingLong(Standing::term));
    }

    /** Whether this member's own address leads to another process of its name, as when a host name has moved to a new machine. */
    static boolean isDisplaced(Standing own, Collection<Standing> answers) {
        return answers.stream()
                .anyMatch(other -> !other.isSameProcessAs(own)
                        && other.peer().name().equals(own.peer().name())
                        && other.peer().address().equals(own.peer().address()));
    }
}
