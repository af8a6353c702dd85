package io.streamlift.backup;

import static io.streamlift.client.BlockingClient.await;

import io.streamlift.backup.format.Generation;
import io.streamlift.backup.format.Manifest;
import io.streamlift.backup.format.SavedSettings;
import io.streamlift.backup.run.Progress;
import io.streamlift.client.Admin;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.protocol.access.TokenInfo;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.FactorDefault;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RetentionDefault;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gives another cluster a backup's settings, defaults and tokens. It changes nothing that has been set there, and brings back no token
 * that the cluster or any later generation knows as revoked. Each change gets a note, and so does each that is left out.
 */
public final class SettingsRestore {
    /** What a new cluster has. Any other value is the operator's choice. */
    private static final int FIRST_FACTOR = 1;

    private static final long FIRST_GRACE_MILLIS = 60_000;

    private final StreamliftClient client;
    private final Admin admin;
    private final Progress progress;

    public SettingsRestore(StreamliftClient client, Progress progress) {
        this.client = client;
        this.progress = progress;
        admin = client.admin();
    }

    /** Takes a generation of each part. With a prefix, only the defaults under it are restored. Returns false if the backup has no settings, or is of this very cluster. */
    public boolean run(List<Generation> generations, String prefix) {
        Manifest chosen = manifestsOf(generations.stream()).findFirst().orElse(null);
        if (chosen == null
                || Objects.requireNonNull(chosen.source())
                        .cluster()
                        .equals(await(client.view()).cluster())) {
            return false;
        }
        restore(chosen.settings(), generations, prefix);
        return true;
    }

    /** The same, for what a mirror has saved of its source. */
    public void run(SavedSettings saved) {
        restore(saved, List.of(), "");
    }

    private void restore(SavedSettings saved, List<Generation> generations, String prefix) {
        attempt("the defaults for retention", () -> restoreDefaults(saved.defaults(), prefix));
        attempt("the default factors", () -> restoreFactors(saved.factors(), prefix));
        if (!prefix.isEmpty()) {
            return;
        }
        List<TokenInfo> tokens = saved.tokens();
        if (saved.defaultFactor() != 0) {
            attempt("the settings", () -> restoreSettings(saved));
            if (tokens == null) {
                progress.note("The backup has no tokens, since it was not made by the cluster's admin.");
            }
        }
        // A salvage has revoked tokens, and no settings.
        if (tokens != null && !tokens.isEmpty()) {
            attempt("the tokens", () -> restoreTokens(withLaterRevocations(tokens, generations), saved.tokensMillis()));
        }
    }

    /** Those with settings: first those with the newest tokens, and of these the newest. */
    private static Stream<Manifest> manifestsOf(Stream<Generation> generations) {
        return generations
                .flatMap(generation -> generation.soundManifest().stream())
                .filter(manifest -> !manifest.settings().equals(SavedSettings.NONE))
                .sorted(Comparator.comparingLong(
                                (Manifest manifest) -> manifest.settings().tokensMillis())
                        .thenComparingLong(Manifest::begunMillis)
                        .reversed());
    }

    /** A revoked token is forgotten once its room is needed, so one that a later generation lacks counts as revoked too. */
    private static List<TokenInfo> withLaterRevocations(List<TokenInfo> tokens, List<Generation> generations) {
        Map<Long, TokenInfo> byId = tokens.stream().collect(Collectors.toMap(TokenInfo::id, token -> token));
        generations.stream()
                .flatMap(chosen -> chosen.directory().generations(chosen.part()).stream()
                        .filter(later -> later.number() > chosen.number()))
                .flatMap(later -> later
                        .soundManifest()
                        .map(manifest -> manifest.settings().tokens())
                        .stream())
                .forEach(later -> {
                    Set<Long> live = later.stream()
                            .filter(token -> !token.revoked())
                            .map(TokenInfo::id)
                            .collect(Collectors.toSet());
                    long newest = later.stream().mapToLong(TokenInfo::id).max().orElse(0);
                    byId.replaceAll((id, token) -> live.contains(id) || id > newest ? token : token.asRevoked());
                });
        return byId.values().stream()
                .sorted(Comparator.comparingLong(TokenInfo::id))
                .toList();
    }

    private void restoreDefaults(List<RetentionDefault> saved, String prefix) {
        Map<String, RetentionDefault> present = new HashMap<>();
        await(admin.retentionDefaults().list()).forEach(each -> present.put(each.prefix(), each.withDelegate(0)));
        saved.stream().filter(each -> each.prefix().startsWith(prefix)).forEach(each -> {
            String what = "the default for retention under '" + each.prefix() + "'";
            RetentionDefault own = present.get(each.prefix());
            if (own == null) {
                change(
                        what,
                        () -> await(
                                admin.retentionDefaults().set(each.prefix(), each.maxAgeMillis(), each.maxCount())));
            } else if (!own.equals(each.withDelegate(0))) {
                leave(what, "the cluster has another");
            }
        });
    }

