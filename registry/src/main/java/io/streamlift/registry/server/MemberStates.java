package io.streamlift.registry.server;

import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.registry.wire.MemberState;
import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Sifts the answers to a probe. Addresses get reused, so some may come from another registry. */
final class MemberStates {
    private MemberStates() {}

    /** A blank member has only its settings to tell it which registry is meant. */
    static List<MemberState> ofOneRegistry(Collection<MemberState> answers) {
        return ofSameRegistry(new RejoinSurvey(answers).best(), answers);
    }

    static List<MemberState> ofSameRegistry(MemberState own, Collection<MemberState> answers) {
        return answers.stream()
                .filter(other -> !other.hasData() || other.group().equals(own.group()))
                .toList();
    }

    static Optional<MemberState> leaderAmong(Collection<MemberState> answers) {
        return answers.stream()
                .filter(other -> other.phase() == MemberState.Phase.LEADING)
                .max(Comparator.comparingLong(MemberState::term));
    }

    /** Whether this member's own address leads to another process of its name, as when a host name has moved to a new machine. */
    static boolean isDisplaced(MemberState own, Collection<MemberState> answers) {
        return answers.stream()
                .anyMatch(other -> !other.isSameProcessAs(own)
                        && other.peer().name().equals(own.peer().name())
                        && other.peer().address().equals(own.peer().address()));
    }

    /** Stops this member before it takes part, if the cluster has left the versions of its build. Any member's word will do, since none falls. */
    static void requireServedVersion(Collection<MemberState> answers) throws IOException {
        int version =
                answers.stream().mapToInt(MemberState::clusterVersion).max().orElse(0);
        if (version > ClusterVersion.SERVED.newest()) {
            throw new IOException(ClusterVersion.SERVED.refusalOf(version));
        }
    }
}
