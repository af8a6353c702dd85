package io.streamlift.backup;

import static io.streamlift.client.BlockingClient.await;

import io.streamlift.backup.format.SavedSettings;
import io.streamlift.backup.run.Progress;
import io.streamlift.client.Admin;
import io.streamlift.client.StreamliftException;
import io.streamlift.protocol.access.TokenInfo;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.RetentionDefault;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads what a backup saves besides streams. One of a prefix has only the defaults under it, since the rest is the whole cluster's. */
final class SettingsBackup {
    private SettingsBackup() {}

    static SavedSettings read(Admin admin, String prefix, Progress progress) {
        try {
            List<RetentionDefault> defaults = await(admin.retentionDefaults().list()).stream()
                    .filter(each -> each.prefix().startsWith(prefix))
                    .toList();
            if (!prefix.isEmpty()) {
                return new SavedSettings(0, 0, defaults, null);
            }
            ClusterStatus status = await(admin.status());
            return new SavedSettings(status.defaultFactor(), status.graceMillis(), defaults, tokensOf(admin, progress));
        } catch (StreamliftException e) {
            progress.failed("tokens, settings and defaults are not saved: " + e.getMessage());
            return SavedSettings.NONE;
        }
    }

    private static @Nullable List<TokenInfo> tokensOf(Admin admin, Progress progress) {
        try {
            return await(admin.tokens());
        } catch (StreamliftException e) {
            if (e.code() != ErrorCode.DENIED) {
                throw e;
            }
            progress.note(
                    "Tokens are not saved, nor defaults that this token cannot change. That needs the cluster's admin.");
            return null;
        }
    }
}
