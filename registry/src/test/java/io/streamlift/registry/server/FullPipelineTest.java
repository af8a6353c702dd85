package io.streamlift.registry.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.protocol.registry.RegistryReply.Records;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.command.Pipeline;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Leaders are stopped or cut off while as many commands are under way as they allow, each of which changes rows that a recent one wrote. */
@Timeout(300)
class FullPipelineTest {
    private static final List<String> NAMES = List.of("a", "b", "c");
    private static final int WRITERS = Pipeline.MOST_DEPTH + 8;
    private static final int STREAMS_EACH = 1_024;
    private static final int FAULTS = 4;
    private static final long DISTANCE_MILLIS = 20;

    private final AtomicInteger answers = new AtomicInteger();
    private final AtomicBoolean ended = new AtomicBoolean();

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void everyConfirmedChangeIsAppliedOnceOnEveryMember(long seed, @TempDir Path root) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        try (Members members = new Members(root, settings -> settings.withSnapshotEntries(400), "a", "b", "c")) {
            NAMES.forEach(name -> members.server(name).delayRaftBy(() -> DISTANCE_MILLIS));
            List<CompletableFuture<Integer>> epochs = IntStream.range(0, WRITERS)
                    .mapToObj(writer -> CompletableFuture.supplyAsync(
                            () -> write(members, streamsOf(writer)), Thread::startVirtualThread))
                    .toList();
            try {
                for (int fault = 0; fault < FAULTS; fault++) {
                    awaitAnswers(members, random.nextInt(2 * WRITERS, 6 * WRITERS));
                    depose(members, random.nextBoolean());
                }
            } finally {
                ended.set(true);
            }
            epochs.forEach(CompletableFuture::join);

            for (String name : NAMES) {
                members.awaitAllVoting();
                for (int writer = 0; writer < WRITERS; writer++) {
                    assertThat(((Records) members.ask(new NodeRequest.Lookup(streamsOf(writer), true))).records())
                            .extracting(StreamRecord::epoch)
                            .containsOnly(epochs.get(writer).join());
                }
                members.stop(name);
                members.start(name);
            }
            assertThat(members.failures).isEmpty();
        }
    }

    private void depose(Members members, boolean byCut) throws IOException {
        String leader = members.leader();
        if (byCut) {
            AtomicBoolean cut = new AtomicBoolean(true);
            members.server(leader).cutOffWhile(cut::get);
            members.await(
                    "another leader",
                    () -> NAMES.stream()
                            .anyMatch(name ->
                                    !name.equals(leader) && members.server(name).isLeader()));
            cut.set(false);
        } else {
            members.stop(leader);
            members.start(leader);
            members.server(leader).delayRaftBy(() -> DISTANCE_MILLIS);
        }
        members.awaitAllVoting();
    }

    private void awaitAnswers(Members members, int count) {
        int wanted = answers.get() + count;
        members.await("more answers", () -> answers.get() >= wanted);
    }

    /** Raises the epochs of the streams one at a time, and returns the last that was confirmed. */
    private int write(Members members, List<StreamName> streams) {
        int epoch = 0;
        for (; epoch == 0 || !ended.get(); epoch++) {
            int before = epoch;
            List<RecordChange> changes =
                    streams.stream().map(stream -> step(stream, before)).toList();
            assertThat(((Records) members.ask(new NodeRequest.Change(members.node(), changes))).records())
                    .extracting(StreamRecord::epoch)
                    .containsOnly(before + 1);
            answers.incrementAndGet();
        }
        return epoch;
    }

    private static RecordChange step(StreamName stream, int epoch) {
        return epoch == 0
                ? new RecordChange.Create(stream)
                : new RecordChange.Retain(stream, epoch, Retention.EVERYTHING);
    }

    private static List<StreamName> streamsOf(int writer) {
        return Members.names("w" + writer + "/", STREAMS_EACH);
    }
}
