package io.streamlift.storage;

import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A replica's state as last sealed. Most are tiny, but one holds all its uncommitted events, which may be megabytes. */
public record SealedState(StreamName stream, byte[] state) {
    /** A page of states ends once it has this much. */
    public static final int PAGE_BYTES = 1 << 20;

    /** Up to this size, states are few enough bytes when they are bounded by their number. */
    public static final int SMALL_BYTES = 8 << 10;

    /** The name after which a scan goes on, or null if this page, which was asked for with that limit, is its last. */
    public static @Nullable StreamName resumeAfter(List<SealedState> page, int limit) {
        boolean full = page.size() == limit
                || page.stream().mapToLong(each -> each.state.length).sum() >= PAGE_BYTES;
        return full ? page.getLast().stream : null;
    }
}
