package io.streamlift.protocol.registry;

import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The one check of the prefixes that the registry is asked to keep. Whoever reads one back may take it for the start of a stream's name. */
public final class StoredPrefixes {
    private StoredPrefixes() {}

    /** Why the request is refused, or null. A removal is not, since release 0.4.0 let a wave leave a default under any prefix. */
    public static @Nullable String problemWith(RegistryRequest request) {
        return request instanceof AdminRequest admin
                ? namedBy(admin.unwrapped()).stream()
                        .map(StoredPrefixes::problemWith)
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(null)
                : null;
    }

    /** Why no name can begin so, or null. */
    public static @Nullable String problemWith(String prefix) {
        try {
            if (!prefix.isEmpty()) {
                StreamName.of(prefix);
            }
            return null;
        } catch (IllegalArgumentException e) {
            return "a prefix must be the start of a name, and " + e.getMessage();
        }
    }

    private static List<String> namedBy(AdminRequest request) {
        if (request instanceof AdminRequest.StartWave start) {
            return List.of(start.spec().selection().prefix());
        } else if (request instanceof AdminRequest.DryRun run) {
            return List.of(run.spec().selection().prefix());
        } else if (request instanceof AdminRequest.SetFactorDefault set
                && set.wanted().factor() != FactorDefault.INHERIT) {
            return List.of(set.wanted().prefix());
        } else if (request instanceof AdminRequest.SetRetentionDefault set) {
            return List.of(set.wanted().prefix());
        } else if (request instanceof AdminRequest.ReportBackup report) {
            return List.of(report.backup().prefix());
        } else if (request instanceof AdminRequest.MarkRestored mark) {
            return List.of(mark.prefix());
        } else if (request instanceof AdminRequest.MarkSalvage mark && mark.isUnderWay()) {
            return List.of(mark.prefix());
        } else if (request instanceof AdminRequest.CreateToken create) {
            return prefixesOf(create.grants());
        } else if (request instanceof AdminRequest.RestoreToken restore) {
            return prefixesOf(restore.token().grants());
        }
        return List.of();
    }

    private static List<String> prefixesOf(List<Grant> grants) {
        return grants.stream().map(Grant::prefix).toList();
    }
}
