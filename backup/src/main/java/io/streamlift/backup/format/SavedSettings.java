package io.streamlift.backup.format;

import io.streamlift.protocol.access.TokenInfo;
import io.streamlift.protocol.registry.FactorDefault;
import io.streamlift.protocol.registry.RetentionDefault;
import io.streamlift.protocol.registry.StoredPrefixes;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a generation has besides its streams.
 *
 * @param defaultFactor 0 if the cluster's settings were not saved, and then the grace period means nothing
 * @param tokens with their secrets' hashes, and with those that were revoked. Null if no run has saved them
 * @param tokensMillis the time of day at which those were read, perhaps by an earlier run, or 0
 */
public record SavedSettings(
        int defaultFactor,
        long graceMillis,
        List<RetentionDefault> defaults,
        List<FactorDefault> factors,
        @Nullable List<TokenInfo> tokens,
        long tokensMillis) {
    public static final SavedSettings NONE = new SavedSettings(0, 0, List.of(), List.of(), null, 0);

    /** A wave of release 0.4.0 could leave a default under a prefix that no name has. It applies to no stream, and no cluster takes it now. */
    public SavedSettings {
        factors = factors.stream()
                .filter(each -> StoredPrefixes.problemWith(each.prefix()) == null)
                .toList();
    }

    /** The same, with tokens that have been revoked since these were saved. */
    public SavedSettings withRevocations(List<TokenInfo> revoked) {
        return revoked.isEmpty()
                ? this
                : new SavedSettings(
                        defaultFactor,
                        graceMillis,
                        defaults,
                        factors,
                        TokenInfo.withRevocations(tokens == null ? List.of() : tokens, revoked),
                        tokensMillis);
    }

    public static SavedSettings read(WireReader in) {
        return new SavedSettings(
                in.varint(),
                in.varlong(),
                in.list(RetentionDefault::read),
                in.list(FactorDefault::read),
                in.bool() ? in.list(TokenInfo::read) : null,
                in.varlong());
    }

    public void write(WireWriter out) {
        out.varint(defaultFactor);
        out.varint(graceMillis);
        out.list(defaults, RetentionDefault::write);
        out.list(factors, FactorDefault::write);
        out.bool(tokens != null);
        if (tokens != null) {
            out.list(tokens, TokenInfo::write);
        }
        out.varint(tokensMillis);
    }
}