    private void restoreFactors(List<FactorDefault> saved, String prefix) {
        Map<String, Integer> present = await(admin.factorDefaults()).stream()
                .collect(Collectors.toMap(FactorDefault::prefix, FactorDefault::factor));
        saved.stream().filter(each -> each.prefix().startsWith(prefix)).forEach(each -> {
            String what = "the default factor of " + each.factor() + each.scope();
            Integer own = present.get(each.prefix());
            if (own == null) {
                change(what, () -> await(admin.setFactorDefault(each.prefix(), each.factor())));
            } else if (own != each.factor()) {
                leave(what, "the cluster has another");
            }
        });
    }

    private void restoreSettings(SavedSettings saved) {
        ClusterStatus status = await(admin.status());
        var chosen = await(admin.versions()).cluster() >= ClusterVersion.FIFTH
                ? await(admin.send(new AdminRequest.GetChosenSettings(), RegistryReply.ChosenSettings.class))
                : new RegistryReply.ChosenSettings(false, false);
        restoreSetting(
                "the default factor of " + saved.defaultFactor(),
                saved.defaultFactor(),
                status.defaultFactor(),
                chosen.defaultFactor() || status.defaultFactor() != FIRST_FACTOR,
                new AdminRequest.SetDefaultFactor(saved.defaultFactor()));
        restoreSetting(
                "the grace period of " + saved.graceMillis() / 1e3 + " s",
                saved.graceMillis(),
                status.graceMillis(),
                chosen.gracePeriod() || status.graceMillis() != FIRST_GRACE_MILLIS,
                new AdminRequest.SetGracePeriod(saved.graceMillis()));
    }

    private void restoreSetting(String what, long saved, long present, boolean isChosen, AdminRequest setting) {
        if (present != saved && isChosen) {
            leave(what, "the cluster has been given another");
        } else if (present != saved) {
            change(what, () -> await(admin.send(setting, RegistryReply.Done.class)));
        }
    }

    /** The revoked are restored too, so that their ids are not used again, and no older backup can bring them back. */
    private void restoreTokens(List<TokenInfo> saved, long savedMillis) {
        if (await(admin.versions()).cluster() < ClusterVersion.FOURTH) {
            leave("the tokens", "run this again after 'cluster finalize'");
            return;
        }
        Map<String, TokenInfo> present =
                await(admin.tokens()).stream().collect(Collectors.toMap(TokenInfo::digest, token -> token));
        Set<Long> takenIds = present.values().stream().map(TokenInfo::id).collect(Collectors.toSet());
        long nowMillis = System.currentTimeMillis();
        // The valid ones go first, since a salvage's revocations may have left room for no others.
        Comparator<TokenInfo> validFirst =
                Comparator.comparing(token -> token.revoked() || token.hasExpiredAt(nowMillis));
        for (TokenInfo token : saved.stream().sorted(validFirst).toList()) {
            String what =
                    (token.revoked() ? "the revocation of token " : "token ") + token.id() + " (" + token.name() + ")";
            TokenInfo own = present.get(token.digest());
            if (own == null && takenIds.contains(token.id())) {
                // One that was revoked cannot come back under a taken id either.
                if (!token.revoked()) {
                    leave(what, "another token has that id, so make a new one for its holder");
                }
            } else if (own == null) {
                change(what, () -> await(admin.send(new AdminRequest.RestoreToken(token), RegistryReply.Tokens.class)));
            } else if (token.revoked() && !own.revoked()) {
                change(what, () -> await(admin.revokeToken(own.id())));
            } else if (own.revoked() && !token.revoked()) {
                leave(what, "the cluster has it as revoked");
            }
        }
        if (saved.stream().anyMatch(token -> !token.revoked() && !present.containsKey(token.digest()))) {
            progress.note("These tokens were saved at " + Instant.ofEpochMilli(savedMillis)
                    + ". One that has been revoked since may work again, so check `streamlift token list`.");
        }
    }

    private void change(String what, Runnable call) {
        attempt(what, () -> {
            call.run();
            progress.note("Restored " + what + ".");
        });
    }

    /** Only a failure that another run could mend counts as one. */
    private void attempt(String what, Runnable calls) {
        try {
            calls.run();
        } catch (StreamliftException e) {
            if (e.code() == ErrorCode.INVALID || e.code() == ErrorCode.DENIED) {
                leave(what, String.valueOf(e.getMessage()));
            } else {
                progress.failed(what + " may not have been restored: " + e.getMessage());
            }
        }
    }

    private void leave(String what, String reason) {
        progress.note("Did NOT restore " + what + ": " + reason + ".");
    }
}
