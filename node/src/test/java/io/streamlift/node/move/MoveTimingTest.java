package io.streamlift.node.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.node.call.Call;
import io.streamlift.protocol.cluster.NodeList;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MoveTimingTest {
    private static final int OWNER = 1;
    private static final int TARGET = 5;
    private static final NodeList NEXT = NodeList.of(OWNER, 4, TARGET);
    private static final long NEVER = 60_000;

    private static final class FakeConditions implements MoveTiming.Conditions {
        final long[] answerMillis = new long[TARGET + 1];
        long nowMillis = 1_000_000;
        boolean isLong;
        int setbacks;
        NodeList avoided = NodeList.EMPTY;
        long flushWaitMillis;

        @Override
        public long nowMillis() {
            return nowMillis;
        }

        @Override
        public boolean isLong() {
            return isLong;
        }

        @Override
        public int setbacks() {
            return setbacks;
        }

        @Override
        public boolean isAvoided(int node) {
            return avoided.contains(node);
        }

        @Override
        public long answerMillis(int node) {
            return answerMillis[node];
        }

        @Override
        public long majorityAnswerMillis(NodeList nodes) {
            return nodes.stream().mapToLong(this::answerMillis).sorted().toArray()[nodes.size() / 2];
        }

        @Override
        public long flushWaitMillis() {
            return flushWaitMillis;
        }
    }

    private final FakeConditions conditions = new FakeConditions();
    private final MoveTiming timing = new MoveTiming(NodeList.of(OWNER), NEXT, conditions);

    @Test
    void aClientWaitsLongerForAReplicatedStreamAndLongestForALongOne() {
        assertThat(longestClientWait(timing)).isEqualTo(300);
        assertThat(longestClientWait(new MoveTiming(NodeList.of(OWNER, 2, 3), NEXT, conditions)))
                .isEqualTo(600);
        conditions.isLong = true;
        assertThat(longestClientWait(timing)).isEqualTo(1_000);
    }

    @Test
    void theOldQuorumsOwnSlownessDoesNotCountAgainstTheMove() {
        assertThat(longestJointBallot()).isEqualTo(5_000);
        conditions.answerMillis[OWNER] = 100;
        assertThat(longestClientWait(timing)).isEqualTo(300 + 3 * 100);
        conditions.flushWaitMillis = 200;
        assertThat(longestClientWait(timing)).isEqualTo(300 + 3 * 200);
        assertThat(longestJointBallot()).isEqualTo(5_000 + 3 * 200);
    }

    @Test
    void aSlowTargetIsExcusedOnlyOnceTheRegistryChoosesItAgain() {
        conditions.answerMillis[TARGET] = 200;
        assertThat(longestClientWait(timing)).isEqualTo(300);
        assertThat(first(millis -> timing.hasStalled(TARGET, millis))).isEqualTo(10_000);

        conditions.avoided = NodeList.of(TARGET);
        assertThat(longestClientWait(timing)).isEqualTo(300 + 3 * 200);
        assertThat(longestJointBallot()).isEqualTo(5_000 + 3 * 200);
        assertThat(first(millis -> timing.hasStalled(TARGET, millis))).isEqualTo(10_200);
    }

    @Test
    void targetsAreBlamedAfterTwoSetbacksAndExcusedAfterThree() {
        conditions.answerMillis[TARGET] = 200;
        conditions.setbacks = 1;
        assertThat(timing.blamesTargets()).isFalse();
        conditions.setbacks = 2;
        assertThat(timing.blamesTargets()).isTrue();
        assertThat(longestClientWait(timing)).isEqualTo(300);
        conditions.setbacks = 3;
        assertThat(longestClientWait(timing)).isEqualTo(300 + 3 * 200);
    }

    @Test
    void noTargetIsExcusedPastAClientsDeadline() {
        conditions.avoided = NEXT;
        conditions.answerMillis[TARGET] = 5_000;
        assertThat(longestClientWait(timing)).isEqualTo(Call.DEADLINE_MILLIS - 100);

        // With a majority so slow, no wait would get the client its answer.
        conditions.answerMillis[4] = 5_000;
        assertThat(longestClientWait(timing)).isEqualTo(300);
    }

    @Test
    void onlyALongStreamThatNeedsNoRepairWaitsToGoJoint() {
        assertThat(timing.isSteady(false, true)).isFalse();
        conditions.nowMillis += 5_000;
        assertThat(timing.isSteady(true, false)).isTrue();

        conditions.isLong = true;
        assertThat(timing.isSteady(true, true)).isTrue();
        assertThat(waitUntil(() -> timing.isSteady(true, false))).isEqualTo(1_000);
    }

    @Test
    void onlyALongCopyWaitsForAFullTargetToFindRoom() {
        assertThat(timing.isFullForTooLong(true)).isTrue();

        conditions.isLong = true;
        conditions.nowMillis += 5_000;
        assertThat(timing.isFullForTooLong(false)).isFalse();
        assertThat(waitUntil(() -> timing.isFullForTooLong(true))).isEqualTo(10_000);
    }

    @Test
    void questionsAreRepeatedAfterAPause() {
        timing.askedRegistry(false);
        assertThat(waitUntil(timing::mayAskRegistry)).isEqualTo(100);
        timing.askedRegistry(true);
        assertThat(timing.mayAskRegistry()).isTrue();

        assertThat(timing.mayAskToVerify()).isTrue();
        timing.askedToVerify();
        assertThat(waitUntil(timing::mayAskToVerify)).isEqualTo(1_000);
    }

    private static long longestClientWait(MoveTiming timing) {
        return first(millis -> timing.isTakingTooLong(0, millis)) - 1;
    }

    private long longestJointBallot() {
        return first(millis -> timing.isTakingTooLong(millis, 0)) - 1;
    }

    /** Moves the clock on until the condition holds, and returns by how much. */
    private long waitUntil(BooleanSupplier condition) {
        long beganMillis = conditions.nowMillis;
        return first(millis -> {
            conditions.nowMillis = beganMillis + millis;
            return condition.getAsBoolean();
        });
    }

    private static long first(LongPredicate holds) {
        return LongStream.range(0, NEVER).filter(holds).findFirst().orElse(NEVER);
    }
}
