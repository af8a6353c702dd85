package io.streamlift.gateway.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.protocol.access.TokenLimits;
import io.streamlift.protocol.client.Response;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tokens' limits and shares, on a clock of the test's own. */
class QuotaTest {
    private static final int ROOM_BYTES = 1 << 20;
    private static final long MILLI = 1_000_000;

    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final List<Quota> quotas = new ArrayList<>();
    private final Shares shares = new Shares(ROOM_BYTES);
    private long millis;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, 50);
    }

    @Test
    void answersThatAskSeldomGetTheirTurnsBesideATailThatTakesEachByteAtOnce() {
        int perSecond = 100_000;
        int batchBytes = 128 << 10;
        Quota quota = token(new TokenLimits(TokenLimits.UNLIMITED, perSecond, 1));
        List<QuotaUser> users = List.of(new QuotaUser(quota), new QuotaUser(quota), new QuotaUser(quota));
        int[] turns = new int[users.size()];
        long sentBytes = 0;
        for (int elapsed = 0; elapsed < 60_000; elapsed++) {
            while (quota.pauseNanos() == 0) {
                quota.sent(batchBytes);
                sentBytes += batchBytes;
            }
            for (int user = 0; elapsed % 500 == 0 && user < users.size(); user++) {
                if (users.get(user).pauseNanos() == 0) {
                    users.get(user).sent(batchBytes);
                    sentBytes += batchBytes;
                    turns[user]++;
                }
            }
            run(1);
        }

        assertThat(Arrays.stream(turns).min().orElseThrow()).isGreaterThanOrEqualTo(5);
        assertThat(sentBytes).isLessThanOrEqualTo(62L * perSecond + batchBytes);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aFloodGetsItsLimitAndNoMore(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        int requestRate = random.nextInt(1, 2_000);
        int byteRate = random.nextInt(10_000, 2_000_000);
        int mostBytes = random.nextInt(2, 10_000);
        Quota quota = token(new TokenLimits(requestRate, byteRate, 1));
        run(random.nextInt(5_000));
        long requests = 0;
        long bytes = 0;
        long refused = 0;

        for (int passed = 1; passed <= 10_000; passed++) {
            for (int left = random.nextInt(3, 8); left > 0; left--) {
                int size = random.nextInt(mostBytes);
                boolean isRead = random.nextBoolean();
                try {
                    quota.admit(isRead ? 0 : size);
                    quota.pageSent(isRead ? size : 0);
                    requests++;
                    bytes += size;
                } catch (Denial over) {
                    assertThat(over.kind()).isEqualTo(Denial.Kind.LIMITED);
                    assertThat(over.retryAfterSeconds()).isPositive();
                    refused++;
                }
            }
            assertThat(requests).isLessThanOrEqualTo(requestRate * (1_000L + passed) / 1_000 + 1);
            assertThat(bytes).isLessThanOrEqualTo(byteRate * (1_000L + passed) / 1_000 + mostBytes);
            quota.limitTo(new TokenLimits(requestRate, byteRate, random.nextInt(1, 10)));
            run(1);
        }

        assertThat(Math.max((double) requests / requestRate, (double) bytes / byteRate))
                .as("seconds' worth of the tighter limit")
                .isGreaterThan(9.5);
        assertThat(quota.usage(7)).isEqualTo(new Quota.Usage(7, requests, refused, bytes));
    }

    /** The node serves a megabyte in 10 ms, in the order of the turns. Some reads never end, as when their node is down. */
    @ParameterizedTest
    @MethodSource("seeds")
    void readersShareTheNodeByWeightAndNotByTheirNumberAndEachIsAnswered(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        int weight = random.nextInt(1, 4);
        List<Quota> tokens = List.of(token(new TokenLimits(0, 0, weight)), token(TokenLimits.NONE));
        int[] readers = {random.nextInt(16, 50), random.nextInt(50, 500)};
        int[] open = new int[2];
        long[] served = new long[2];
        Queue<Runnable> atNode = new ArrayDeque<>();
        tokens.forEach(token -> token.admit(0));
        run(100);

        for (int passed = 0; passed < 12_000; passed++) {
            for (int i = 0; i < 2 && passed < 10_000; i++) {
                int index = i;
                while (open[i] < readers[i]) {
                    open[i]++;
                    tokens.get(i).admit(0);
                    var _ = take(tokens.get(i), ROOM_BYTES / 12).whenComplete((turn, failure) -> {
                        if (failure != null || random.nextInt(1_000) == 0) {
                            open[index]--;
                        } else {
                            atNode.add(() -> {
                                served[index]++;
                                open[index]--;
                                turn.end();
                            });
                        }
                    });
                }
            }
            assertThat(atNode).hasSizeLessThanOrEqualTo(passed <= 150 ? 24 : 12);
            if (!atNode.isEmpty()) {
                atNode.remove().run();
            }
            run(1);
        }

        assertThat((double) served[0] / served[1]).isBetween(0.8 * weight, 1.25 * weight);
        assertThat(served[0] + served[1]).isGreaterThan(9_900);
        assertThat(open).containsOnly(0);
    }

    @Test
    void aTokenThatHasTheNodeToItselfNeverWaitsAndNorDoesASmallRequest() {
        Quota reader = token(TokenLimits.NONE);
        Quota other = token(TokenLimits.NONE);
        reader.admit(0);
        run(100);
        assertThat(takeMany(reader, ROOM_BYTES)).allMatch(CompletableFuture::isDone);

        other.admit(0);
        run(100);
        assertThat(takeMany(reader, ROOM_BYTES))
                .filteredOn(CompletableFuture::isDone)
                .hasSize(1);
        assertThat(takeMany(reader, Turns.LARGE_BYTES - 1)).allMatch(CompletableFuture::isDone);

        run(100 * Shares.COMPETING_TICKS);
        assertThat(takeMany(reader, ROOM_BYTES)).allMatch(CompletableFuture::isDone);
    }

    @Test
    void readsThatWaitAreRefusedWhenTheirTokenIsInDebtForTooLongOrIsRevoked() {
        Quota reader = token(new TokenLimits(0, ROOM_BYTES, 1));
        run(100);
        reader.turns().pageSent(1, 10L * ROOM_BYTES);
        CompletableFuture<Turns.Turn> inDebt = take(reader, ROOM_BYTES);
        run(1_100);
        assertThatThrownBy(inDebt::join).hasMessageContaining("over its limit of 1048576 bytes a second");

        CompletableFuture<Turns.Turn> revoked = take(reader, ROOM_BYTES);
        reader.turns().close();
        run(1);
        assertThat(revoked).isCompletedExceptionally();
    }

    @ParameterizedTest
    @CsvSource({"100000,1", "1000000000,24"})
    void afterSmallPagesOnlyAsManyLongReadsRunAtOnceAsTheLimitOfBytesAllows(int rate, int atOnce) {
        Quota reader = token(new TokenLimits(0, rate, 1));
        IntStream.range(0, 100).forEach(_ -> reader.turns().pageSent(1, 20));
        run(100);

        var reads = IntStream.range(0, 24)
                .mapToObj(_ -> reader.turns().takeForRead(1_000, (millis + 1_000) * MILLI, tasks::add))
                .toList();

        assertThat(reads).filteredOn(CompletableFuture::isDone).hasSize(atOnce);
        assertThat(reader.turns().takeForRead(1, millis * MILLI, tasks::add)).isCompleted();
    }

    @Test
    void noRequestWaitsBehindItsOwnDebt() {
        Quota quota = token(new TokenLimits(0, 100_000, 1));
        run(100);
        quota.admit(400_000);
        CompletableFuture<Turns.Turn> otherRead = take(quota, ROOM_BYTES);

        var body = quota.turns().takeForBody(400_000, (millis + 1_000) * MILLI, tasks::add);
        assertThat(body).isCompleted();
        var itsRead = quota.turns().takeForRead(1_000, 400_000, (millis + 1_000) * MILLI, tasks::add);
        body.join().end();
        run(1);

        assertThat(itsRead).isCompleted();
        assertThat(otherRead).isNotDone();
        assertThatThrownBy(() -> quota.admit(1)).hasMessageContaining("over its limit");
    }

    /** The tails take a whole window whenever they may. */
    @ParameterizedTest
    @ValueSource(ints = {100, 30_000, 500_000})
    void tailsThatAreBehindAndRequestsBothGoOnWithinTheLimit(int postBytes) {
        int rate = 100_000;
        int windowBytes = 1 << 20;
        int seconds = 600;
        Quota quota = token(new TokenLimits(0, rate, 1));
        long delivered = 0;
        long posted = 0;

        for (int passed = 0; passed < seconds * 1_000; passed++) {
            if (quota.pauseNanos() == 0) {
                quota.sent(windowBytes);
                delivered += windowBytes;
            }
            try {
                if (passed % 1_000 == 500) {
                    quota.admit(postBytes);
                    posted += postBytes;
                }
            } catch (Denial over) {
                assertThat(postBytes).isGreaterThan(rate / 2);
            }
            run(1);
        }

        assertThat(posted).isGreaterThanOrEqualTo(Math.min(postBytes, rate * 2L / 5) * seconds);
        assertThat(delivered).isGreaterThan(rate * seconds / 4);
        assertThat(posted + delivered).isLessThanOrEqualTo(rate * (seconds + 1L) + windowBytes + 2L * postBytes);
    }

    @Test
    void moreConnectionsWinNoMoreOfAWindowThatHasBeenCut() {
        Quota crowd = token(TokenLimits.NONE);
        Quota single = token(new TokenLimits(0, 0, 3));
        IntStream.range(0, 99).forEach(_ -> crowd.noteBusy(-1));
        single.noteBusy(single.noteBusy(-1));
        run(100 * Shares.PERIOD_TICKS);

        assertThat(single.shareOf(100)).isEqualTo(7_500);
        assertThat(crowd.shareOf(100)).isEqualTo(25);
        assertThat(crowd.shareOf(Response.Window.MOST)).isEqualTo(Response.Window.MOST);
    }

    private Quota token(TokenLimits limits) {
        Quota quota = new Quota("token", true, () -> millis * MILLI);
        quota.limitTo(limits);
        quotas.add(quota);
        return quota;
    }

    private CompletableFuture<Turns.Turn> take(Quota quota, int bytes) {
        return quota.turns().take(bytes, 0, (millis + 1_000) * MILLI, tasks::add);
    }

    private List<CompletableFuture<Turns.Turn>> takeMany(Quota quota, int bytes) {
        return IntStream.range(0, 48).mapToObj(_ -> take(quota, bytes)).toList();
    }

    private void run(long forMillis) {
        for (long left = forMillis; left > 0; left--) {
            if (++millis % 100 == 0) {
                shares.tick(quotas);
            }
            while (!tasks.isEmpty()) {
                tasks.remove().run();
            }
        }
    }
}
