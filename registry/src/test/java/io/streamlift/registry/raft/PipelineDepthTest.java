package io.streamlift.registry.raft;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryRequest;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.command.Pipeline;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A proposer that always has work, before a log whose time the test keeps. */
class PipelineDepthTest {
    private static final long COMMIT_MILLIS = 30;
    private static final RegistryRequest FULL_COMMAND = new NodeRequest.Change(
            new DiskWatermark(1, 1, 0), nCopies(1_024, new RecordChange.Create(StreamName.of("s"))));

    private record Commit(long endsMillis, CompletableFuture<List<RegistryReply>> replies) {}

    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
    private final Queue<Commit> underWay = new ArrayDeque<>();
    private final List<CompletableFuture<RegistryReply>> unanswered = new ArrayList<>();
    private long nowMillis;
    private long applyMillis = 1;
    private long appliedMillis;
    private int commands;

    /** How many entries a follower that is far behind takes each second, if there is one. */
    private OptionalLong stragglerRate = OptionalLong.empty();

    private final Proposer proposer =
            new Proposer(_ -> commit(), this::stragglerIndex, thread, () -> TimeUnit.MILLISECONDS.toNanos(nowMillis));

    @AfterEach
    void stop() {
        thread.shutdownNow();
    }

    @Test
    void itCoversASlowCommitAndShrinksBeforeASlowStateMachine() {
        pass(1_000);
        assertThat(underWay).hasSize(Pipeline.MOST_DEPTH);

        applyMillis = 20;
        pass(5_000);

        assertThat(appliedMillis - nowMillis).as("what a heartbeat would wait").isLessThan(160);
    }

    @Test
    void aFollowerThatIsCatchingUpHoldsTheLeaderToHalfOfItsOwnRate() {
        applyMillis = 5;
        stragglerRate = OptionalLong.of(200);
        pass(5_000);

        assertThat(commands).isBetween(475, 525);
    }

    @Test
    void aStragglerThatTakesNothingDoesNotStopTheLeader() {
        stragglerRate = OptionalLong.of(0);
        pass(1_000);

        assertThat(commands).isBetween(10, 20);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aLeaderThatLosesAFullPipelineFailsJustThoseRequestsAndFillsItAgain(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        for (int term = 0; term < 5; term++) {
            pass(random.nextInt(500, 1_000));
            assertThat(underWay).hasSize(Pipeline.MOST_DEPTH);
            int committed = random.nextInt(Pipeline.MOST_DEPTH);

            onThread(() -> {
                for (int index = 0; index < Pipeline.MOST_DEPTH; index++) {
                    if (index < committed) {
                        succeed(underWay.remove());
                    } else {
                        underWay.remove().replies().completeExceptionally(new IOException("deposed"));
                    }
                }
            });

            assertThat(unanswered.subList(0, committed))
                    .allMatch(reply -> reply.state() == CompletableFuture.State.SUCCESS);
            assertThat(unanswered.subList(committed, Pipeline.MOST_DEPTH))
                    .allMatch(CompletableFuture::isCompletedExceptionally);
            assertThat(unanswered.subList(Pipeline.MOST_DEPTH, unanswered.size()))
                    .noneMatch(CompletableFuture::isDone);
        }
    }

    /** It acknowledges a batch at a time. */
    private OptionalLong stragglerIndex() {
        return stragglerRate.stream()
                .map(rate -> rate * nowMillis / 1_000 / Pipeline.MOST_DEPTH * Pipeline.MOST_DEPTH)
                .findAny();
    }

    private void pass(int millis) {
        for (int passed = 0; passed < millis; passed++) {
            onThread(() -> {
                nowMillis++;
                while (!underWay.isEmpty() && underWay.element().endsMillis() <= nowMillis) {
                    succeed(underWay.remove());
                }
            });
            onThread(() -> {
                unanswered.removeIf(CompletableFuture::isDone);
                while (unanswered.size() < Pipeline.MOST_DEPTH + 2) {
                    unanswered.add(proposer.propose(FULL_COMMAND));
                }
            });
        }
    }

    /** Also waits for what the step sets off. */
    private void onThread(Runnable step) {
        CompletableFuture.runAsync(step, thread).join();
        CompletableFuture.runAsync(() -> {}, thread).join();
    }

    private CompletableFuture<List<RegistryReply>> commit() {
        commands++;
        appliedMillis = Math.max(appliedMillis, nowMillis + COMMIT_MILLIS) + applyMillis;
        Commit commit = new Commit(appliedMillis, new CompletableFuture<>());
        underWay.add(commit);
        return commit.replies();
    }

    private static void succeed(Commit commit) {
        commit.replies().complete(List.of(new RegistryReply.Done("")));
    }
}
