package io.streamlift.backup;

import static io.streamlift.client.BlockingClient.await;

import io.streamlift.backup.format.SavedSettings;
import io.streamlift.backup.run.Progress;
import io.streamlift.client.Admin;
import io.streamlift.client.StreamliftException;
import io.streamlift.protocol.access.TokenInfo;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.FactorDefault;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RetentionDefault;
import io.streamlift.protocol.stream.StreamName;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Reads what a backup saves besides streams. One of a prefix has only the defaults under it, since the rest is the whole cluster's. What a
 * run cannot read is carried forward from the generation before.
 */
public final class SettingsBackup {
    private SettingsBackup() {}

    public static SavedSettings read(Admin admin, String prefix, SavedSettings earlier, Progress progress) {
        try {
            List<RetentionDefault> defaults = defaultsOf(
                    admin,
                    prefix,
                    await(admin.retentionDefaults().list()),
                    earlier.defaults(),
                    RetentionDefault::prefix);
            List<FactorDefault> factors =
                    defaultsOf(admin, prefix, await(admin.factorDefaults()), earlier.factors(), FactorDefault::prefix);
            if (!prefix.isEmpty()) {
                return new SavedSettings(0, 0, defaults, factors, null, 0);
            }
            ClusterStatus status = await(admin.status());
            long nowMillis = System.currentTimeMillis();
            Optional<List<TokenInfo>> tokens = unlessDenied(admin.tokens());
            if (tokens.isEmpty()) {
                progress.note(
                        "Tokens are not saved, nor defaults that this token cannot change. That needs the cluster's admin."
                                + (earlier.tokens() == null
                                        ? ""
                                        : " The backup keeps the tokens of "
                                                + Instant.ofEpochMilli(earlier.tokensMillis())
                                                + ", and the defaults that it had."));
            }
            return new SavedSettings(
                    status.defaultFactor(),
                    status.graceMillis(),
                    defaults,
                    factors,
                    tokens.orElse(earlier.tokens()),
                    tokens.isPresent() ? nowMillis : earlier.tokensMillis());
        } catch (StreamliftException e) {
            progress.failed("tokens, settings and defaults stay as the last run saved them: " + e.getMessage());
            return earlier;
        }
    }

    /** A listing leaves out the defaults of prefixes on which the caller may not operate. A query that needs the same right tells those from the removed. */
    private static <D> List<D> defaultsOf(
            Admin admin, String prefix, List<D> listed, List<D> earlier, Function<D, String> prefixOf) {
        Map<String, D> byPrefix = new TreeMap<>();
        listed.stream()
                .filter(each -> prefixOf.apply(each).startsWith(prefix))
                .forEach(each -> byPrefix.put(prefixOf.apply(each), each));
        for (D saved : earlier) {
            String its = prefixOf.apply(saved);
            var query = new AdminRequest.Explain(List.of(StreamName.of(its)));
            if (!byPrefix.containsKey(its)
                    && unlessDenied(admin.send(query, RegistryReply.Explanations.class))
                            .isEmpty()) {
                byPrefix.put(its, saved);
            }
        }
        return List.copyOf(byPrefix.values());
    }

    private static <T> Optional<T> unlessDenied(CompletableFuture<T> answer) {
        try {
            return Optional.of(await(answer));
        } catch (StreamliftException e) {
            if (e.code() != ErrorCode.DENIED) {
                throw e;
            }
            return Optional.empty();
        }
    }
}
