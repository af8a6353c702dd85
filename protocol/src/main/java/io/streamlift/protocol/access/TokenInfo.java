package io.streamlift.protocol.access;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What the cluster knows of a token, which is not enough to use it.
 *
 * @param id the version of the table of tokens that first held it, in the cluster that made it; never reused
 * @param name for people; several tokens may share one
 * @param digest see {@link Secret#digest}
 * @param expiresMillis the time of day from which nodes refuse it, or {@link #NEVER}
 */
public record TokenInfo(
        long id,
        String name,
        List<Grant> grants,
        String digest,
        long createdMillis,
        boolean revoked,
        TokenLimits limits,
        long expiresMillis) {
    public static final long NEVER = 0;

    /** Every node fetches the whole table after each change, and this keeps it within one frame. */
    public static final int MAX_IN_CLUSTER = 1_000;

    private static final int REVOKED = 1;

    /** In the byte that says whether it is revoked. No token has limits before cluster version 4. */
    private static final int HAS_LIMITS = 2;

    /** Likewise. */
    private static final int EXPIRES = 4;

    public TokenInfo(long id, String name, List<Grant> grants, String digest, long createdMillis, boolean revoked) {
        this(id, name, grants, digest, createdMillis, revoked, TokenLimits.NONE, NEVER);
    }

    public static TokenInfo read(WireReader in) {
        long id = in.varlong();
        String name = in.string();
        List<Grant> grants = in.list(Grant::read);
        String digest = in.string();
        long createdMillis = in.fixed64();
        int flags = in.u8();
        TokenLimits limits = (flags & HAS_LIMITS) == 0 ? TokenLimits.NONE : TokenLimits.read(in);
        long expiresMillis = (flags & EXPIRES) == 0 ? NEVER : in.fixed64();
        return new TokenInfo(id, name, grants, digest, createdMillis, (flags & REVOKED) != 0, limits, expiresMillis);
    }

    public void write(WireWriter out) {
        boolean hasLimits = !limits.equals(TokenLimits.NONE);
        out.varint(id);
        out.string(name);
        out.list(grants, Grant::write);
        out.string(digest);
        out.fixed64(createdMillis);
        out.u8((revoked ? REVOKED : 0) | (hasLimits ? HAS_LIMITS : 0) | (expiresMillis != NEVER ? EXPIRES : 0));
        if (hasLimits) {
            limits.write(out);
        }
        if (expiresMillis != NEVER) {
            out.fixed64(expiresMillis);
        }
    }

    /** Saved tokens together with later revocations, by id. A revocation of another token with a saved one's id is another cluster's. */
    public static List<TokenInfo> withRevocations(List<TokenInfo> saved, List<TokenInfo> revoked) {
        Map<Long, TokenInfo> byId = new TreeMap<>();
        saved.forEach(token -> byId.put(token.id, token));
        revoked.forEach(
                token -> byId.merge(token.id, token, (own, later) -> own.digest.equals(later.digest) ? later : own));
        return List.copyOf(byId.values());
    }

    /** A revoked token has no limits. */
    public TokenInfo asRevoked() {
        return new TokenInfo(id, name, grants, digest, createdMillis, true, TokenLimits.NONE, expiresMillis);
    }

    public TokenInfo with(TokenLimits other) {
        return new TokenInfo(id, name, grants, digest, createdMillis, revoked, other, expiresMillis);
    }

    public TokenInfo expiringAt(long wallMillis) {
        return new TokenInfo(id, name, grants, digest, createdMillis, revoked, limits, wallMillis);
    }

    public boolean hasExpiredAt(long wallMillis) {
        return expiresMillis != NEVER && wallMillis >= expiresMillis;
    }
}
