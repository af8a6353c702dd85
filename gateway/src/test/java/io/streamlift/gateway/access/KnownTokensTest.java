package io.streamlift.gateway.access;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.access.LeaseVoters;
import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.access.Secret;
import io.streamlift.protocol.access.Token;
import io.streamlift.protocol.access.TokenInfo;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(30)
class KnownTokensTest {
    private static final RegistryReply SILENCE = new RegistryReply.Unavailable("down");

    private final BlockingQueue<CompletableFuture<RegistryReply>> asked = new LinkedBlockingQueue<>();
    private final AtomicLong nanos = new AtomicLong();
    private final AtomicLong wallMillis = new AtomicLong();
    private final KnownTokens tokens = new KnownTokens(
            _ -> {
                CompletableFuture<RegistryReply> answer = new CompletableFuture<>();
                asked.add(answer);
                return answer;
            },
            nanos::get,
            wallMillis::get,
            60_000);
    private final Token token = new Token(1, Secret.random());
    private final TokenInfo info = new TokenInfo(
            1, "app", List.of(new Grant(Right.APPEND, "чат/")), token.secret().digest(), 0, false);

    @Test
    void aGrantCoversItsPrefixAndItsRightAndNoMore() throws Exception {
        Caller caller = learn();
        assertThat(caller.may(Right.APPEND, StreamName.of("чат/"))).isTrue();
        assertThat(caller.may(Right.APPEND, StreamName.of("чат/1"))).isTrue();
        assertThat(caller.may(Right.APPEND, StreamName.of("чат"))).isFalse();
        assertThat(caller.may(Right.APPEND, StreamName.of("x/чат/"))).isFalse();
        assertThat(caller.may(Right.READ, "чат/1")).isFalse();
        assertThat(caller.may(Right.ADMIN, "чат/1")).isFalse();
    }

    @Test
    void onlyAStreamsAdminWritesItsMetadata() {
        Caller writer = new Caller("writer", List.of(new Grant(Right.APPEND, "chat/"), new Grant(Right.READ, "chat/")));
        Caller neighbour = new Caller("neighbour", List.of(new Grant(Right.ADMIN, "chat/1$")));
        Caller admin = new Caller("admin", List.of(new Grant(Right.ADMIN, "chat/")));

        assertThat(writer.may(Right.APPEND, "chat/1$$")).isFalse();
        assertThat(writer.may(Right.APPEND, StreamName.of("chat/1$$"))).isFalse();
        assertThat(writer.may(Right.READ, "chat/1$$")).isTrue();
        assertThat(neighbour.may(Right.APPEND, "chat/1$$")).isFalse();
        assertThat(admin.may(Right.APPEND, "chat/1$$")).isTrue();
    }

    @Test
    void aLateAnswerDoesNotUndoARevocation() throws Exception {
        Caller caller = learn();
        AtomicInteger told = new AtomicInteger();
        caller.onLostAccess(_ -> told.incrementAndGet());
        caller.onLostAccess(_ -> told.addAndGet(100)).run();
        CompletableFuture<Caller> early = tokens.identify(new Token(9, Secret.random()));
        CompletableFuture<RegistryReply> slow = asked.take();
        CompletableFuture<Caller> later = tokens.identify(new Token(9, Secret.random()));
        asked.take().complete(new RegistryReply.Tokens(2, List.of(info.asRevoked())));
        assertThat(kindOf(later)).isEqualTo(Denial.Kind.UNIDENTIFIED);
        slow.complete(new RegistryReply.Tokens(1, List.of(info)));
        assertThat(kindOf(early)).isEqualTo(Denial.Kind.UNIDENTIFIED);

        assertThat(kindOf(tokens.identify(token))).isEqualTo(Denial.Kind.UNIDENTIFIED);
        assertThat(caller.may(Right.APPEND, "чат/1")).isFalse();
        caller.onLostAccess(_ -> told.incrementAndGet());
        assertThat(told).as("the watch from before, and one that came too late").hasValue(2);
    }

