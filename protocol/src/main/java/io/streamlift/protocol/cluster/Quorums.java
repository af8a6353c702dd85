package io.streamlift.protocol.cluster;

import java.util.function.IntFunction;
import java.util.function.IntPredicate;

/** Predicts whether a quorum can elect a leader and commit, for the statuses that operators are shown. */
public final class Quorums {
    private Quorums() {}

    /**
     * Whether some member that is up can reach a majority of members whose votes count.
     *
     * @param unreachable gives the peers that a member has lost touch with; a link works only if neither end has
     * @param needs gives the peers without which an unproven member's vote does not count
     */
    public static boolean canServe(
            NodeList quorum, IntPredicate up, IntFunction<NodeList> unreachable, IntFunction<NodeList> needs) {
        NodeList candidates = quorum.filter(up);
        return candidates.stream().anyMatch(leader -> {
            NodeList voters =
                    candidates.filter(member -> !unreachable.apply(leader).contains(member)
                            && !unreachable.apply(member).contains(leader));
            return quorum.majority(counting(voters, quorum, needs)::contains);
        });
    }

    /** The voters that have among them all whom they need, and whom those need in turn. */
    private static NodeList counting(NodeList voters, NodeList quorum, IntFunction<NodeList> needs) {
        NodeList rest = voters.filter(
                member -> needs.apply(member).filter(quorum::contains).all(voters::contains));
        return rest.size() == voters.size() ? rest : counting(rest, quorum, needs);
    }

    /** Whether so many members are retired that the rest are no majority. */
    public static boolean isLost(NodeList quorum, IntPredicate retired) {
        return quorum.count(retired) > 0 && !quorum.majority(member -> !retired.test(member));
    }

    /**
     * Whether no majority of votes that count can ever form again. A member's vote is gone once it is retired, or once a
     * member is retired that had yet to vouch for it: only that one's disk may show what a crash made it forget.
     *
     * @param unvouched gives the peers that still needed a retired node's word
     */
    public static boolean needsRecovery(NodeList quorum, IntPredicate retired, IntFunction<NodeList> unvouched) {
        return quorum.count(retired) > 0
                && !quorum.majority(member -> !retired.test(member)
                        && quorum.count(peer -> unvouched.apply(peer).contains(member)) == 0);
    }
}
