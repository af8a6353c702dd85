package io.streamlift.gateway.access;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.access.LeaseVoters;
import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.access.Secret;
import io.streamlift.protocol.access.Token;
import io.streamlift.protocol.access.TokenInfo;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The lease on the tokens, in a cluster whose clock, links and registry are simulated. */
class TokenGossipTest {
    private final Token token = new Token(1, Secret.random());
    private final TokenInfo info = new TokenInfo(
            1, "app", List.of(new Grant(Right.READ, "")), token.secret().digest(), 0, false);
    private final List<Member> nodes = new ArrayList<>();
    private LeaseVoters first = LeaseVoters.NONE;
    private volatile long nowMillis;
    private volatile BiPredicate<Integer, Integer> reaches = (_, _) -> true;
    private final AtomicLong questions = new AtomicLong();

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 140, 300})
    void anOutageOfTheRegistryAloneEndsNothingAndCostsEachNodeAFewQuestionsASecond(int count) {
        start(count);

        run(70_000);

        assertThat(nodes).allMatch(node -> node.serves() && node.endings.isEmpty());
        assertThat(nodes).allMatch(node -> node.tokens.leaseAgeMillis() < 10_000);
        assertThat(questions.get()).isLessThanOrEqualTo(70L * 8 * count);
    }

    @Test
    void nothingIsAskedWhileHeartbeatsAreAnswered() {
        start(5);
        nodes.forEach(node -> node.hearsRegistry = true);

        run(120_000);

        assertThat(nodes).allMatch(Member::serves);
        assertThat(questions).hasValue(0);
    }

    @ParameterizedTest
    @CsvSource({"3,1", "5,2", "140,69"})
    void aMinorityThatIsCutOffStopsWithinAMinuteAndTheMajorityServes(int count, int minority) {
        start(count);
        run(5_000);
        reaches = (from, to) -> (from <= minority) == (to <= minority);

        run(45_000);
        assertThat(nodes).allMatch(Member::serves);
        run(11_000);
        assertThat(nodes.subList(0, minority))
                .allMatch(node -> !node.serves() && node.endings.equals(List.of(Denial.Kind.UNSURE)));
        run(120_000);
        assertThat(nodes.subList(0, minority)).noneMatch(Member::serves);
        assertThat(nodes.subList(minority, count)).allMatch(node -> node.serves() && node.endings.isEmpty());

        reaches = (_, _) -> true;
        run(5_000);
        assertThat(nodes).allMatch(Member::serves);
    }

    @Test
    void halfIsNoMajority() {
        start(4);
        reaches = (from, to) -> (from <= 2) == (to <= 2);

        run(56_000);

        assertThat(nodes).noneMatch(Member::serves);
    }

    @Test
    void onePeerThatHearsTheRegistryIsEnoughAndBringsRevocations() {
        start(9);
        node(9).hearsRegistry = true;
        reaches = (from, to) -> from == 1 && to == 9;
        run(120_000);
        assertThat(node(1).endings).isEmpty();

        node(9).learn(2, info.asRevoked());
        run(500);

        assertThat(node(1).endings).containsExactly(Denial.Kind.UNIDENTIFIED);
    }

    @Test
    void aNodeThatLacksATokenGetsItFromAPeerWhileTheRegistryIsDown() {
        start(3);
        nodes.set(0, new Member(1));

        run(3_000);

        assertThat(node(1).serves()).isTrue();
    }

    @Test
    void aRestartedNodeThatForgotARevocationRenewsNobodysLease() {
        start(3);
        reaches = (from, to) -> from != 3 && to != 3;
        node(3).learn(2, info.asRevoked());
        run(1_000);
        nodes.set(1, new Member(2));

        run(56_000);

        assertThat(node(1).serves()).isFalse();
        assertThat(node(2).serves()).isFalse();
    }

    @Test
    void aRevocationSucceedsOnlyOnceEveryMajorityHasAHolder() {
        start(3);
        node(3).learn(2, info.asRevoked());
        RegistryReply committed = new RegistryReply.Tokens(2, List.of(info.asRevoked()));
        Function<RegistryRequest, CompletableFuture<RegistryReply>> agrees =
                _ -> CompletableFuture.completedFuture(new RegistryReply.Done(""));

        reaches = Integer::equals;
        assertThat(node(3).gossip.spread(committed, agrees).join())
                .isInstanceOfSatisfying(
                        RegistryReply.Unavailable.class,
                        answer -> assertThat(answer.reason()).contains("only 1 of 3 nodes"));

        reaches = (from, to) -> from != 1 && to != 1;
        assertThat(node(3).gossip.spread(committed, agrees).join()).isEqualTo(committed);
        assertThat(node(2).endings).containsExactly(Denial.Kind.UNIDENTIFIED);
    }

    @Test
    void aNodeThatHasSeenLaterVotersRenewsNothingUnderTheEarlierOnes() {
        start(3);
        reaches = (from, to) -> from <= 2 && to <= 2;
        node(2).members = new LeaseVoters(5, List.of(1, 2, 3, 4, 5));
        IntStream.of(4, 5).forEach(id -> nodes.add(new Member(id)));

        run(56_000);

        assertThat(nodes.subList(0, 2)).noneMatch(Member::serves);
    }

    @Test
    void votersThatCameWithNewsOfATableAreNotCountedByWithoutIt() {
        start(7);
        reaches = (from, to) -> from <= 3 && to <= 3;
        for (Member node : nodes.subList(0, 3)) {
            node.tokens.heardOf(2, node.tokens.nowMillis());
            node.members = new LeaseVoters(11, List.of(1, 2, 3));
        }

        run(56_000);

        assertThat(nodes.subList(0, 3)).noneMatch(Member::serves);
    }

    @Test
    void anOutageOfTheRegistryEndsNothingWhenOnlySomeNodesHaveHeardOfARetirement() {
        start(6);
        reaches = (from, to) -> from != 6 && to != 6;
        nodes.subList(0, 2).forEach(node -> node.members = new LeaseVoters(7, List.of(1, 2, 3, 4, 5)));

        run(120_000);

        assertThat(nodes.subList(0, 5)).allMatch(node -> node.serves() && node.endings.isEmpty());
    }

    private void start(int count) {
        first = new LeaseVoters(count, IntStream.rangeClosed(1, count).boxed().toList());
        for (int id : first.ids()) {
            Member node = new Member(id);
            nodes.add(node);
            node.learn(1, info);
            node.tokens.heardOf(1, node.tokens.nowMillis());
            node.tokens.see(id, first);
            node.tokens.identify(token).join().onLostAccess(denial -> node.endings.add(denial.kind()));
        }
    }

    private Member node(int id) {
        return nodes.get(id - 1);
    }

    private void run(long millis) {
        for (long end = nowMillis + millis, next = nowMillis + 100; next <= end; next += 100) {
            nowMillis = next;
            for (Member node : nodes) {
                if (node.hearsRegistry) {
                    node.tokens.heardOf(node.tokens.version(), node.tokens.nowMillis());
                }
                node.gossip.tick();
            }
        }
    }

    private final class Member implements TokenPeers {
        final int id;
        final KnownTokens tokens;
        final TokenGossip gossip;
        final List<Denial.Kind> endings = new CopyOnWriteArrayList<>();
        boolean hearsRegistry;
        LeaseVoters members = first;

        /** No two monotonic clocks have the same origin. */
        Member(int id) {
            this.id = id;
            tokens = new KnownTokens(
                    _ -> CompletableFuture.completedFuture(new RegistryReply.Unavailable("down")),
                    () -> TimeUnit.MILLISECONDS.toNanos(nowMillis + (id - 2) * 1_000_000L),
                    () -> nowMillis,
                    60_000);
            gossip = new TokenGossip(tokens, this, new SplittableRandom(id));
        }

        /** As from the registry, just now. */
        void learn(long version, TokenInfo only) {
            tokens.takeFromPeer(
                    tokens.nowMillis(),
                    new Response.TokensSynced(0, version, List.of(only), LeaseVoters.NONE, new byte[1]));
        }

        boolean serves() {
            return tokens.identify(token)
                    .handle((caller, failure) -> failure == null && !caller.hasLostAccess())
                    .join();
        }

        @Override
        public int self() {
            return id;
        }

        @Override
        public LeaseVoters members() {
            return members;
        }

        @Override
        public CompletableFuture<Response.TokensSynced> sync(int peer, long version, int votersEpoch) {
            questions.incrementAndGet();
            return reaches.test(id, peer)
                    ? CompletableFuture.completedFuture(
                            node(peer).gossip.answer(new Request.SyncTokens(1, id, version, votersEpoch)))
                    : CompletableFuture.failedFuture(new IllegalStateException("cut off"));
        }
    }
}