    @Test
    void aFloodOfTokensFromTheFutureCostsTheRegistryLittleAndIsNotCalledWrongWhileItIsSilent() throws Exception {
        List<CompletableFuture<Caller>> flood = IntStream.range(0, 1_000)
                .mapToObj(i -> tokens.identify(new Token(5 + i, token.secret())))
                .toList();
        int fetches = 0;
        for (; !flood.stream().allMatch(CompletableFuture::isDone); Thread.sleep(10)) {
            for (var fetch = asked.poll(); fetch != null; fetch = asked.poll()) {
                fetch.complete(SILENCE);
                fetches++;
            }
        }
        assertThat(fetches).isLessThan(100);
        assertThat(flood).allMatch(caller -> kindOf(caller) == Denial.Kind.UNSURE);
    }

    @Test
    void aProcessThatWasPausedAsksBeforeItLetsAnyoneIn() throws Exception {
        learn();
        pause();

        CompletableFuture<Caller> caller = tokens.identify(token);

        assertThat(caller).isNotDone();
        asked.take().complete(new RegistryReply.Tokens(2, List.of(info.asRevoked())));
        assertThat(kindOf(caller)).isEqualTo(Denial.Kind.UNIDENTIFIED);
    }

    @Test
    void soDoesOneWhoseMachineWasSuspended() throws Exception {
        learn();
        tick();
        wallMillis.addAndGet(10_000);

        CompletableFuture<Caller> caller = tokens.identify(token);

        assertThat(caller).isNotDone();
        asked.take().complete(new RegistryReply.Tokens(2, List.of(info.asRevoked())));
        assertThat(kindOf(caller)).isEqualTo(Denial.Kind.UNIDENTIFIED);
    }

