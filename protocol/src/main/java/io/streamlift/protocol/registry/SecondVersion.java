package io.streamlift.protocol.registry;

import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.registry.AdminRequest.SetRetentionDefault;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for the operator's requests that a server of the second cluster version cannot decode. A client uses it for such a node,
 * and a node for the registry until the cluster is finalized.
 */
public final class SecondVersion {
    private SecondVersion() {}

    /** The answer to a request that must not be sent, or null if {@link #translate} gives one that may. */
    public static @Nullable RegistryReply answer(AdminRequest request) {
        if (request instanceof AdminRequest.CountMoves) {
            return new RegistryReply.Moves(Map.of());
        }
        if (request instanceof AdminRequest.GetBackupFacts find) {
            return new RegistryReply.BackupFacts(
                    Collections.nCopies(find.streams().size(), 0), 0);
        }
        if (request instanceof AdminRequest.MarkRestored || request instanceof AdminRequest.UnmarkRestored) {
            return new RegistryReply.Done("");
        }
        if (request instanceof AdminRequest.RecordRestore) {
            return new RegistryReply.Records(List.of());
        }
        if (request instanceof AdminRequest.CountPastMoves) {
            return new RegistryReply.PastMoves(Map.of());
        }
        if (request instanceof AdminRequest.GetAgeClock) {
            return new RegistryReply.LastClock(null);
        }
        if (request instanceof AdminRequest.GetLastWord) {
            return new RegistryReply.Done("the cluster is not finalized");
        }
        if (request instanceof AdminRequest.CheckReturnedDisk) {
            return refusalOf("a recovery with no command");
        }
        if (request.unwrapped() instanceof SetRetentionDefault set
                && set.action() == SetRetentionDefault.Action.SET_FOR_ALL) {
            return refusalOf("giving limits to existing streams");
        }
        return null;
    }

    public static AdminRequest translate(AdminRequest request) {
        if (request instanceof AdminRequest.GetMetadata get) {
            return new AdminRequest.GetMetadata(get.stream(), get.id());
        }
        if (request instanceof AdminRequest.CreateStreams create) {
            return new AdminRequest.CreateStreams(create.streams().stream()
                    .map(each -> each.with(ForcedRecovery.NONE))
                    .toList());
        }
        if (request instanceof AdminRequest.Ordered ordered) {
            return new AdminRequest.Ordered(ordered.ticket(), ordered.change());
        }
        return request instanceof AdminRequest.ListRetentionDefaults
                ? new AdminRequest.ListRetentionDefaults(false)
                : request;
    }

    private static RegistryReply refusalOf(String action) {
        return new RegistryReply.Rejected(
                action + " needs cluster version 3. Upgrade every server, and run `streamlift cluster finalize`");
    }
}
