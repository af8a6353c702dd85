package io.streamlift.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StreamRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** Changes of retention, against a leader that follows the rules but loses answers and is raced. */
class RetainTest {
    private static final RetentionChange DELETE = new RetentionChange(Request.END, null, false);
    private static final RetentionChange DELETE_FOR_GOOD = new RetentionChange(Request.END, null, true);

    private final ScriptedCluster cluster = new ScriptedCluster(3);
    private final Queue<UnaryOperator<Response>> afterProposals = new ArrayDeque<>();
    private StreamRecord record = new StreamRecord(1, NodeList.of(1, 2, 3), NodeList.EMPTY);
    private long end = 10;
    private Runnable afterAsking = () -> {};

    RetainTest() {
        for (int node = 1; node <= 3; node++) {
            cluster.node(node).answers(request -> lead((Request.Retain) request));
        }
    }

    @Test
    void aDeletionWhoseAnswerIsLostTakesNoLaterEvents() {
        loseAnAnswerAnd(() -> end = 12);

        assertThat(run(Request.ANY_POSITION, DELETE)).isInstanceOf(Response.Retained.class);

        assertThat(record.retention().firstPosition()).isEqualTo(10);
        assertThat(record.epoch()).isEqualTo(2);
    }

    @Test
    void aConditionalDeletionThatWorkedIsNotReportedAsAConflict() {
        loseAnAnswerAnd(() -> end = 12);

        // Another caller's truncation after those appends would have left the same record.
        assertThat(((Response.Failure) run(10, DELETE)).code()).isEqualTo(ErrorCode.UNKNOWN);
    }

    @Test
    void itSucceedsIfTheStreamStillEndsThere() {
        loseAnAnswerAnd(() -> {});

        assertThat(run(10, DELETE)).isInstanceOf(Response.Retained.class);
    }

    @Test
    void anotherCallersDeletionDoesNotMeetAConditionThatFailed() {
        afterAsking = () -> {
            end = 11;
            record = record.retaining(Retention.EVERYTHING.from(11));
        };

        assertThat(run(10, DELETE)).isEqualTo(new Response.WrongPosition(0, 11));
    }

    @Test
    void norDoesAnotherCallersDeletionForGood() {
        afterAsking = () -> record = record.retaining(new Retention(11, 0, 0, true));

        assertThat(((Response.Failure) run(10, DELETE_FOR_GOOD)).code()).isEqualTo(ErrorCode.DELETED);
    }

    @Test
    void anAppendBetweenAskingAndProposingIsAConflict() {
        afterAsking = () -> end = 11;

        assertThat(run(10, DELETE)).isEqualTo(new Response.WrongPosition(0, 11));
        assertThat(record.retention()).isEqualTo(Retention.EVERYTHING);
    }

    @Test
    void aConflictAfterLimitsThatMayHaveBeenInForceIsUnknown() {
        loseAnAnswerAnd(() -> {
            record = record.retaining(record.retention().from(7));
            record = record.retaining(new Retention(7, 0, 0, false));
            end = 11;
        });

        assertThat(((Response.Failure) run(10, keep(3))).code()).isEqualTo(ErrorCode.UNKNOWN);
    }

    @Test
    void limitsThatMayHaveBeenInForceAreNotSetAgainOverLaterOnes() {
        loseAnAnswerAnd(() -> record = record.retaining(new Retention(7, 0, 0, false)));

        assertThat(((Response.Failure) run(Request.ANY_POSITION, keep(3))).code())
                .isEqualTo(ErrorCode.UNKNOWN);
        assertThat(record.retention().maxCount()).isEqualTo(Retention.UNLIMITED);
    }

    @Test
    void limitsThatNoAttemptCanHaveSetAreSetHoweverManyEpochsHaveGoneBy() {
        afterAsking = () -> record = record.retaining(record.retention()).retaining(record.retention());

        assertThat(run(Request.ANY_POSITION, keep(3))).isInstanceOf(Response.Retained.class);
        assertThat(record.retention().maxCount()).isEqualTo(3);
    }

