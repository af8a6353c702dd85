package io.streamlift.node.shard;

import io.streamlift.node.call.Call;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamMetadata;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** What a request must be, whichever client sent it. */
final class Validation {
    private Validation() {}

    /** Fails the call if its request breaks a rule, and says whether it did. */
    static boolean rejects(Call call) {
        if (call.request() instanceof Request.Append append && isTooLarge(append.events())) {
            call.fail(
                    ErrorCode.TOO_LARGE,
                    "an event may have " + Limits.MAX_EVENT_BYTES + " bytes, and an append " + Limits.MAX_APPEND_BYTES);
            return true;
        }
        if (call.request() instanceof Request.Retain retain && retain.metadataBytes() > StreamMetadata.MAX_BYTES) {
            call.fail(ErrorCode.TOO_LARGE, StreamMetadata.TOO_LARGE);
            return true;
        }
        String problem = switch (call.request()) {
            case Request.Append append when append.events().count() == 0 -> "an append needs at least one event";
            case Request.Append append when append.expected() < Request.ANY_POSITION -> "positions count from 0";
            case Request.Append append when append.isImport() -> problemWithImport(append);
            case Request.Append append when append.onlyInEpoch() != 0 -> "only an import can name an epoch";
            case Request.Append append when append.isErasure() -> problemWithErasure(append);
            case Request.Append append
            when repeatsAnId(append.events()) -> "the events of an append need different ids";
            case Request.Append append
            when append.stream().holdsMetadata() -> "a name that ends in $$ is reserved for another stream's metadata";
            case Request.Read read
            when read.limit() < 1 || read.limit() > Limits.MAX_READ_EVENTS ->
                "the limit must be from 1 to " + Limits.MAX_READ_EVENTS;
            case Request.Read read when read.from() < Request.END -> "positions count from 0";
            case Request.Subscribe subscribe when subscribe.from() < Request.END -> "positions count from 0";
            case Request.Retain retain
            when retain.metadata() != null && retain.metadata().revision() > StreamMetadata.MAX_REVISION ->
                "no revision of metadata can be that high";
            case Request.Retain retain when retain.expected() < Request.ANY_POSITION -> "positions count from 0";
            default -> null;
        };
        if (problem != null) {
            call.fail(ErrorCode.INVALID, problem);
        }
        return problem != null;
    }

    private static @Nullable String problemWithErasure(Request.Append append) {
        if (append.events().count() != 1 || append.events().erasedBy(0, Long.MAX_VALUE).length == 0) {
            return "only an erasure, appended by itself, may have the flags of one";
        }
        return append.expected() == Request.ANY_POSITION ? null : "an erasure takes no expected position";
    }

    /** An import may repeat an id, or go to a name that ends in {@code $$}, since the history that it restores may have. */
    private static @Nullable String problemWithImport(Request.Append append) {
        if (append.expected() < 0 || append.expected() > Limits.MAX_POSITION) {
            return "an import needs the position of its first event";
        }
        EventBlock events = append.events();
        if (!append.births().isEmpty() && append.births().millis().size() != events.count()) {
            return "an import gives the births of all its events, or of none";
        }
        long position = append.expected();
        for (int offset = 0; offset < events.sizeBytes(); offset = events.after(offset), position++) {
            if (events.erasedBy(offset, position).length < events.erasedBy(offset, Long.MAX_VALUE).length) {
                return "an imported erasure must come after the events that it erases";
            }
            if (events.timeMillis(offset) < 1 || events.timeMillis(offset) > Limits.MAX_TIME_MILLIS) {
                return "an imported event needs a time between the years 1970 and 9999";
            }
        }
        return null;
    }

    private static boolean isTooLarge(EventBlock events) {
        for (int offset = 0; events.sizeBytes() - offset > Limits.MAX_EVENT_BYTES; offset = events.after(offset)) {
            if (events.after(offset) - offset - EventBlock.HEADER_BYTES > Limits.MAX_EVENT_BYTES) {
                return true;
            }
        }
        return events.sizeBytes() > Limits.MAX_APPEND_BYTES;
    }

    private static boolean repeatsAnId(EventBlock events) {
        if (events.count() == 1) {
            return false;
        }
        Set<UUID> ids = HashSet.newHashSet(events.count());
        for (int offset = 0; offset < events.sizeBytes(); offset = events.after(offset)) {
            if (!ids.add(new UUID(events.idHigh(offset), events.idLow(offset)))) {
                return true;
            }
        }
        return false;
    }
}
