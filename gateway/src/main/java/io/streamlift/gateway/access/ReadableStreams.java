package io.streamlift.gateway.access;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.registry.AdminRequest.ListByPrefix;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryReply.Streams;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Narrows a listing to the prefixes that its caller may read. Filtering the answer instead would scan other callers' streams, and give
 * one of their names away as the place to resume.
 */
public final class ReadableStreams {
    private ReadableStreams() {}

    /** Gives one page, or the registry's refusal. Throws {@link Denial} if the caller may read nothing under the prefix. */
    public static CompletableFuture<RegistryReply> list(
            Caller caller, ListByPrefix request, Function<ListByPrefix, CompletableFuture<RegistryReply>> registry) {
        List<String> parts = caller.readablePartsOf(request.prefix());
        // Only a backup asks for hidden streams, and one that quietly left some out would pass for whole.
        if (parts.isEmpty() || (request.withHidden() && !parts.contains(request.prefix()))) {
            throw caller.lacks(Right.READ, request.prefix());
        }
        return firstPage(
                parts,
                part -> registry.apply(new ListByPrefix(part, request.after(), request.limit(), request.withHidden())));
    }

    private static CompletableFuture<RegistryReply> firstPage(
            List<String> parts, Function<String, CompletableFuture<RegistryReply>> pageOf) {
        List<String> later = parts.subList(1, parts.size());
        return pageOf.apply(parts.getFirst()).thenCompose(reply -> {
            if (later.isEmpty() || !(reply instanceof Streams(var streams, var resumeAfter)) || resumeAfter != null) {
                return completedFuture(reply);
            }
            return streams.isEmpty()
                    ? firstPage(later, pageOf)
                    : completedFuture(new Streams(streams, streams.getLast().stream()));
        });
    }
}