    @Test
    void aChangeForOneEpochIsMadeInNoOther() {
        afterAsking = () -> record = record.retaining(record.retention());

        assertThat(run(Request.ANY_POSITION, keep(3).onlyIn(1)))
                .isInstanceOfSatisfying(
                        Response.Retained.class, met -> assertThat(met.made()).isFalse());
        assertThat(record.retention()).isEqualTo(Retention.EVERYTHING);
    }

    @Test
    void limitsThatMayHaveBeenInForceAreNotAnsweredDeleted() {
        loseAnAnswerAnd(() -> record = record.retaining(new Retention(10, 0, 3, true)));

        assertThat(((Response.Failure) run(Request.ANY_POSITION, keep(3))).code())
                .isEqualTo(ErrorCode.UNKNOWN);
    }

    @Test
    void aChangeThatIsOvertakenIsMadeOnTopOfTheOther() {
        afterAsking = () -> record = record.retaining(Retention.EVERYTHING.from(4));

        run(Request.ANY_POSITION, keep(3));

        assertThat(record.retention()).isEqualTo(new Retention(4, 0, 3, false));
    }

    /** The leader adds what the limit has taken, as expired. */
    @Test
    void liftingALimitOrdersNoTruncation() {
        run(Request.ANY_POSITION, keep(3));
        run(Request.ANY_POSITION, keep(Retention.UNLIMITED));

        assertThat(record.retention()).isEqualTo(Retention.EVERYTHING);
    }

    @Test
    void deletingForGoodEndsUnknownIfItsAnswerIsLost() {
        loseAnAnswerAnd(() -> {});

        assertThat(((Response.Failure) run(10, DELETE_FOR_GOOD)).code()).isEqualTo(ErrorCode.UNKNOWN);
        assertThat(((Response.Failure) run(10, DELETE_FOR_GOOD)).code()).isEqualTo(ErrorCode.DELETED);
    }

    @Test
    void truncatingBeyondTheEndDeletesNothing() {
        Response answer = run(Request.ANY_POSITION, new RetentionChange(11, null, false));

        assertThat(((Response.Failure) answer).code()).isEqualTo(ErrorCode.INVALID);
        assertThat(record.epoch()).isEqualTo(1);
    }

    @Test
    void aStreamThatDoesNotExistIsCreatedByADeletionAndNotByAQuestion() {
        record = StreamRecord.NONE;
        end = 0;

        assertThat(run(0, RetentionChange.NONE)).isInstanceOf(Response.Retained.class);
        assertThat(record.exists()).isFalse();
        assertThat(run(0, DELETE)).isInstanceOf(Response.Retained.class);
        assertThat(record.exists()).isTrue();
        run(0, keep(3));
        assertThat(record.retention().maxCount()).isEqualTo(3);
    }

    private static RetentionChange keep(long count) {
        return new RetentionChange(0, new RetentionChange.Limits(Retention.UNLIMITED, count), false);
    }

    private Response run(long expected, RetentionChange change) {
        List<Response> answers = new ArrayList<>();
        cluster.client.retain(ScriptedCluster.STREAM, expected, change, ScriptedCluster.TIMEOUT_MILLIS, answers::add);
        return cluster.await(answers);
    }

    private void loseAnAnswerAnd(Runnable meanwhile) {
        afterProposals.add(answer -> {
            meanwhile.run();
            return new Response.Failure(answer.id(), ErrorCode.UNKNOWN, "lost");
        });
    }

    private Response lead(Request.Retain request) {
        if (record.retention().deleted()) {
            return new Response.Failure(request.id(), ErrorCode.DELETED, "deleted");
        }
        if (request.onlyAsks()) {
            Response answer = record.exists()
                    ? standing(request)
                    : new Response.Failure(request.id(), ErrorCode.NO_SUCH_STREAM, "none");
            afterAsking.run();
            return answer;
        }
        record = record.exists() ? record : record.movedTo(NodeList.of(1), NodeList.EMPTY);
        if (request.ifEpoch() == record.epoch() && (request.expected() < 0 || request.expected() == end)) {
            record = record.retaining(request.wanted());
        }
        return afterProposals.isEmpty()
                ? standing(request)
                : afterProposals.remove().apply(standing(request));
    }

    private Response standing(Request request) {
        return new Response.Retained(request.id(), record, record.retention().firstKept(end), end);
    }
}
