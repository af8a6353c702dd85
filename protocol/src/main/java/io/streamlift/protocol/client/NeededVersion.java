package io.streamlift.protocol.client;

import static java.util.Map.entry;

import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.NewStream;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RebuildStep;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryRequest;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The requests that need the {@linkplain ClusterVersion#CURRENT newest cluster version}, because the release before it cannot read them.
 * A server that cannot read a request closes the connection, which many callers may share. So every sender asks here before it writes to
 * a server of that release, and every receiver asks here until the cluster has been finalized.
 *
 * <p>{@code NeededVersionTest} gives samples of every request to that release's own decoder, and fails for each that is missing here.
 */
public final class NeededVersion {
    /** For a kind of request, or of a part of one, what it is that needs the newest version; or null if this one does not. */
    private static final Map<Class<?>, Function<Object, @Nullable String>> RULES = Map.ofEntries(
            always(Request.AskFeedLag.class, "a node tells how far the feed lags"),
            always(Request.AllowExpiry.class, "a mirror governs its standby's expiry"),
            when(
                    Request.Retain.class,
                    retain -> retain.intent() == Request.Retain.Intent.ASKS_FOR_GONE_IDS,
                    "a node tells the ids of events that are gone"),
            when(Retention.class, Retention::hasTwoPositions, "a record tells expiry from truncation"),
            always(AdminRequest.CountVouches.class, "vouches are counted"),
            always(AdminRequest.GetChosenSettings.class, "the registry tells which settings were chosen"),
            always(AdminRequest.GetLastExclusion.class, "a stream's last exclusion is kept"),
            always(AdminRequest.ListNearlyFull.class, "nearly full disks are listed"),
            always(AdminRequest.MergeLateRecord.class, "a rebuilt registry takes a late record"),
            always(AdminRequest.NoteRestore.class, "every restore is recorded"),
            always(AdminRequest.NoteUnfinished.class, "half-restored streams are counted"),
            always(RebuildStep.CatchingUp.class, "a stream that is catching up can be rebuilt"),
            always(RecordChange.AwaitsMark.class, "an earlier exclusion is recorded"),
            always(RecordChange.CreateForSubscriber.class, "a subscriber's creation can be told apart"),
            always(RecordChange.MarkCommitted.class, "the end of an exclusion is recorded"));

    private NeededVersion() {}

    /**
     * The answer to give in the place of a receiver that cannot take the request, or null if it can.
     *
     * @param version the newest that the receiver's release knows, or that of the cluster
     */
    public static @Nullable Response refusal(Request request, int version) {
        if (version >= ClusterVersion.CURRENT) {
            return null;
        }
        if (request instanceof Request.Administer administer) {
            RegistryReply rejection = refusal(administer.request(), version);
            return rejection == null ? null : new Response.Administered(request.id(), rejection);
        }
        String reason = reasonAgainst(request);
        return reason == null ? null : new Response.Failure(request.id(), ErrorCode.INVALID, reason);
    }

    /** The same, for the registry. */
    public static RegistryReply.@Nullable Rejected refusal(RegistryRequest request, int version) {
        if (version >= ClusterVersion.CURRENT) {
            return null;
        }
        String reason = reasonAgainst(request instanceof AdminRequest admin ? admin.unwrapped() : request);
        return reason == null ? null : new RegistryReply.Rejected(reason);
    }

    private static @Nullable String reasonAgainst(Object request) {
        Function<Object, @Nullable String> rule = RULES.get(request.getClass());
        String what = rule == null ? null : rule.apply(request);
        if (what != null) {
            return what + " only after 'cluster finalize'";
        }
        for (Object part : partsOf(request)) {
            String reason = reasonAgainst(part);
            if (reason != null) {
                return reason;
            }
        }
        return null;
    }

    /** Those that have rules, or parts that do. */
    private static List<?> partsOf(Object whole) {
        if (whole instanceof Request.Retain retain) {
            return List.of(retain.wanted());
        } else if (whole instanceof NodeRequest.Change change) {
            return change.changes();
        } else if (whole instanceof RecordChange.OfRetention change) {
            return List.of(change.retain().retention());
        } else if (whole instanceof AdminRequest.CreateStreams create) {
            return create.streams().stream().map(NewStream::retention).toList();
        } else if (whole instanceof AdminRequest.Rebuild rebuild) {
            return List.of(rebuild.step());
        } else if (whole instanceof RebuildStep.Streams step) {
            return step.streams().stream()
                    .map(each -> each.record().retention())
                    .toList();
        }
        return List.of();
    }

    private static Map.Entry<Class<?>, Function<Object, @Nullable String>> always(Class<?> kind, String what) {
        return when(kind, any -> true, what);
    }

    private static <T> Map.Entry<Class<?>, Function<Object, @Nullable String>> when(
            Class<T> kind, Predicate<T> isNew, String what) {
        return entry(kind, part -> isNew.test(kind.cast(part)) ? what : null);
    }
}
