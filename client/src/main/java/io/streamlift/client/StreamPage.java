package io.streamlift.client;

import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of a listing. It may be short, or even empty, without being the last.
 *
 * @param after what to ask for the next page with, or null if this is the last
 */
public record StreamPage(List<Entry> streams, @Nullable String after) {
    /** A stream's name, and its replication factor. */
    public record Entry(String name, int factor) {}

    static StreamPage of(RegistryReply.Streams page) {
        StreamName last = page.resumeAfter();
        return new StreamPage(
                page.streams().stream()
                        .map(each -> new Entry(
                                each.stream().toString(), each.record().factor()))
                        .toList(),
                last == null ? null : last.toString());
    }
}