    @Test
    void itGoesOnWithWhatItKnowsIfTheRegistryDoesNotAnswer() throws Exception {
        Caller known = learn();
        pause();

        CompletableFuture<Caller> caller = tokens.identify(token);
        asked.take().complete(SILENCE);

        assertThat(caller.join()).isSameAs(known);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesItSendAnythingUntilItKnowsThatNoTokenWasRevoked(boolean revoked) throws Exception {
        learn();
        EmbeddedChannel channel = new EmbeddedChannel(new HeldAfterPause(tokens));
        pause();

        var _ = channel.writeAndFlush("an event");

        assertThat(channel.outboundMessages()).isEmpty();
        asked.take().complete(new RegistryReply.Tokens(2, List.of(revoked ? info.asRevoked() : info)));
        while (channel.isOpen() && channel.outboundMessages().isEmpty()) {
            Thread.sleep(10);
            channel.runPendingTasks();
        }
        assertThat(channel.outboundMessages()).hasSize(revoked ? 0 : 1);
    }

    @Test
    void aStepOfTheTimeOfDayClosesNothingIfTheRegistryAnswers() throws Exception {
        Caller caller = learn();
        tick();
        wallMillis.addAndGet(3_600_000);
        tick();

        CompletableFuture<Caller> again = tokens.identify(token);
        asked.take().complete(new RegistryReply.Tokens(1, List.of()));

        assertThat(again.join()).isSameAs(caller);
        assertThat(caller.hasLostAccess()).isFalse();
    }

    @Test
    void aMachineThatWasSuspendedPastItsLeaseAndReachesNobodyServesNoToken() throws Exception {
        Caller caller = learn();
        tick();
        wallMillis.addAndGet(60_000);

        CompletableFuture<Caller> again = tokens.identify(token);
        asked.take().complete(SILENCE);

        assertThat(kindOf(again)).isEqualTo(Denial.Kind.UNSURE);
        tick();
        assertThat(caller.hasLostAccess()).isTrue();
    }

    @Test
    void aTokenThatIsTooNewIsToldToRetryWhileTheRegistryHangs() {
        assertThat(kindOf(new KnownTokens(_ -> new CompletableFuture<>()).identify(token)))
                .isEqualTo(Denial.Kind.UNSURE);
    }

    @Test
    void aNodeThatStartsWithASlowClockGoesByTheRegistrysTime() throws Exception {
        CompletableFuture<Caller> caller = tokens.identify(token);
        asked.take().complete(new RegistryReply.Tokens(1, List.of(info.expiringAt(3_600_000))));
        asked.take().complete(new RegistryReply.BackupFacts(List.of(), 3_600_001));

        assertThat(kindOf(caller)).isEqualTo(Denial.Kind.UNIDENTIFIED);
    }

    @Test
    void aTokenExpiresOnTimeThoughEveryClockStepsBack() throws Exception {
        Caller caller = learnExpiring(20_000);
        wallMillis.set(-3_600_000);
        tokens.heardTime(-3_600_000);

        pass(19_900);
        assertThat(caller.hasLostAccess()).isFalse();
        pass(100);
        assertThat(caller.hasLostAccess()).isTrue();
    }

    @Test
    void aTokenThatHadExpiredAtANodesStartStaysSoThoughEveryClockStepsBack() throws Exception {
        wallMillis.set(30_000);
        tokens.heardTime(30_000);
        CompletableFuture<Caller> first = tokens.identify(token);
        asked.take().complete(new RegistryReply.Tokens(1, List.of(info.expiringAt(20_000))));
        assertThat(kindOf(first)).isEqualTo(Denial.Kind.UNIDENTIFIED);

        wallMillis.set(0);
        tokens.heardTime(0);
        pass(100);

        assertThat(kindOf(tokens.identify(token))).isEqualTo(Denial.Kind.UNIDENTIFIED);
    }

    @Test
    void aNodeThatStartedWithASlowClockRevivesNoTokenWhenTheRegistryStepsBackToo() throws Exception {
        wallMillis.set(-3_600_000);
        tokens.heardTime(30_000);
        CompletableFuture<Caller> first = tokens.identify(token);
        asked.take().complete(new RegistryReply.Tokens(1, List.of(info.expiringAt(20_000))));
        assertThat(kindOf(first)).isEqualTo(Denial.Kind.UNIDENTIFIED);

        tokens.heardTime(-3_600_000);
        pass(100);

        assertThat(kindOf(tokens.identify(token))).isEqualTo(Denial.Kind.UNIDENTIFIED);
    }

    @Test
    void aRegistryWhoseClockJumpsAheadEndsNoToken() throws Exception {
        Caller caller = learnExpiring(20_000);
        tokens.heardTime(3_600_000);
        pass(100);

        assertThat(caller.hasLostAccess()).isFalse();
    }

    @Test
    void aTokenIsBackOnceAClockThatWasAheadIsRight() throws Exception {
        tokens.heardTime(3_600_000);
        CompletableFuture<Caller> first = tokens.identify(token);
        asked.take().complete(new RegistryReply.Tokens(1, List.of(info.expiringAt(20_000))));
        assertThat(kindOf(first)).isEqualTo(Denial.Kind.UNIDENTIFIED);

        tokens.heardTime(0);
        pass(100);

        assertThat(tokens.identify(token).join().hasLostAccess()).isFalse();
    }

    private Caller learnExpiring(long expiresMillis) throws InterruptedException {
        tokens.heardTime(0);
        CompletableFuture<Caller> caller = tokens.identify(token);
        asked.take().complete(new RegistryReply.Tokens(1, List.of(info.expiringAt(expiresMillis))));
        return caller.join();
    }

    private void pass(long millis) {
        for (long left = millis; left > 0; left -= 100) {
            nanos.addAndGet(TimeUnit.MILLISECONDS.toNanos(100));
            wallMillis.addAndGet(100);
            tick();
        }
    }

    private void tick() {
        tokens.tick(1, new LeaseVoters(3, List.of(1, 2, 3)));
    }

    private void pause() {
        tick();
        nanos.addAndGet(TimeUnit.SECONDS.toNanos(10));
    }

    private Caller learn() throws InterruptedException {
        CompletableFuture<Caller> caller = tokens.identify(token);
        asked.take().complete(new RegistryReply.Tokens(1, List.of(info)));
        return caller.join();
    }

    private static Denial.Kind kindOf(CompletableFuture<Caller> refused) {
        return refused.handle((_, failure) -> Denial.in(failure).kind()).join();
    }
}
