package io.streamlift.gateway.access;

import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * An erasure or a deletion for good, as a caller asks for it.
 *
 * @param positions those to erase, in rising order; none for a deletion
 */
record Removal(StreamName stream, List<Long> positions) {
    static Removal deletionOf(StreamName stream) {
        return new Removal(stream, List.of());
    }

    /** What a request to a stream would make. */
    static List<Removal> in(Request request) {
        return switch (request) {
            case Request.Append append when append.events().hasMarks() -> erasuresIn(append);
            case Request.Retain retain
            when !retain.onlyAsks() && retain.wanted().deleted() -> List.of(deletionOf(retain.stream()));
            default -> List.of();
        };
    }

    /** A restore creates a stream that was deleted for good as deleted, which bars its name. */
    static List<Removal> in(AdminRequest request, Caller caller) {
        return request instanceof AdminRequest.CreateStreams(var streams)
                ? streams.stream()
                        .filter(created -> created.retention().deleted()
                                && (caller.isClusterAdmin() || caller.may(Right.ADMIN, created.stream())))
                        .map(created -> deletionOf(created.stream()))
                        .distinct()
                        .toList()
                : List.of();
    }

    /** An import erases nothing by naming an event that it brings along without its content, as a restore does. */
    private static List<Removal> erasuresIn(Request.Append append) {
        EventBlock events = append.events();
        Set<Long> broughtErased = new HashSet<>();
        SortedSet<Long> erased = new TreeSet<>();
        long position = append.expected();
        for (int offset = 0; offset < events.sizeBytes(); offset = events.after(offset), position++) {
            if (append.isImport() && events.isErased(offset)) {
                broughtErased.add(position);
            }
            for (long target : events.erasedBy(offset, Long.MAX_VALUE)) {
                erased.add(target);
            }
        }
        erased.removeAll(broughtErased);
        return erased.isEmpty() ? List.of() : List.of(new Removal(append.stream(), List.copyOf(erased)));
    }
}
