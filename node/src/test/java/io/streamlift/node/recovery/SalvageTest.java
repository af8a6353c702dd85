package io.streamlift.node.recovery;

import static io.streamlift.node.log.Logs.STREAM;
import static io.streamlift.node.log.Logs.term;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.node.log.Change;
import io.streamlift.node.log.LogSlice;
import io.streamlift.node.log.Logs;
import io.streamlift.node.log.Point;
import io.streamlift.node.log.ReplicaState;
import io.streamlift.node.log.Run;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.storage.DamagedException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One batch of a journal is unreadable. Each event is shown as its term and its position. */
class SalvageTest {
    private static final StreamRecord RECORD = new StreamRecord(1, NodeList.of(1), NodeList.EMPTY);

    private final ReplicaState state = ReplicaState.of(STREAM, null);
    private final List<byte[]> journal = new ArrayList<>();

    SalvageTest() {
        record(new Change.Learn(RECORD));
        record(new Change.Promise(term(1), true));
        append(1);
        append(1);
    }

    @Test
    void aStreamThatHadNoChangeInTheBrokenBatchIsWhole() {
        journal.add(new byte[0]);
        append(1);

        RecoveryPlan<String> plan = planWithout(4);

        assertThat(plan.isDamaged()).isFalse();
        assertThat(events(plan)).containsExactly("1@0", "1@1", "1@2");
    }

    @Test
    void aMissingChangeThatWroteNoEventCostsNone() {
        record(new Change.Promise(term(2), true));
        append(2);

        RecoveryPlan<String> plan = planWithout(4);

        assertThat(plan.isDamaged()).isFalse();
        assertThat(events(plan)).containsExactly("1@0", "1@1", "2@2");
    }

    @Test
    void theEventsOnEitherSideOfAMissingOneCanBeKept() {
        append(1);
        append(1);
        append(1);

        RecoveryPlan<String> plan = planWithout(4);

        assertThat(plan.isEndHidden()).isFalse();
        assertThat(plan.reusesPositions()).isTrue();
        assertThat(events(plan)).containsExactly("1@0", "1@1");
        assertThat(events(plan.keepingPositions())).containsExactly("1@3", "1@4");
    }

    @Test
    void withNoLaterWriteTheEndIsNotKnown() {
        append(1);
        assertThat(planWithout(4).isEndHidden()).isTrue();

        record(new Change.Prove(2));
        assertThat(planWithout(4).isEndHidden()).isTrue();
    }

    @Test
    void aTailThatTheMissingChangeReplacedIsNotJoinedToWhatFollows() {
        Point first = new Point(term(1), 1);
        record(new Change.Write(new LogSlice(first, List.of(new Run(term(2), 1, Logs.events(2, 1, 1, 1))), first)));
        append(2);

        RecoveryPlan<String> plan = planWithout(4);

        assertThat(plan.reusesPositions()).isTrue();
        assertThat(events(plan.keepingPositions())).containsExactly("2@2");
    }

    @Test
    void anOlderStateStandsInForOneThatIsDamaged() {
        byte[] older = state.seal(new WireWriter(), List.of()).state();
        Salvage salvage = new Salvage(
                _ -> {
                    throw new DamagedException("it fails its checksum");
                },
                _ -> older,
                (_, _, _, _) -> List.of(),
                (_, _) -> Long.MAX_VALUE);

        RecoveryPlan<String> plan = RecoveryPlan.of(RECORD, salvage.copiesOf(STREAM, "directory", 1));

        assertThat(plan.isEndHidden()).isTrue();
        assertThat(events(plan)).containsExactly("1@0", "1@1");
    }

    /** As a leader does: each append says that the one before it is committed. */
    private void append(int term) {
        Point last = state.log().last();
        Run run = new Run(term(term), last.position(), Logs.events(term, last.position(), 1, 1));
        record(new Change.Write(new LogSlice(last, List.of(run), last)));
    }

    private void record(Change change) {
        WireWriter batch = new WireWriter();
        state.applyAndRecord(change, batch);
        journal.add(batch.toByteArray());
    }

    private RecoveryPlan<String> planWithout(int broken) {
        Salvage salvage = new Salvage(_ -> null, _ -> null, (_, _, _, _) -> List.of(), (_, _) -> Long.MAX_VALUE);
        journal.subList(0, broken).forEach(salvage::replay);
        salvage.journalIsBroken();
        journal.subList(broken + 1, journal.size()).forEach(salvage::replay);
        return RecoveryPlan.of(RECORD, salvage.copiesOf(STREAM, "directory", 1));
    }

    private static List<String> events(RecoveryPlan<String> plan) {
        List<String> events = new ArrayList<>();
        plan.read((part, _) -> part.events()
                .toEvents(part.firstPosition())
                .forEach(stored -> events.add(stored.event().id().getMostSignificantBits() + "@" + stored.position())));
        return events;
    }
}
