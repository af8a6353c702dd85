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

    /**
     * Why this member must not take part, or empty. Its first command as leader would raise the version of a cluster that is too old for
     * its build, and a member of an earlier release would go on under the old rules.
     */
    static Optional<String> obstacleFromEarlierReleases(Collection<MemberState> answers) {
        int version = clusterVersionOf(answers);
        List<String> earlier = answers.stream()
                .filter(other -> other.serves().newest() < ClusterVersion.CURRENT)
                .map(other -> other.peer().name())
                .sorted()
                .toList();
        return version == 0 || version >= ClusterVersion.SERVED.oldest() || earlier.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        "the cluster is at version " + version
                                + ", from which this build makes no rolling upgrade, and " + earlier
                                + " still run an earlier release. Start this member on that release again, or restart the whole cluster on this one");
    }

    private static int clusterVersionOf(Collection<MemberState> answers) {
        return answers.stream().mapToInt(MemberState::clusterVersion).max().orElse(0);
    }

    /** Stops this member before it takes part, if the cluster has left the versions of its build. Any member's word will do, since none falls. */
    static void requireServedVersion(Collection<MemberState> answers) throws IOException {
        int version = clusterVersionOf(answers);
        if (version > ClusterVersion.SERVED.newest()) {
            throw new IOException(ClusterVersion.SERVED.refusalOf(version));
        }
    }
}
