package io.streamlift.node.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.node.log.Ballot;
import io.streamlift.node.log.Lineage;
import io.streamlift.node.log.Point;
import io.streamlift.node.log.Run;
import io.streamlift.node.recovery.RecoveryPlan.Copy;
import io.streamlift.node.recovery.RecoveryPlan.Stretch;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.LastExclusion;
import io.streamlift.protocol.stream.Erasure;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryPlanTest {
    private static final StreamRecord RECORD = new StreamRecord(3, NodeList.of(1, 2, 3), NodeList.EMPTY);
    private static final Ballot DEPOSED = new Ballot(3, false, 1, 1, 1);
    private static final Ballot LATEST = new Ballot(3, false, 2, 2, 1);
    private static final Point END = new Point(LATEST, 100);

    /** Both have the first 40 events. Those from there to 50 were acknowledged, and the deposed leader's never were. */
    @Test
    void damageDoesNotLetTheTailOfADeposedLeaderReplaceAcknowledgedEventsUnasked() {
        Copy<String> stale = copy("stale", 3, 0, new Point(DEPOSED, 60), Point.START, stretch(0, DEPOSED, 60));
        Copy<String> damaged =
                copy("damaged", 3, 0, new Point(LATEST, 50), new Point(LATEST, 50), stretch(0, DEPOSED, 20));

        RecoveryPlan<String> plan = RecoveryPlan.of(RECORD, List.of(stale, damaged));

        assertThat(plan.reusesPositions()).isTrue();
        assertThat(plan.keepingPositions().keepsEvents()).isFalse();
        assertThat(plan.keepingPositions().reusesPositions()).isFalse();
        assertThat(plan.keepingPositions().end()).isGreaterThanOrEqualTo(50);
    }

    @Test
    void theCopyOfASyncNodeIsUnfinishedUntilItHasTheJointMark() {
        StreamRecord moving = new StreamRecord(3, NodeList.of(1), NodeList.of(1, 2, 3));
        Ballot joint = new Ballot(3, true, 1, 1, 1);
        Copy<String> part = copy("sync", 3, 0, new Point(DEPOSED, 1), new Point(DEPOSED, 1), stretch(0, DEPOSED, 1));
        Copy<String> whole = copy("sync", 3, 0, new Point(joint, 6), new Point(DEPOSED, 6), stretch(0, joint, 6));

        assertThat(RecoveryPlan.of(moving, List.of(part)).restsOnUnfinishedCopies("sync"::equals))
                .isTrue();
        assertThat(RecoveryPlan.of(moving, List.of(whole)).restsOnUnfinishedCopies("sync"::equals))
                .isFalse();
        assertThat(RecoveryPlan.of(moving, List.of(part, part.heldBy("directory")))
                        .restsOnUnfinishedCopies("sync"::equals))
                .isFalse();
    }

    @Test
    void anAbandonedCopyThatCannotBeReadIsNotTakenForTheEmptyOneThatARecoveryChose() {
        ForcedRecovery empty = new ForcedRecovery(4, ForcedRecovery.fingerprint(Point.START.rank()));
        StreamRecord record = new StreamRecord(4, NodeList.of(4), NodeList.EMPTY, Retention.EVERYTHING, empty);
        Point end = new Point(new Ballot(4, false, 1, 4, 1), 5);
        Copy<String> present = copy("present", 4, 0, end, end, new Stretch(0, end));
        Copy<String> old = copy("old", 3, 1_000, new Point(LATEST, 1_200), new Point(LATEST, 1_200));

        RecoveryPlan<String> plan = RecoveryPlan.of(record, List.of(present, old));

        assertThat(plan.firstPosition()).isZero();
        assertThat(plan.end()).isEqualTo(5);
        assertThat(plan.abandoned()).containsExactly(old);
    }

    /** The best log has only a later ballot's mark to add. */
    @Test
    void aWorseCopyWithTheSameEventsDoesNotMakeASoundBestOneLookDamaged() {
        Point earlier = new Point(DEPOSED, 100);
        Copy<String> worse = copy("worse", 3, 0, earlier, earlier, new Stretch(0, earlier));
        Copy<String> best = copy("best", 3, 0, END, earlier, new Stretch(0, END));

        RecoveryPlan<String> plan = RecoveryPlan.of(RECORD, List.of(worse, best));

        assertThat(plan.isDamaged()).isFalse();
        assertThat(shares(plan.keepingPositions())).containsExactly("best 0-100");
    }

    /** The best log has only a later ballot's mark to add, and nobody has told the other copy that its last event is committed. */
    @ParameterizedTest
    @ValueSource(ints = {99, 100})
    void aDamagedTailIsFilledFromACopyOfAnEarlierBallot(int committed) {
        Point earlier = new Point(DEPOSED, 100);
        Copy<String> sound = copy("sound", 3, 0, earlier, new Point(DEPOSED, committed), new Stretch(0, earlier));
        Copy<String> damaged = copy("damaged", 3, 0, END, earlier, stretch(0, DEPOSED, 60));

        RecoveryPlan<String> plan = RecoveryPlan.of(RECORD, List.of(damaged, sound));

        assertThat(shares(plan.keepingPositions())).containsExactly("sound 0-100");
        assertThat(plan.isDamaged()).isFalse();
    }

    /** The later ballot may have put another event in the place of the one that is not known to be committed. */
    @Test
    void butNotWithAnEventThatTheLaterBallotMayHaveReplaced() {
        Point earlier = new Point(DEPOSED, 100);
        Copy<String> sound = copy("sound", 3, 0, earlier, new Point(DEPOSED, 99), new Stretch(0, earlier));
        Copy<String> damaged = copy("damaged", 3, 0, END, END, stretch(0, DEPOSED, 60));

        RecoveryPlan<String> plan = RecoveryPlan.of(RECORD, List.of(damaged, sound));

        assertThat(plan.isDamaged()).isTrue();
        assertThat(plan.keepingPositions().keepsEvents()).isFalse();
    }

    @Test
    void theEventsAfterAHoleKeepTheirPositions() {
        Copy<String> damaged = copy("damaged", 3, 0, END, END, stretch(0, LATEST, 5), stretch(8, LATEST, 100));

        RecoveryPlan<String> plan = RecoveryPlan.of(RECORD, List.of(damaged));

        assertThat(plan.isDamaged()).isTrue();
        assertThat(shares(plan)).containsExactly("damaged 0-5");
        assertThat(shares(plan.keepingPositions())).containsExactly("damaged 8-100");
        assertThat(plan.keepingPositions().firstPosition()).isEqualTo(8);
        assertThat(plan.keepingPositions().reusesPositions()).isFalse();
    }

    @Test
    void aHoleIsFilledFromACopyThatHasThoseEventsAsCommitted() {
        Copy<String> damaged = copy("damaged", 3, 0, END, END, stretch(0, DEPOSED, 5), stretch(8, LATEST, 100));
        Copy<String> backup =
                copy("backup", 3, 0, new Point(DEPOSED, 60), new Point(DEPOSED, 40), stretch(3, DEPOSED, 60));

        RecoveryPlan<String> plan = RecoveryPlan.of(RECORD, List.of(damaged, backup));

        assertThat(plan.isDamaged()).isFalse();
        assertThat(shares(plan)).containsExactly("damaged 0-5", "backup 5-40", "damaged 40-100");
        assertThat(plan.rank()).isEqualTo(END.rank());
    }

    @Test
    void theTailOfADeposedLeaderIsNeverMixedWithWhatReplacedIt() {
        Copy<String> damaged = copy("damaged", 3, 0, END, END, stretch(0, DEPOSED, 40), stretch(45, LATEST, 100));
        Copy<String> stale =
                copy("stale", 3, 0, new Point(DEPOSED, 60), new Point(DEPOSED, 40), stretch(0, DEPOSED, 50));

        RecoveryPlan<String> plan = RecoveryPlan.of(RECORD, List.of(damaged, stale));

        assertThat(plan.reusesPositions()).isTrue();
        assertThat(shares(plan)).containsExactly("stale 0-50");
        assertThat(shares(plan.keepingPositions())).containsExactly("damaged 45-100");
    }

    @Test
    void whatAnEarlierRecoveryGaveUpAfterAHoleFillsNoLaterHole() {
        ForcedRecovery upToTheHole = new ForcedRecovery(4, ForcedRecovery.fingerprint(new Point(LATEST, 5).rank()));
        StreamRecord record = new StreamRecord(4, NodeList.of(4), NodeList.EMPTY, Retention.EVERYTHING, upToTheHole);
        Point end = new Point(new Ballot(4, false, 1, 4, 1), 30);
        Copy<String> old = copy("old", 3, 0, END, END, stretch(0, LATEST, 5), stretch(8, LATEST, 100));
        Copy<String> present = copy("present", 4, 0, end, end, stretch(0, end.ballot(), 10), new Stretch(20, end));

        assertThat(shares(RecoveryPlan.of(record, List.of(old, present)))).containsExactly("present 0-10");
    }

    @Test
    void aCopyThatIsALittleLongerDoesNotShowWhereADamagedJournalEnded() {
        Point seen = new Point(LATEST, 99);
        Copy<String> broken = withBrokenJournal(copy("broken", 3, 0, seen, seen, new Stretch(0, seen)));
        Copy<String> lagging = copy("lagging", 3, 0, END, END, new Stretch(0, END));

        assertThat(RecoveryPlan.of(RECORD, List.of(lagging, broken)).isEndHidden())
                .isTrue();
    }

    @Test
    void aBrokenJournalWithNoTraceOfTheStreamCastsNoDoubtOnAnotherCopy() {
        Copy<String> stranger = withBrokenJournal(copy("stranger", 0, 0, Point.START, Point.START));
        Copy<String> sound = copy("sound", 3, 0, END, END, new Stretch(0, END));

        assertThat(RecoveryPlan.of(RECORD, List.of(sound, stranger)).isDamaged())
                .isFalse();
        assertThat(RecoveryPlan.of(RECORD, List.of(stranger)).isEndHidden()).isTrue();
    }

    /** The broken frames held its last event, and the record of the recovery that chose it. */
    @Test
    void theOnlyCopyIsNotGivenUpUnaskedIfDamageMayBeWhyItLooksAbandoned() {
        ForcedRecovery chosen = new ForcedRecovery(4, ForcedRecovery.fingerprint(END.rank()));
        StreamRecord record = new StreamRecord(4, NodeList.of(1), NodeList.EMPTY, Retention.EVERYTHING, chosen);
        Point seen = new Point(LATEST, 99);
        Copy<String> broken = withBrokenJournal(copy("broken", 3, 0, seen, seen, new Stretch(0, seen)));

        assertThat(RecoveryPlan.of(record, List.of(broken)).isEndHidden()).isTrue();
    }

    @Test
    void aLongerCopyThanAnEarlierRecoveryChoseIsUsedAsFarAsThatOneWent() {
        Copy<String> longer = copy("longer", 3, 0, END, END, new Stretch(0, END));

        RecoveryPlan<String> plan = RecoveryPlan.of(recoveredAt(new Point(LATEST, 60)), List.of(longer));

        assertThat(shares(plan)).containsExactly("longer 0-60");
        assertThat(plan.isDamaged()).isFalse();
    }

    @Test
    void aSoundCopyThatWasCommittedJustAsFarAsAnEarlierRecoveryWentIsNotDamaged() {
        Point chosen = new Point(LATEST, 60);
        Copy<String> sound = copy("sound", 3, 0, END, chosen, new Stretch(0, END));

        RecoveryPlan<String> plan = RecoveryPlan.of(recoveredAt(chosen), List.of(sound));

        assertThat(plan.isDamaged()).isFalse();
        assertThat(shares(plan.keepingPositions())).containsExactly("sound 0-60");
    }

    @Test
    void ofAnEarlierBallotThanARecoveryChoseOnlyWhatWasCommittedIsUsed() {
        Copy<String> stale =
                copy("stale", 3, 0, new Point(DEPOSED, 60), new Point(DEPOSED, 40), stretch(0, DEPOSED, 60));

        assertThat(shares(RecoveryPlan.of(recoveredFrom(END, END), List.of(stale))))
                .containsExactly("stale 0-40");
    }

    /** A third leader committed the first one's tail, and the copy had been sent that much of its log. */
    @Test
    void whatWasCommittedOnlyAfterTheChosenBallotDoesNotComeBack() {
        Point late = new Point(DEPOSED, 60);
        Copy<String> catchingUp = copy("catchingUp", 3, 0, late, late, new Stretch(0, late));

        assertThat(shares(RecoveryPlan.of(recoveredFrom(END, new Point(DEPOSED, 40)), List.of(catchingUp))))
                .containsExactly("catchingUp 0-40");
    }

    @Test
    void norIsItSplicedIntoTheTailThatItReplaced() {
        Point late = new Point(DEPOSED, 60);
        Copy<String> catchingUp = copy("catchingUp", 3, 0, late, late, new Stretch(0, late));
        Copy<String> damaged =
                copy("damaged", 3, 0, END, new Point(DEPOSED, 40), stretch(0, DEPOSED, 5), new Stretch(8, END));

        assertThat(shares(RecoveryPlan.of(RECORD, List.of(catchingUp, damaged))))
                .containsExactly("catchingUp 0-40", "damaged 40-100");
    }

    @Test
    void aCopyThatMayHaveReplacedTheTailWhichARecoveryChoseIsNotUsed() {
        Copy<String> better = copy("better", 3, 0, END, END, new Stretch(0, END));

        assertThat(RecoveryPlan.of(recoveredAt(new Point(DEPOSED, 60)), List.of(better))
                        .abandoned())
                .containsExactly(better);
    }

    @Test
    void aBetterCopyThanARecoveryChoseIsUsedAsFarAsThatOneHadCommitted() {
        Copy<String> stale =
                copy("stale", 3, 0, new Point(DEPOSED, 60), new Point(DEPOSED, 40), stretch(0, DEPOSED, 60));
        var first = RecoveryPlan.of(RECORD, List.of(stale)).request(StreamName.of("s"), "heir");
        ForcedRecovery recovery = ForcedRecovery.NONE.then(4, first.source(), first.end());
        StreamRecord record = new StreamRecord(4, NodeList.of(4), NodeList.EMPTY, Retention.EVERYTHING, recovery);
        Copy<String> better = copy("better", 3, 0, END, END, new Stretch(0, END));

        assertThat(shares(RecoveryPlan.of(record, List.of(better)))).containsExactly("better 0-40");
    }

    @Test
    void aRunningNodesCopyThatIsCutShortCannotGoOnAsItIs() {
        byte[] rank = END.rank();
        Copy<String> live = LiveCopy.examine(
                "live", 2, _ -> new Response.CopyPart(0, 1, 0, 3, 0, rank, rank, rank, EventBlock.EMPTY, new byte[0]));
        Copy<String> longer = new Copy<>(
                "longer", 3, 0, END, END, List.of(new Stretch(0, END)), RecoveryPlan.Hidden.NOTHING, live.source());

        RecoveryPlan<String> plan = RecoveryPlan.of(recoveredAt(new Point(LATEST, 60)), List.of(longer));

        assertThat(plan.end()).isEqualTo(60);
        assertThat(plan.survivor()).isNull();
    }

    @Test
    void whatOneRecoveryGaveUpDoesNotComeBackAfterTheNext() {
        Copy<String> old = copy("old", 3, 0, END, END, new Stretch(0, END));
        Point first = new Point(LATEST, 5);
        Point[] later = new Point[3];
        Arrays.setAll(later, i -> new Point(new Ballot(4 + i, false, 1, 4, 1), 200));

        assertThat(shares(RecoveryPlan.of(recoveredAt(first, later[0], later[1]), List.of(old))))
                .containsExactly("old 0-5");
        assertThat(RecoveryPlan.of(recoveredAt(first, later[0], later[1], later[2]), List.of(old))
                        .abandoned())
                .as("once the first is too long ago to be remembered")
                .containsExactly(old);
    }

    /** The stream has excluded the old copy in epoch 4, and its own has a hole from 20 to 30. */
    @ParameterizedTest
    @CsvSource({
        "60, 10, true, 20",
        "60, 25, true, 20",
        "60, 25, false, 20",
        "30, 25, true, 20",
        "60, 40, true, 100",
        "60, 60, true, 100",
        "30, 30, false, 100"
    })
    void anExcludedCopyFillsAHoleOnlyWithTheStreamsOwnEvents(long end, long fork, boolean isKnown, long keptEnd) {
        Ballot later = new Ballot(4, false, 1, 1, 2);
        Point oldEnd = new Point(LATEST, end);
        Point newEnd = new Point(later, 100);
        Copy<String> excluded = forkedAt(fork, copy("excluded", 3, 0, oldEnd, oldEnd, stretch(0, LATEST, end)));
        Copy<String> damaged = copy("damaged", 4, 0, newEnd, newEnd, stretch(0, later, 20), stretch(30, later, 100));

        RecoveryPlan<String> plan = RecoveryPlan.of(
                RECORD.movedTo(NodeList.of(1, 2), NodeList.EMPTY),
                isKnown ? new LastExclusion(4, 0) : LastExclusion.NONE,
                List.of(excluded, damaged));

        assertThat(plan.end()).isEqualTo(keptEnd);
        plan.read((part, _) ->
                assertThat(part.events().toEvents(part.firstPosition())).allMatch(event -> event.timeMillis() == 0));
    }

    /** The histories part inside the hole, and the excluded copy ends with it, so no event can be seen to differ. */
    @Test
    void aSalvageJoinsNoTwoHistoriesAtAHole() {
        Ballot later = new Ballot(4, false, 1, 1, 2);
        Point oldEnd = new Point(LATEST, 30);
        Point newEnd = new Point(later, 100);
        Copy<String> excluded = forkedAt(25, copy("excluded", 3, 0, oldEnd, oldEnd, stretch(0, LATEST, 30)));
        Copy<String> damaged = copy("damaged", 4, 0, newEnd, newEnd, stretch(0, later, 20), stretch(30, later, 100));

        RecoveryPlan<String> plan = RecoveryPlan.ofSalvage(
                RECORD.movedTo(NodeList.of(1, 2), NodeList.EMPTY), "excluded"::equals, List.of(excluded, damaged));

        assertThat(plan.isDamaged()).isTrue();
        plan.read((part, _) ->
                assertThat(part.events().toEvents(part.firstPosition())).allMatch(event -> event.timeMillis() == 0));
    }

    @Test
    void aCopyThatMissedAnErasureFillsAHoleWithoutTheErasedContent() {
        Point end = new Point(LATEST, 100);
        Point lag = new Point(LATEST, 50);
        EventBlock erasure = EventBlock.erasing(Erasure.of(new UUID(1, 1), 25));
        RecoveryPlan.Source source = from -> new Run(
                LATEST,
                from,
                from == 60
                        ? erasure
                        : EventBlock.timed(new Event(new UUID(0, from), "", new byte[0], new byte[] {1}, false), 0));
        List<Stretch> aroundHole = List.of(stretch(0, LATEST, 20), stretch(30, LATEST, 100));
        var whole = RecoveryPlan.Hidden.NOTHING;
        var damaged = new Copy<>("damaged", 3, 0, end, end, aroundHole, whole, source);
        var lagging = new Copy<>("lagging", 3, 0, lag, lag, List.of(stretch(0, LATEST, 50)), whole, source);

        List<StoredEvent> read = new ArrayList<>();
        RecoveryPlan.of(RECORD, List.of(damaged, lagging))
                .read((part, _) -> read.addAll(part.events().toEvents(part.firstPosition())));

        assertThat(read)
                .hasSize(100)
                .filteredOn(StoredEvent::erased)
                .map(StoredEvent::position)
                .containsExactly(25L);
    }

    private static StreamRecord recoveredFrom(Point end, Point committed) {
        ForcedRecovery recovery =
                ForcedRecovery.NONE.then(4, ForcedRecovery.fingerprint(end.rank()), Lineage.describe(end, committed));
        return new StreamRecord(4, NodeList.of(4), NodeList.EMPTY, Retention.EVERYTHING, recovery);
    }

    /** The record after recoveries that chose these ends, from epoch 4 on, as it is read from a disk. */
    private static StreamRecord recoveredAt(Point... ends) {
        ForcedRecovery recovery = ForcedRecovery.NONE;
        int epoch = RECORD.epoch();
        for (Point end : ends) {
            recovery =
                    recovery.then(++epoch, ForcedRecovery.fingerprint(end.rank()), Lineage.describe(end, Point.START));
        }
        WireWriter out = new WireWriter();
        new StreamRecord(epoch, NodeList.of(4), NodeList.EMPTY, Retention.EVERYTHING, recovery).write(out);
        return StreamRecord.read(new WireReader(out.toByteArray()));
    }

    private static Copy<String> withBrokenJournal(Copy<String> copy) {
        return new Copy<>(
                copy.holder(),
                copy.epoch(),
                copy.floor(),
                copy.last(),
                copy.committed(),
                copy.readable(),
                RecoveryPlan.Hidden.LAST_CHANGES,
                copy.source());
    }

    private static List<String> shares(RecoveryPlan<String> plan) {
        return plan.shares().stream()
                .map(share -> share.copy().holder() + " " + share.stretch().from() + "-"
                        + share.stretch().end().position())
                .toList();
    }

    private static Stretch stretch(long from, Ballot ballot, long end) {
        return new Stretch(from, new Point(ballot, end));
    }

    private static Copy<String> copy(
            String holder, int epoch, long floor, Point last, Point committed, Stretch... readable) {
        return new Copy<>(
                holder,
                epoch,
                floor,
                last,
                committed,
                List.of(readable),
                RecoveryPlan.Hidden.NOTHING,
                from -> eventAt(from, last.ballot(), 0));
    }

    /** From that position on, the copy has the same events with other times, as retries would be. */
    private static Copy<String> forkedAt(long position, Copy<String> copy) {
        return new Copy<>(
                copy.holder(),
                copy.epoch(),
                copy.floor(),
                copy.last(),
                copy.committed(),
                copy.readable(),
                copy.hidden(),
                from -> eventAt(from, copy.last().ballot(), from < position ? 0 : 1));
    }

    private static Run eventAt(long position, Ballot ballot, long timeMillis) {
        var event = new Event(new UUID(0, position), "", new byte[0], new byte[0], false);
        return new Run(ballot, position, EventBlock.timed(event, timeMillis));
    }
}
