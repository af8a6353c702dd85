package io.streamlift.registry.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.registry.raft.VoteWatermark;
import io.streamlift.registry.wire.LogEnd;
import io.streamlift.registry.wire.MemberState;
import io.streamlift.registry.wire.MemberState.Phase;
import io.streamlift.registry.wire.Peer;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class RejoinSurveyTest {
    private static final List<Peer> TWO = List.of(peer("a"), peer("b"));
    private static final List<Peer> THREE = List.of(peer("a"), peer("b"), peer("c"));

    private static Peer peer(String name) {
        return new Peer(name + "@1", name + ":1");
    }

    private static MemberState member(
            String name, long term, LogEnd log, List<Peer> voters, List<Peer> former, List<Peer> settled) {
        return new MemberState(peer(name), 1, Phase.WAITING, new UUID(1, 1), term, log, voters, former, settled);
    }

    private static MemberState member(String name, long term, LogEnd log) {
        return member(name, term, log, THREE, List.of(), THREE);
    }

    private static MemberState blank(String name) {
        return MemberState.withoutData(Peer.fresh(name, name + ":1"), Phase.BLANK);
    }

    @Test
    void aMajorityIsNotEnoughWhileAVoterIsUnheard() {
        RejoinSurvey survey =
                new RejoinSurvey(List.of(member("a", 2, new LogEnd(2, 50)), member("b", 2, new LogEnd(2, 50))));
        assertThat(survey.missing()).containsExactly("c");
        assertThat(survey.floor()).isEmpty();
    }

    @Test
    void theFloorIsTheLatestTermAndTheBestLogByTermBeforeLength() {
        RejoinSurvey survey = new RejoinSurvey(List.of(
                member("a", 7, new LogEnd(1, 90)),
                member("b", 1, new LogEnd(1, 80)),
                member("c", 2, new LogEnd(2, 10))));
        assertThat(survey.floor()).contains(new VoteWatermark(7, new LogEnd(2, 10)));
    }

    @Test
    void aSuspendedMemberIsExcusedOnlyOnceThatIsCommitted() {
        MemberState old = member("b", 1, new LogEnd(1, 5));
        LogEnd log = new LogEnd(1, 50);
        assertThat(new RejoinSurvey(List.of(member("a", 1, log, TWO, List.of(), THREE), old)).missing())
                .containsExactly("c");
        assertThat(new RejoinSurvey(List.of(member("a", 1, log, TWO, List.of(), TWO), old)).floor())
                .contains(new VoteWatermark(1, log));
    }

    @Test
    void whatOnlyAJoiningMemberHoldsSetsNoBar() {
        LogEnd log = new LogEnd(1, 50);
        RejoinSurvey survey = new RejoinSurvey(List.of(
                member("a", 1, log, TWO, List.of(), TWO),
                member("b", 1, log, TWO, List.of(), TWO),
                member("c", 1, new LogEnd(1, 51), THREE, TWO, TWO)));
        assertThat(survey.floor()).contains(new VoteWatermark(1, log));
    }

    @Test
    void oneDiskOfThreeMayLackCommittedEntriesButOneOfTwoCannot() {
        LogEnd log = new LogEnd(1, 90);
        assertThat(new RejoinSurvey(List.of(member("a", 1, log), blank("b"), blank("c"))).floor())
                .isEmpty();
        MemberState wiped = blank("b");
        RejoinSurvey pair = new RejoinSurvey(List.of(member("a", 1, log, TWO, List.of(), TWO), wiped));
        assertThat(pair.floor()).isPresent();
        assertThat(pair.seatFor(wiped)).contains(peer("b"));
    }

    @Test
    void aBlankMemberStaysOutOfAnElectionThatCanDoWithoutIt() {
        MemberState wiped = blank("c");
        RejoinSurvey survey =
                new RejoinSurvey(List.of(member("a", 1, new LogEnd(1, 9)), member("b", 1, new LogEnd(1, 5)), wiped));
        assertThat(survey.seatFor(wiped)).isEmpty();
    }

    private static MemberState as(Peer peer, MemberState was) {
        return new MemberState(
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
        MemberState a = member("a", 1, new LogEnd(1, 9), TWO, List.of(), TWO);
        MemberState replacement = MemberState.withoutData(Peer.fresh("b", "elsewhere:1"), Phase.BLANK);
        MemberState copy = as(new Peer("b@1", "elsewhere:1"), a);
        for (MemberState b : List.of(replacement, copy)) {
            RejoinSurvey survey = new RejoinSurvey(List.of(a, b));
            assertThat(survey.seatFor(b)).isEmpty();
            assertThat(survey.votersAfterMove(b)).isEmpty();
            Peer successor = survey.votersAfterMove(a).orElseThrow().getLast();
            assertThat(successor.address()).isEqualTo("elsewhere:1");
            assertThat(successor.id()).startsWith("b@").isNotEqualTo("b@1");
            assertThat(new RejoinSurvey(List.of(a, b, as(peer("b"), a))).votersAfterMove(a))
                    .isEmpty();
        }
    }

    @Test
    void aMemberThatTheOthersCouldOutvoteChangesNoVotersByItself() {
        LogEnd log = new LogEnd(1, 9);
        MemberState replacement = MemberState.withoutData(Peer.fresh("b", "elsewhere:1"), Phase.BLANK);
        for (MemberState a : List.of(member("a", 1, log), member("a", 1, log, TWO, List.of(), THREE))) {
            assertThat(new RejoinSurvey(List.of(a, replacement, member("c", 1, log))).votersAfterMove(a))
                    .isEmpty();
        }
    }

    @Test
    void aPredecessorThatHasComeBackDoesNotAnswerForItsSuccessor() {
        MemberState a = member("a", 1, new LogEnd(1, 9));
        MemberState predecessor = as(new Peer("b@0", "elsewhere:1"), member("b", 1, new LogEnd(1, 5)));
        assertThat(new RejoinSurvey(List.of(a, predecessor, member("c", 1, new LogEnd(1, 9)))).missing())
                .containsExactly("b");
    }

    @Test
    void onlyTheBestLogGoesOnAloneAndNotWhileAMemberThatIsExpectedMayHaveMore() {
        MemberState a = member("a", 1, new LogEnd(1, 9));
        assertThat(new RejoinSurvey(List.of(a, blank("b"))).mayGoOnAlone(a, 3)).isFalse();
        assertThat(new RejoinSurvey(List.of(a, blank("b"), blank("c"))).mayGoOnAlone(a, 3))
                .isTrue();
        assertThat(new RejoinSurvey(List.of(a)).mayGoOnAlone(a, 1)).isTrue();
        assertThat(new RejoinSurvey(List.of(a, member("b", 1, new LogEnd(1, 5)))).mayGoOnAlone(a, 2))
                .isFalse();

        MemberState oneOfTwo = member("a", 1, new LogEnd(1, 9), TWO, List.of(), TWO);
        MemberState suspended = member("c", 1, new LogEnd(1, 5));
        assertThat(new RejoinSurvey(List.of(oneOfTwo)).mayGoOnAlone(oneOfTwo, 3))
                .isFalse();
        assertThat(new RejoinSurvey(List.of(oneOfTwo, suspended)).mayGoOnAlone(oneOfTwo, 3))
                .isTrue();
        assertThat(new RejoinSurvey(List.of(oneOfTwo, suspended)).mayGoOnAlone(suspended, 2))
                .isFalse();
    }
}
