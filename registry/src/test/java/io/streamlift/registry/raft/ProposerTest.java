package io.streamlift.registry.raft;

import static java.util.Collections.nCopies;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryRequest;
import io.streamlift.protocol.registry.RequestLimits;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StreamMetadata;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.registry.command.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ProposerTest {
    private static final String LONGEST = "n".repeat(Limits.MAX_NAME_BYTES);

    private final List<Integer> entryBytes = new CopyOnWriteArrayList<>();

    @Test
    void aFloodOfTheLargestValidRequestsIsBoundedAndSplitIntoEntriesThatFitTheLog() {
        DiskWatermark disk = new DiskWatermark(Integer.MAX_VALUE, Integer.MAX_VALUE, Long.MAX_VALUE);
        RecordChange promotion = new RecordChange.Promote(
                StreamName.of(LONGEST), Integer.MAX_VALUE, nCopies(RequestLimits.MAX_NODES_IN_CHANGE, disk));
        RegistryRequest changes = new NodeRequest.Change(disk, nCopies(10_000, promotion));
        RegistryRequest token = new AdminRequest.CreateToken(
                LONGEST, nCopies(RequestLimits.MAX_GRANTS, new Grant(Right.READ, LONGEST)), LONGEST);
        var largest = new Event(new UUID(1, 1), "", new byte[0], new byte[StreamMetadata.MAX_BYTES], false);
        RecordChange set = new RecordChange.SetMetadata(
                new RecordChange.Retain(StreamName.of(LONGEST), 1, Retention.EVERYTHING),
                new StreamMetadata(0, 0, largest));
        RegistryRequest sets = new NodeRequest.Change(disk, nCopies(1_000, set));
        assertThat(List.of(changes, sets, token)).allMatch(request -> RequestLimits.problemWith(request) == null);

        List<CompletableFuture<RegistryReply>> replies = new ArrayList<>();
        try (ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor()) {
            Proposer proposer = new Proposer(this::commit, OptionalLong::empty, thread, System::nanoTime);
            // On the proposer's own thread, so that all are queued before the first command is made.
            CompletableFuture.runAsync(
                            () -> {
                                replies.add(proposer.propose(changes));
                                replies.add(proposer.propose(sets));
                                nCopies(3_000, token).forEach(request -> replies.add(proposer.propose(request)));
                            },
                            thread)
                    .join();
            replies.forEach(CompletableFuture::join);
            assertThat(proposer.propose(token).join())
                    .as("once the queue has drained")
                    .isInstanceOf(RegistryReply.Done.class);
        }

        assertThat(entryBytes).isNotEmpty().allMatch(bytes -> bytes < RaftTuning.MAX_ENTRY_BYTES);
        assertThat(replies.getLast().join()).isInstanceOf(RegistryReply.Unavailable.class);
    }

    private CompletableFuture<List<RegistryReply>> commit(List<RegistryRequest> requests) {
        WireWriter out = new WireWriter();
        new Command(new UUID(1, 1), 0, requests).write(out);
        entryBytes.add(out.size());
        return completedFuture(nCopies(requests.size(), new RegistryReply.Done("")));
    }
}
