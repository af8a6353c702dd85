package io.streamlift.server;

import io.streamlift.protocol.access.TokenInfo;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Works out which tokens a node must remember. A full table forgets a revoked token as soon as it needs the room, perhaps before the
 * node has seen the revocation. So the node remembers the valid tokens too, and takes one that vanishes before its expiry for revoked.
 */
final class RememberedTokens {
    /** So many revocations are kept however many tokens are valid. */
    private static final int LEAST_REVOKED = 100;

    private RememberedTokens() {}

    /**
     * The revoked tokens, with the latest revocation last, and then the valid ones. As a rule they are no more than a table holds, so that a new
     * registry has room for all. The earliest revocations give way, since the last export or backup is likeliest to have those.
     *
     * @param before the last result
     */
    static List<TokenInfo> after(List<TokenInfo> before, List<TokenInfo> table, long nowMillis) {
        Map<Long, TokenInfo> present = table.stream().collect(Collectors.toMap(TokenInfo::id, token -> token));
        boolean forgets = table.size() >= TokenInfo.MAX_IN_CLUSTER;
        SequencedMap<Long, TokenInfo> revoked = new LinkedHashMap<>();
        for (TokenInfo known : before) {
            TokenInfo token = present.get(known.id());
            if (token == null ? forgets && !known.hasExpiredAt(nowMillis) : token.revoked()) {
                revoked.put(known.id(), token == null ? known.asRevoked() : token);
            }
        }
        long newestKnown = before.stream().mapToLong(TokenInfo::id).max().orElse(0);
        for (TokenInfo token : table) {
            if (token.revoked() && token.id() > newestKnown) {
                revoked.putLast(token.id(), token);
            } else if (token.revoked() && !revoked.containsKey(token.id())) {
                revoked.putFirst(token.id(), token); // As a rule, it has given way before.
            }
        }
        List<TokenInfo> valid = table.stream()
                .filter(token -> !token.revoked() && !token.hasExpiredAt(nowMillis))
                .toList();
        int room = Math.max(LEAST_REVOKED, TokenInfo.MAX_IN_CLUSTER - valid.size());
        return Stream.concat(revoked.values().stream().skip(Math.max(0, revoked.size() - room)), valid.stream())
                .toList();
    }
}
