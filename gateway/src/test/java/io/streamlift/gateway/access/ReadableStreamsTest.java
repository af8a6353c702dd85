package io.streamlift.gateway.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.AdminRequest.ListByPrefix;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryReply.Streams;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadableStreamsTest {
    private static final List<String> NAMES = List.of("a/1", "b/1", "b/2", "b/x/1", "c/1", "e/1", "e/2", "f/1");

    private final Caller caller = new Caller(
            "app",
            List.of(
                    new Grant(Right.ADMIN, "e/"),
                    new Grant(Right.READ, "b/x/"),
                    new Grant(Right.READ, "b/"),
                    new Grant(Right.APPEND, "b/"),
                    new Grant(Right.APPEND, "c/"),
                    new Grant(Right.READ, "d/")));

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 100})
    void pagesHoldEachReadableStreamOnceAndNameNoOther(int limit) {
        assertThat(listAll("", limit)).containsExactly("b/1", "b/2", "b/x/1", "e/1", "e/2");
        assertThat(listAll("b/x", limit)).containsExactly("b/x/1");
        assertThat(listAll("d", limit)).isEmpty();
    }

    @Test
    void aPrefixWithNothingReadableIsDenied() {
        assertThatThrownBy(() -> listAll("c/", 10)).isInstanceOf(Denial.class);

        caller.revoke();

        assertThatThrownBy(() -> listAll("", 10)).isInstanceOf(Denial.class);
    }

    @Test
    void aBackupsListingIsWholeOrDenied() {
        assertThatThrownBy(() -> ReadableStreams.list(
                                caller, new ListByPrefix("", null, 10, true), ReadableStreamsTest::registry)
                        .join())
                .isInstanceOf(Denial.class);
    }

    private List<String> listAll(String prefix, int limit) {
        List<String> names = new ArrayList<>();
        StreamName after = null;
        do {
            var page = (Streams) ReadableStreams.list(
                            caller, new ListByPrefix(prefix, after, limit, false), ReadableStreamsTest::registry)
                    .join();
            page.streams().forEach(entry -> names.add(entry.stream().toString()));
            after = page.resumeAfter();
            assertThat(after == null || names.contains(after.toString())).isTrue();
        } while (after != null);
        return names;
    }

    private static CompletableFuture<RegistryReply> registry(ListByPrefix list) {
        List<StreamEntry> page = NAMES.stream()
                .filter(name -> name.startsWith(list.prefix()))
                .map(StreamName::of)
                .filter(name -> list.after() == null || name.compareTo(list.after()) > 0)
                .limit(list.limit())
                .map(name -> new StreamEntry(name, StreamRecord.NONE))
                .toList();
        return CompletableFuture.completedFuture(
                new Streams(page, page.size() == list.limit() ? page.getLast().stream() : null));
    }
}
