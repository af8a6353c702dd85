package io.streamlift.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.Ticket;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What an append is finally told, after attempts that went wrong in each way. */
class OutcomeTest {
    private final ScriptedCluster cluster = new ScriptedCluster(3);

    @Test
    void onlyRefusalsEndInRefusedAndComeNoFasterThanTheBackOff() {
        allNodesFail(ErrorCode.REFUSED);

        assertThat(codeOf(cluster.append())).isEqualTo(ErrorCode.REFUSED);

        assertThat(cluster.nowMillis()).isBetween(30_000L, 30_100L);
        assertThat(cluster.seen).hasSizeBetween(30_000 / 260, 10 + 30_000 / 125);
    }

    @Test
    void aNodeThatWasNeverReachedCannotHaveStoredIt() {
        cluster.node(1).kill();
        allNodesFail(ErrorCode.REFUSED);

        assertThat(codeOf(cluster.append())).isEqualTo(ErrorCode.REFUSED);
    }

    /** The registry rejects the removal of a member that it does not have, even if an earlier attempt is the reason. */
    @Test
    void anAdminRequestThatMayHaveTakenEffectIsNotReportedAsRejected() {
        RegistryReply rejected = new RegistryReply.Rejected("there is no registry member named 'r3'");

        assertThat(removeMember(rejected)).extracting("reply").isEqualTo(rejected);
        assertThat(removeMember(new RegistryReply.Unavailable("timed out"), rejected))
                .isInstanceOfSatisfying(Response.Failure.class, failure -> {
                    assertThat(failure.code()).isEqualTo(ErrorCode.UNKNOWN);
                    assertThat(failure.message()).contains("no registry member");
                });
    }

    @Test
    void anAdminRequestThatIsPutOffGivesTheReasonAndBlamesNoSilence() {
        String reason = "the revocation is recorded, but has reached only 1 of 3 nodes";
        for (int id = 1; id <= 3; id++) {
            cluster.node(id)
                    .answers(request -> new Response.Administered(request.id(), new RegistryReply.Unavailable(reason)));
        }
        List<Response> answers = new ArrayList<>();

        cluster.client.administer(new AdminRequest.Status(), ScriptedCluster.TIMEOUT_MILLIS, answers::add);

        assertThat(((Response.Failure) cluster.await(answers)).message())
                .endsWith(reason)
                .doesNotContain("did not answer");
    }

