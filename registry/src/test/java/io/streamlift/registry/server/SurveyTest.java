package io.streamlift.registry.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.registry.raft.Floor;
import io.streamlift.registry.wire.LogEnd;
import io.streamlift.registry.wire.Peer;
import io.streamlift.registry.wire.Standing;
import io.streamlift.registry.wire.Standing.Phase;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class SurveyTest {
    private static final List<Peer> TWO = List.of(peer("a"), peer("b"));
    private static final List<Peer> THREE = List.of(peer("a"), peer("b"), peer("c"));

    private static Peer peer(String name) {
        return new Peer(name + "@1", name + ":1");
    }

    private static Standing member(
            String name, long term, LogEnd log, List<Peer> voters, List<Peer> former, List<Peer> settled) {
        return new Standing(peer(name), 1, Phase.WAITING, new UUID(1, 1), term, log, voters, former, settled);
    }

    private static Standing member(String name, long term, LogEnd log) {
        return member(name, term, log, THREE, List.of(), THREE);
    }

    private static Standing blank(String name) {
        return Standing.withoutData(Peer.fresh(name, name + ":1"), Phase.BLANK);
    }

    @Test
    void aMajorityIsNotEnoughWhileAVoterIsUnheard() {
        Survey survey = new Survey(List.of(member("a", 2, new LogEnd(2, 50)), member("b", 2, new LogEnd(2, 50))));
        assertThat(survey.missing()).containsExactly("c");
        assertThat(survey.floor()).isEmpty();
    }

    @Test
    void theFloorIsTheLatestTermAndTheBestLogByTermBeforeLength() {
        Survey survey = new Survey(List.of(
                member("a", 7, new LogEnd(1, 90)),
                member("b", 1, new LogEnd(1, 80)),
                member("c", 2, new LogEnd(2, 10))));
        assertThat(survey.floor()).contains(new Floor(7, new LogEnd(2, 10)));
    }

    @Test
    void aSuspendedMemberIsExcusedOnlyOnceThatIsCommitted() {
        Standing old = member("b", 1, new LogEnd(1, 5));
        LogEnd log = new LogEnd(1, 50);
        assertThat(new Survey(List.of(member("a", 1, log, TWO, List.of(), THREE), old)).missing())
                .containsExactly("c");
        assertThat(new Survey(List.of(member("a", 1, log, TWO, List.of(), TWO), old)).floor())
                .contains(new Floor(1, log));
    }

    @Test
    void whatOnlyAJoiningMemberHoldsSetsNoBar() {
        LogEnd log = new LogEnd(1, 50);
        Survey survey = new Survey(List.of(
                member("a", 1, log, TWO, List.of(), TWO),
                member("b", 1, log, TWO, List.of(), TWO),
                member("c", 1, new LogEnd(1, 51), THREE, TWO, TWO)));
        assertThat(survey.floor()).contains(new Floor(1, log));
    }

    @Test
    void oneDiskOfThreeMayLackCommittedEntriesButOneOfTwoCannot() {
        LogEnd log = new LogEnd(1, 90);
        assertThat(new Survey(List.of(member("a", 1, log), blank("b"), blank("c"))).floor())
                .isEmpty();
        Standing wiped = blank("b");
        Survey pair = new Survey(List.of(member("a", 1, log, TWO, List.of(), TWO), wiped));
        assertThat(pair.floor()).isPresent();
        assertThat(pair.seatFor(wiped)).contains(peer("b"));
    }

    @Test
    void aBlankMemberStaysOutOfAnElectionThatCanDoWithoutIt() {
        Standing wiped = blank("c");
        Survey survey = new Survey(List.of(member("a", 1, new LogEnd(1, 9)), member("b", 1, new LogEnd(1, 5)), wiped));
        assertThat(survey.seatFor(wiped)).isEmpty();
    }

    private static Standing as(Peer peer, Standing was) {
        return new Standing(
                peer,
                2,
                was.phase(),
                was.group(),
                was.term(),
                was.log(),
                was.voters(),
                was.formerVoters(),
                was.settledVoters());
    }

    @Test
    void neitherAReplacementNorACopyOfTheDirectoryVotesUnderTheIdAtAnotherAddress() {
        Standing a = member("a", 1, new LogEnd(1, 9), TWO, List.of(), TWO);
        Standing replacement = Standing.withoutData(Peer.fresh("b", "elsewhere:1"), Phase.BLANK);
        Standing copy = as(new Peer("b@1", "elsewhere:1"), a);
        for (Standing b : List.of(replacement, copy)) {
            Survey survey = new Survey(List.of(a, b));
            assertThat(survey.seatFor(b)).isEmpty();
            assertThat(survey.votersAfterMove(b)).isEmpty();
            Peer successor = survey.votersAfterMove(a).orElseThrow().getLast();
            assertThat(successor.address()).isEqualTo("elsewhere:1");
            assertThat(successor.id()).startsWith("b@").isNotEqualTo("b@1");
            assertThat(new Survey(List.of(a, b, as(peer("b"), a))).votersAfterMove(a))
                    .isEmpty();
        }
    }

    @Test
    void aMemberThatTheOthersCouldOutvoteChangesNoVotersByItself() {
        LogEnd log = new LogEnd(1, 9);
        Standing replacement = Standing.withoutData(Peer.fresh("b", "elsewhere:1"), Phase.BLANK);
        for (Standing a : List.of(member("a", 1, log), member("a", 1, log, TWO, List.of(), THREE))) {
            assertThat(new Survey(List.of(a, replacement, member("c", 1, log))).votersAfterMove(a))
                    .isEmpty();
        }
    }

    @Test
    void aPredecessorThatHasComeBackDoesNotAnswerForItsSuccessor() {
        Standing a = member("a", 1, new LogEnd(1, 9));
        Standing predecessor = as(new Peer("b@0", "elsewhere:1"), member("b", 1, new LogEnd(1, 5)));
        assertThat(new Survey(List.of(a, predecessor, member("c", 1, new LogEnd(1, 9)))).missing())
                .containsExactly("b");
    }

    @Test
    void onlyTheBestLogGoesOnAloneAndNotWhileAMemberThatIsExpectedMayHaveMore() {
        Standing a = member("a", 1, new LogEnd(1, 9));
        assertThat(new Survey(List.of(a, blank("b"))).mayGoOnAlone(a, 3)).isFalse();
        assertThat(new Survey(List.of(a, blank("b"), blank("c"))).mayGoOnAlone(a, 3))
                .isTrue();
        assertThat(new Survey(List.of(a)).mayGoOnAlone(a, 1)).isTrue();
        assertThat(new Survey(List.of(a, member("b", 1, new LogEnd(1, 5)))).mayGoOnAlone(a, 2))
                .isFalse();

        Standing oneOfTwo = member("a", 1, new LogEnd(1, 9), TWO, List.of(), TWO);
        Standing suspended = member("c", 1, new LogEnd(1, 5));
        assertThat(new Survey(List.of(oneOfTwo)).mayGoOnAlone(oneOfTwo, 3)).isFalse();
        assertThat(new Survey(List.of(oneOfTwo, suspended)).mayGoOnAlone(oneOfTwo, 3))
                .isTrue();
        assertThat(new Survey(List.of(oneOfTwo, suspended)).mayGoOnAlone(suspended, 2))
                .isFalse();
    }
}
