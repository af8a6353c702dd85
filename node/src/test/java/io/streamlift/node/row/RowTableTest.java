package io.streamlift.node.row;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.node.log.Ballot;
import io.streamlift.node.log.Births;
import io.streamlift.node.log.Change;
import io.streamlift.node.log.Group;
import io.streamlift.node.log.LogSlice;
import io.streamlift.node.log.Logs;
import io.streamlift.node.log.Point;
import io.streamlift.node.log.ReplicaState;
import io.streamlift.node.log.Run;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows against the replicas that they stand for, under random changes. */
class RowTableTest {
    private static final Ballot BALLOT = Logs.term(1);
    private static final StreamRecord RECORD = new StreamRecord(1, NodeList.of(1, 2, 3), NodeList.EMPTY);
    private static final Group GROUP = requireNonNull(Group.of(RECORD, BALLOT));

    private final RowTable table = new RowTable(1 << 20);
    private final List<ReplicaState> models = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void aRowUnfoldsToWhatItsReplicaWouldHaveBecome(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        for (int i = 0; i < 700; i++) {
            models.add(blank(StreamName.of(i + "n".repeat(random.nextInt(250)))));
            fold(models.getLast());
        }
        for (int step = 0; step < 20_000; step++) {
            ReplicaState model = models.get(random.nextInt(models.size()));
            if (random.nextInt(8) == 0) {
                unfoldAndCompare(model);
                fold(model);
            } else if (random.nextInt(4) == 0) {
                sealAndCompare(model);
                table.compact();
            } else {
                grow(model, random);
            }
        }

        models.forEach(this::unfoldAndCompare);
        assertThat(table.size()).isZero();
        assertThat(table.sizeBytes()).isZero();
        assertThat(table.wastedAdditionBytes()).isZero();
        assertThat(table.next(0)).isEqualTo(RowTable.NONE);
    }

    @Test
    void compactionEndsAndMovesNoRow() {
        for (int i = 0; i < 5_000; i++) {
            models.add(blank(StreamName.of("s" + i)));
            fold(models.getLast());
        }
        List<ReplicaState> kept = new ArrayList<>();
        for (int i = 0; i < models.size(); i++) {
            if (i % 10 == 0) {
                kept.add(models.get(i));
            } else {
                unfoldAndCompare(models.get(i));
            }
        }

        int segments = 0;
        while (segments < 1_000 && table.compact()) {
            segments++;
        }
        assertThat(segments).isBetween(10, 100);
        kept.forEach(this::unfoldAndCompare);
    }

    @Test
    void compactionEndsThoughEachStateLeavesNearlyHalfOfItsSegmentEmpty() {
        for (int i = 0; i < 50; i++) {
            ReplicaState model = blank(StreamName.of("s" + i));
            model.apply(new Change.Write(GROUP.slice(0, Logs.events(1, 0, 1, 2_200), 0)));
            fold(model);
        }

        assertThat(IntStream.range(0, 1_000).allMatch(_ -> table.compact())).isFalse();
    }

    private void grow(ReplicaState model, SplittableRandom random) {
        int row = table.find(model.stream());
        long end = model.log().last().position();
        if (random.nextInt(5) == 0) {
            var mark = new Births.Mark(end, random.nextInt(1_000), end, 1, 0);
            model.apply(new Change.Date(mark));
            table.addMark(row, mark);
        }
        EventBlock events =
                Logs.events(1, end, random.nextInt(1, 4), random.nextInt(50) == 0 ? 5_000 : random.nextInt(300));
        long committed = random.nextBoolean() ? end : model.log().committed().position();
        model.apply(new Change.Write(GROUP.slice(end, events, committed)));
        table.addEvents(row, events);
        setColumns(row, model);
    }

    private void fold(ReplicaState model) {
        WireWriter state = new WireWriter();
        model.write(state);
        setColumns(table.add(model.stream(), GROUP, state, null), model);
    }

    private void setColumns(int row, ReplicaState model) {
        table.set(row, Column.COMMITTED, model.log().committed().position());
        table.set(row, Column.VERSION, model.version());
        table.set(row, Column.IN_SYNC, 0);
    }

    private void unfoldAndCompare(ReplicaState model) {
        int row = table.find(model.stream());
        assertThat(table.stream(row)).isEqualTo(model.stream());
        assertThat(bytesOf(decode(row, model))).isEqualTo(bytesOf(model));
        table.remove(row, model.stream());
        assertThat(table.find(model.stream())).isEqualTo(RowTable.NONE);
    }

    private ReplicaState decode(int row, ReplicaState model) {
        ReplicaState state = table.decodeState(row, model.stream());
        state.grow(table.takeGrowth(row));
        return state;
    }

    private void sealAndCompare(ReplicaState model) {
        int row = table.find(model.stream());
        byte[] sealed = decode(row, model).seal(new WireWriter(), List.of()).state();
        table.replaceState(row, model.stream(), sealed);
        assertThat(sealed).isEqualTo(model.seal(new WireWriter(), List.of()).state());
        model.log().release(model.log().sealed());
    }

    private static ReplicaState blank(StreamName stream) {
        ReplicaState state = ReplicaState.of(stream, null);
        state.apply(new Change.Learn(RECORD));
        state.apply(new Change.Promise(BALLOT, false));
        state.apply(new Change.Write(new LogSlice(Point.START, List.of(Run.mark(BALLOT, 0)), new Point(BALLOT, 0))));
        return state;
    }

    private static byte[] bytesOf(ReplicaState state) {
        WireWriter out = new WireWriter();
        state.write(out);
        return out.toByteArray();
    }
}