    /** The client has open connections only to the others, and prefers those. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void anAdminRequestFindsTheOnlyNodeThatReachesTheRegistry(int sound) {
        ScriptedCluster five = new ScriptedCluster(5);
        for (int id = 1; id <= 5; id++) {
            RegistryReply reply =
                    id == sound ? new RegistryReply.Done("done") : new RegistryReply.Unavailable("cut off");
            five.node(id).answers(request -> new Response.Administered(request.id(), reply));
        }
        List<Response> answers = new ArrayList<>();

        five.client.administer(new AdminRequest.Status(), ScriptedCluster.TIMEOUT_MILLIS, answers::add);

        assertThat(five.await(answers)).isInstanceOf(Response.Administered.class);
    }

    @Test
    void anAttemptThatTheDeadlineCutsShortDoesNotHideWhyTheRequestWasPutOff() {
        Iterator<RegistryReply> replies = List.<RegistryReply>of(new RegistryReply.Unavailable("the reason"))
                .iterator();
        for (int id = 1; id <= 3; id++) {
            cluster.node(id).script = request ->
                    replies.hasNext() ? List.of(new Response.Administered(request.id(), replies.next())) : List.of();
        }
        List<Response> answers = new ArrayList<>();

        cluster.client.administer(new AdminRequest.RevokeToken(1), 8_000, answers::add);

        assertThat(((Response.Failure) cluster.await(answers)).message()).contains("the reason");
    }

    @Test
    void norDoTheRedirectsOfOtherNodes() {
        for (int id = 1; id <= 3; id++) {
            cluster.node(id).answers(request -> new Response.Redirect(request.id(), StreamRecord.NONE, 0, false));
        }
        Function<Request, List<Response>> redirects = cluster.node(1).script;
        cluster.node(1).script = request -> {
            cluster.node(1).script = redirects;
            return List.of(new Response.Failure(request.id(), ErrorCode.REFUSED, "the reason"));
        };

        assertThat(((Response.Failure) cluster.append()).message()).startsWith("time ran out: the reason");
    }

    @Test
    void anAdminChangeIsRepeatedUnderTheTicketThatItWasGiven() {
        Ticket ticket = new Ticket(7, 7, 0, 3);
        List<AdminRequest> sent = new ArrayList<>();
        Iterator<RegistryReply> replies = List.<RegistryReply>of(
                        new RegistryReply.Ticketed(0, ticket),
                        new RegistryReply.Unavailable("timed out"),
                        new RegistryReply.Done("done"))
                .iterator();
        for (int id = 1; id <= 3; id++) {
            cluster.node(id).answers(request -> {
                sent.add(((Request.Administer) request).request());
                return new Response.Administered(request.id(), replies.next());
            });
        }
        AdminRequest.PauseWave pause = new AdminRequest.PauseWave(1);
        List<Response> answers = new ArrayList<>();

        cluster.client.administer(pause, ScriptedCluster.TIMEOUT_MILLIS, answers::add);

        assertThat(cluster.await(answers)).extracting("reply").isEqualTo(new RegistryReply.Done("done"));
        AdminRequest ticketed = new AdminRequest.Ordered(ticket, pause);
        assertThat(sent).containsExactly(new AdminRequest.Ordered(Ticket.NONE, pause), ticketed, ticketed);
    }

    private Response removeMember(RegistryReply... replies) {
        Iterator<RegistryReply> next = List.of(replies).iterator();
        for (int id = 1; id <= 3; id++) {
            cluster.node(id).answers(request -> new Response.Administered(request.id(), next.next()));
        }
        List<Response> answers = new ArrayList<>();
        cluster.client.administer(new AdminRequest.RemoveMember("r3"), ScriptedCluster.TIMEOUT_MILLIS, answers::add);
        return cluster.await(answers);
    }

    @Test
    void aConnectionThatBrokeAfterSendingRulesOutRefused() {
        assertThat(codeOf(afterOneLostAttempt(Request.ANY_POSITION, () -> allNodesFail(ErrorCode.REFUSED))))
                .isEqualTo(ErrorCode.UNKNOWN);
    }

    @Test
    void anUnknownAnswerRulesOutRefused() {
        allNodesFail(ErrorCode.REFUSED);
        answerOnceThenRefuse(request -> List.of(new Response.Failure(request.id(), ErrorCode.UNKNOWN, "stalled")));

        assertThat(codeOf(cluster.append())).isEqualTo(ErrorCode.UNKNOWN);
    }

    @Test
    void aRedirectThatMayHaveStoredItRulesOutRefused() {
        allNodesFail(ErrorCode.REFUSED);
        answerOnceThenRefuse(request -> List.of(new Response.Redirect(request.id(), StreamRecord.NONE, 2, true)));

        assertThat(codeOf(cluster.append())).isEqualTo(ErrorCode.UNKNOWN);
    }

    @Test
    void anAttemptThatALiveNodeNeverAnsweredIsRepeatedAndRulesOutRefused() {
        allNodesFail(ErrorCode.REFUSED);
        answerOnceThenRefuse(request -> List.of());

        assertThat(codeOf(cluster.append())).isEqualTo(ErrorCode.UNKNOWN);

        assertThat(cluster.seen.get(1).atMillis() - cluster.seen.get(0).atMillis())
                .isBetween(3_000L, 3_100L);
    }

    @Test
    void aRetryCarriesTheSameEventsAndGetsItsAnswer() {
        Response answer = afterOneLostAttempt(0, () -> cluster.node(2).appends());

        assertThat(answer).isInstanceOf(Response.Appended.class);
        List<Request.Append> attempts = cluster.requests(Request.Append.class);
        assertThat(attempts).hasSize(2);
        assertThat(attempts.get(1).events().bytes())
                .isEqualTo(attempts.get(0).events().bytes());
        assertThat(attempts.get(1).expected()).isZero();
    }

    @Test
    void aLostStreamIsReportedAtOnceUnlessTheAppendMayBeInIt() {
        allNodesFail(ErrorCode.LOST);
        assertThat(codeOf(cluster.append())).isEqualTo(ErrorCode.LOST);
        assertThat(cluster.seen).hasSize(1);

        cluster.node(1).saysNothing();
        assertThat(codeOf(afterOneLostAttempt(0, () -> {}))).isEqualTo(ErrorCode.UNKNOWN);
    }

    @ParameterizedTest
    @EnumSource
    void noErrorSaysThatALostAttemptStoredNothing(ErrorCode code) {
        assertThat(codeOf(afterOneLostAttempt(0, () -> allNodesFail(code)))).isEqualTo(ErrorCode.UNKNOWN);
    }

    @Test
    void aStreamPastTheExpectedPositionShutsOutALostAttempt() {
        Response answer = afterOneLostAttempt(5, () -> endsAt(6));

        assertThat(answer).isInstanceOf(Response.WrongPosition.class);
    }

    @Test
    void aStreamShortOfTheExpectedPositionDoesNot() {
        assertThat(codeOf(afterOneLostAttempt(5, () -> endsAt(4)))).isEqualTo(ErrorCode.UNKNOWN);
    }

    @Test
    void nothingIsSentAfterTheDeadlineEvenByAClientThatWasFrozen() {
        cluster.node(1).appends();
        cluster.append();
        cluster.seen.clear();

        List<Response> answers = cluster.startAppend(ScriptedCluster.STREAM, Request.ANY_POSITION);
        cluster.freezeClient(200_000);

        assertThat(codeOf(cluster.await(answers))).isEqualTo(ErrorCode.REFUSED);
        cluster.run(100);
        assertThat(cluster.seen).isEmpty();
    }

    @Test
    void aDeadlineThatPassesBetweenRoutingAndSendingStopsTheSending() {
        cluster.node(1).appends();
        cluster.append();
        cluster.seen.clear();

        List<Response> answers = new ArrayList<>();
        cluster.client.append(ScriptedCluster.STREAM, 0, ScriptedCluster.events(1), 1, answers::add);
        cluster.freezeClient(2);

        assertThat(codeOf(cluster.await(answers))).isEqualTo(ErrorCode.REFUSED);
        assertThat(cluster.seen).isEmpty();
    }

    @Test
    void closingTellsSentFromUnsent() {
        List<Response> sent = cluster.startAppend(ScriptedCluster.STREAM, Request.ANY_POSITION);
        cluster.run(100);
        List<Response> unsent = cluster.startAppend(ScriptedCluster.STREAM, Request.ANY_POSITION);

        cluster.client.close();

        assertThat(codeOf(cluster.await(sent))).isEqualTo(ErrorCode.UNKNOWN);
        assertThat(codeOf(cluster.await(unsent))).isEqualTo(ErrorCode.REFUSED);
        assertThat(codeOf(cluster.append())).isEqualTo(ErrorCode.REFUSED);
    }

    @Test
    void pipelinedAppendsKeepTheirOrderWhenTheyMoveTogether() {
        IntStream.range(0, 100).forEach(i -> cluster.startAppend(ScriptedCluster.STREAM, i));
        cluster.run(100);
        cluster.seen.clear();

        cluster.node(1).kill();
        cluster.run(100);

        assertThat(cluster.requests(Request.Append.class))
                .extracting(Request.Append::expected)
                .hasSize(100)
                .isSorted();
    }

    private Response afterOneLostAttempt(long expected, Runnable then) {
        List<Response> answers = cluster.startAppend(ScriptedCluster.STREAM, expected);
        cluster.run(100);
        cluster.node(1).kill();
        then.run();
        return cluster.await(answers);
    }

    private void answerOnceThenRefuse(Function<Request, List<Response>> first) {
        cluster.node(1).script = request -> {
            cluster.node(1).fails(ErrorCode.REFUSED);
            return first.apply(request);
        };
    }

    private void endsAt(long position) {
        cluster.node(2).answers(request -> new Response.WrongPosition(request.id(), position));
    }

    private void allNodesFail(ErrorCode code) {
        IntStream.of(1, 2, 3).forEach(id -> cluster.node(id).fails(code));
    }

    private static ErrorCode codeOf(Response answer) {
        assertThat(answer).isInstanceOf(Response.Failure.class);
        return ((Response.Failure) answer).code();
    }
}
