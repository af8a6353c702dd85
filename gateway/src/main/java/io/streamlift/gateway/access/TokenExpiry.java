package io.streamlift.gateway.access;

import io.streamlift.protocol.access.TokenInfo;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * Says which tokens have expired, though this node's time of day may be wrong. It measures by the monotonic clock from when it first saw a
 * token, so no step back revives one. A clock that steps ahead ends tokens only while it is ahead, and the registry's does not even then.
 * Any thread may use this.
 */
final class TokenExpiry {
    private static final long UNKNOWN = Long.MIN_VALUE / 2;

    /** When this node first saw a token, and how far the two times of day were ahead of the monotonic clock then. */
    private record Sighting(long timerMillis, long ownOffsetMillis, long registryOffsetMillis) {}

    private final LongSupplier nanoTime;
    private final LongSupplier wallMillis;
    private final Map<Long, Sighting> byToken = new ConcurrentHashMap<>();
    private volatile long registryOffsetMillis = UNKNOWN;

    TokenExpiry(LongSupplier nanoTime, LongSupplier wallMillis) {
        this.nanoTime = nanoTime;
        this.wallMillis = wallMillis;
    }

    /** Takes a time of day that the registry had at some moment before now. */
    synchronized void heardFromRegistry(long timeOfDayMillis) {
        long offsetMillis = timeOfDayMillis - timerMillis();
        if (registryOffsetMillis == UNKNOWN) {
            byToken.replaceAll((_, seen) -> new Sighting(seen.timerMillis, seen.ownOffsetMillis, offsetMillis));
        }
        registryOffsetMillis = offsetMillis;
    }

    boolean lacksRegistryTimeFor(List<TokenInfo> tokens) {
        return registryOffsetMillis == UNKNOWN && tokens.stream().anyMatch(TokenExpiry::expires);
    }

    /** Takes the whole table. */
    synchronized void see(List<TokenInfo> all) {
        long nowMillis = timerMillis();
        Sighting now = new Sighting(nowMillis, wallMillis.getAsLong() - nowMillis, registryOffsetMillis);
        var ids = all.stream().filter(TokenExpiry::expires).map(TokenInfo::id).collect(Collectors.toSet());
        byToken.keySet().retainAll(ids);
        ids.forEach(id -> byToken.putIfAbsent(id, now));
    }

    boolean hasExpired(TokenInfo token) {
        if (token.hasExpiredAt(wallMillis.getAsLong())) {
            return true;
        }
        Sighting seen = expires(token) ? byToken.get(token.id()) : null;
        if (seen == null) {
            return false;
        }
        // The registry may have been ahead at the sighting. That is believed only if this node's time then, unless it
        // was before the token's
        // creation, and the registry's now both say so.
        boolean wasSlow = seen.timerMillis + seen.ownOffsetMillis < token.createdMillis();
        long offsetMillis = wasSlow
                ? seen.registryOffsetMillis
                : Math.min(seen.registryOffsetMillis, Math.max(seen.ownOffsetMillis, registryOffsetMillis));
        long nowMillis = timerMillis();
        return token.hasExpiredAt(nowMillis + offsetMillis)
                || token.hasExpiredAt(token.createdMillis() + nowMillis - seen.timerMillis);
    }

    private static boolean expires(TokenInfo token) {
        return token.expiresMillis() != TokenInfo.NEVER;
    }

    private long timerMillis() {
        return TimeUnit.NANOSECONDS.toMillis(nanoTime.getAsLong());
    }
}
