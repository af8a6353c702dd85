package io.streamlift.workload.check;

import static io.streamlift.workload.check.Checker.ANY_POSITION;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.workload.Examples;
import io.streamlift.workload.format.Payloads;
import io.streamlift.workload.format.Population;
import io.streamlift.workload.format.Share;
import io.streamlift.workload.format.Workload;
import io.streamlift.workload.format.WorkloadFile;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Plays a store that misbehaves, on a stream with three preloaded events, and expects each check to notice. */
class CheckerTest {
    private static final int STREAM = 4;

    private final Workload workload = WorkloadFile.parse(Examples.QUIET);
    private final Payloads payloads = new Payloads(workload);
    private final Violations violations = new Violations();
    private final Checker checker = new Checker(new Population(workload, 1), payloads, Share.WHOLE, violations);
    private final int first = checker.sending(STREAM, ANY_POSITION, 1234);
    private final int second = checker.sending(STREAM, ANY_POSITION, 5678);

    @Test
    void anHonestStorePasses() {
        int winner = checker.sending(STREAM, 4, 0);
        int loser = checker.sending(STREAM, 4, 0);
        assertThat(checker.shown(STREAM, 3, at(3, first)))
                .as("shown before it is acknowledged")
                .isEqualTo(1234);
        checker.acknowledged(first, 3);
        checker.acknowledged(winner, 4);
        checker.conflicted(loser, 5);
        checker.page(STREAM, 2, true, List.of(at(3, first), preloaded(2), preloaded(1)));
        assertThat(failuresWithLog(first, winner)).isEmpty();
    }

    @Test
    void anAppendOfUnknownOutcomeMayBeStoredOnceButNotTwice() {
        assertThat(failuresWithLog(second)).isEmpty();
        checker.stored(STREAM, 4, at(4, second));
        assertThat(failures()).containsExactly(Check.ACKNOWLEDGED);
    }

    @Test
    void aMissingEventFails() {
        checker.acknowledged(first, 3);
        assertThat(failuresWithLog(second)).containsExactly(Check.ACKNOWLEDGED);
    }

    @Test
    void aStreamThatComesBackEmptyFails() {
        checker.storedEnd(STREAM, 0);
        assertThat(failures()).containsExactly(Check.ACKNOWLEDGED);
    }

    @Test
    void aStreamThatStartsAgainFails() {
        checker.acknowledged(first, 0);
        assertThat(failures()).containsExactly(Check.ACKNOWLEDGED);
    }

    @Test
    void aMovedEventFails() {
        checker.acknowledged(first, 3);
        assertThat(failuresWithLog(second, first)).containsExactly(Check.ACKNOWLEDGED);
    }

    @Test
    void anAlteredEventFails() {
        StoredEvent altered = preloaded(1);
        altered.event().data()[altered.event().data().length - 1] ^= 1;
        checker.stored(STREAM, 1, altered);
        assertThat(failures()).containsExactly(Check.ACKNOWLEDGED);
    }

    @Test
    void anotherStreamsEventFails() {
        checker.shown(STREAM, 1, new StoredEvent(1, 0, payloads.event(STREAM + 1, 1)));
        assertThat(failures()).containsExactly(Check.READS);
    }

    @Test
    void aGapInAPageFails() {
        checker.page(STREAM, 2, false, List.of(preloaded(2), preloaded(0)));
        assertThat(failures()).containsExactly(Check.READS);
    }

    @Test
    void eventsInTheWrongOrderFail() {
        checker.shown(STREAM, 1, new StoredEvent(1, 0, payloads.event(STREAM, 2)));
        assertThat(failures()).containsExactly(Check.READS);
    }

    @Test
    void aReadOfTheTailThatMissesAnAcknowledgedAppendFails() {
        checker.page(STREAM, 3, true, List.of(preloaded(2)));
        assertThat(failures()).containsExactly(Check.READS);
    }

    @Test
    void aShownEventThatTheFinalLogLacksFails() {
        checker.shown(STREAM, 3, at(3, first));
        assertThat(failuresWithLog(second)).containsExactly(Check.READS);
    }

    @Test
    void aConflictWithNoRivalFails() {
        checker.conflicted(checker.sending(STREAM, 3, 0), 3);
        assertThat(failures()).containsExactly(Check.READS);
    }

    @Test
    void twoWinnersFail() {
        int one = checker.sending(STREAM, 3, 0);
        int other = checker.sending(STREAM, 3, 0);
        checker.acknowledged(one, 3);
        checker.acknowledged(other, 3);
        assertThat(failuresWithLog(one)).containsExactly(Check.ACKNOWLEDGED, Check.ONE_WINNER);
    }

    @Test
    void aConditionalAppendStoredElsewhereFails() {
        assertThat(failuresWithLog(first, checker.sending(STREAM, 3, 0))).containsExactly(Check.ONE_WINNER);
    }

    @Test
    void aRefusedEventInTheLogFails() {
        checker.refused(first);
        assertThat(failuresWithLog(first)).containsExactly(Check.REFUSED);
    }

    @Test
    void aLostStreamIsExcused() {
        checker.acknowledged(first, 3);
        checker.streams().excuse(STREAM);
        checker.finish();
        assertThat(failures()).isEmpty();
    }

    private List<Check> failuresWithLog(int... tickets) {
        for (int i = 0; i < tickets.length; i++) {
            checker.stored(STREAM, 3 + i, at(3 + i, tickets[i]));
        }
        checker.storedEnd(STREAM, 3 + tickets.length);
        checker.finish();
        return failures();
    }

    private List<Check> failures() {
        return violations.findings().stream()
                .filter(finding -> finding.violations() > 0)
                .map(Violations.Finding::check)
                .toList();
    }

    private StoredEvent at(long position, int ticket) {
        return new StoredEvent(position, 0, checker.eventOf(ticket));
    }

    private StoredEvent preloaded(long position) {
        return new StoredEvent(position, 0, payloads.event(STREAM, position));
    }
}
