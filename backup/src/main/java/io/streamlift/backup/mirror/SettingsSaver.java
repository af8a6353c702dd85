package io.streamlift.backup.mirror;

import io.streamlift.backup.SettingsBackup;
import io.streamlift.backup.format.SavedSettings;
import io.streamlift.backup.mirror.MirroredSettings.Stored;
import io.streamlift.backup.run.Progress;
import io.streamlift.client.StreamliftClient;
import io.streamlift.protocol.access.TokenInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Copies the source's tokens, settings and defaults to the standby, each time that it is run. Any thread may ask how that stands. */
final class SettingsSaver implements Runnable {
    /** A promotion says when the tokens were read, so those are saved this often though nothing has changed. */
    private static final long RENEW_MILLIS = 60_000;

    private static final int MAX_ATTEMPTS = 3;
    private static final int MAX_FAILURE_CHARS = 300;

    private record Outcome(@Nullable Long savedNanos, String failure) {}

    private final StreamliftClient source;
    private final StreamliftClient standby;
    private final String prefix;
    private final Consumer<String> notes;
    private @Nullable Stored known;
    private volatile Outcome outcome = new Outcome(null, "");

    SettingsSaver(StreamliftClient source, StreamliftClient standby, String prefix, Consumer<String> notes) {
        this.source = source;
        this.standby = standby;
        this.prefix = prefix;
        this.notes = notes;
    }

    SettingsStanding standing() {
        Outcome last = outcome;
        Long savedNanos = last.savedNanos;
        return new SettingsStanding(
                savedNanos == null
                        ? SettingsStanding.NEVER
                        : TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - savedNanos),
                last.failure);
    }

    @Override
    public void run() {
        long begunNanos = System.nanoTime();
        try {
            for (int attempt = 1; !save(); attempt++) {
                if (attempt == MAX_ATTEMPTS) {
                    throw MirrorException.passing("another mirror keeps saving them");
                }
            }
            outcome = new Outcome(begunNanos, "");
        } catch (RuntimeException e) {
            String reason = e.getMessage() == null ? e.toString() : e.getMessage();
            outcome =
                    new Outcome(outcome.savedNanos, reason.substring(0, Math.min(reason.length(), MAX_FAILURE_CHARS)));
            notes.accept("Tokens, settings and defaults stay as they were last mirrored: " + outcome.failure);
        }
    }

    /** Says whether the standby now has them. If not, another mirror has come between. */
    private boolean save() {
        Stored stored = known;
        if (stored == null || stored.end() != MirroredSettings.end(standby)) {
            stored = MirroredSettings.read(standby);
        }
        known = stored;
        SavedSettings earlier = stored.settings();
        SavedSettings present = readSource();
        if (present.tokens() == null && earlier.tokens() != null) {
            throw MirrorException.passing("the standby has tokens from an earlier run, and this one may not read which"
                    + " have been revoked. Run the mirror as the source's admin");
        }
        if (withTokensMillis(present, earlier.tokensMillis()).equals(earlier)
                && Math.abs(present.tokensMillis() - earlier.tokensMillis()) < RENEW_MILLIS) {
            return true;
        }
        known = MirroredSettings.write(standby, present, stored.end());
        return known != null;
    }

    /** All that bears on the streams under the prefix. */
    private SavedSettings readSource() {
        List<String> sentences = new ArrayList<>();
        Progress progress = new Progress(sentences::add);
        SavedSettings all = SettingsBackup.read(source.admin(), "", SavedSettings.NONE, progress);
        if (progress.counts().failed() > 0) {
            throw MirrorException.passing("the source: " + String.join(" ", sentences));
        }
        sentences.forEach(notes);
        List<TokenInfo> tokens = all.tokens();
        return new SavedSettings(
                all.defaultFactor(),
                all.graceMillis(),
                all.defaults().stream().filter(each -> overlaps(each.prefix())).toList(),
                all.factors().stream().filter(each -> overlaps(each.prefix())).toList(),
                tokens == null
                        ? null
                        : tokens.stream().filter(this::bearsOnPrefix).toList(),
                all.tokensMillis());
    }

    private boolean bearsOnPrefix(TokenInfo token) {
        return prefix.isEmpty() || token.grants().stream().anyMatch(grant -> overlaps(grant.prefix()));
    }

    private boolean overlaps(String other) {
        return other.startsWith(prefix) || prefix.startsWith(other);
    }

    private static SavedSettings withTokensMillis(SavedSettings settings, long millis) {
        return new SavedSettings(
                settings.defaultFactor(),
                settings.graceMillis(),
                settings.defaults(),
                settings.factors(),
                settings.tokens(),
                millis);
    }
}
