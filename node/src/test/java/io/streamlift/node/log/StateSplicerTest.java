package io.streamlift.node.log;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.storage.Seal;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A spliced seal against one that is decoded, grown and sealed, over the random lives of many replicas. */
class StateSplicerTest {
    private final StateSplicer splicer = new StateSplicer(Long.MAX_VALUE);
    private final SplittableRandom random = new SplittableRandom(1);
    private int inline;
    private int chunked;
    private int declined;

    @Test
    void aSplicedSealIsTheSameByteForByte() {
        for (int life = 0; life < 1_000; life++) {
            ReplicaState state = ReplicaState.of(Logs.STREAM, null);
            NodeList quorum = random.nextBoolean() ? NodeList.of(1) : NodeList.of(1, 2, 3);
            state.apply(new Change.Learn(new StreamRecord(1, quorum, NodeList.EMPTY)));
            elect(state);
            for (int step = 0; step < 20; step++) {
                changeAsReplica(state);
                state = growAsRowAndCompare(state);
            }
        }
        assertThat(List.of(inline, chunked, declined)).allMatch(count -> count > 2_000);
    }

    private void changeAsReplica(ReplicaState state) {
        long end = state.log().last().position();
        switch (random.nextInt(40)) {
            case 0, 1, 2 -> elect(state);
            case 3 -> state.apply(new Change.Prove(random.nextInt(1, 300)));
            case 4 -> state.apply(new Change.Expire(end / 2));
            case 5 ->
                state.apply(new Change.Create(
                        Creations.of(0, Logs.events(1, 0, 1, 5)).between(0, end)));
            case 6 ->
                state.log().raiseFloor(random.nextLong(state.log().committed().position() + 1), 7);
            case 7 ->
                state.seal(
                        new WireWriter(), List.of(new Run(state.promised(), end, Logs.events(1, end, 9, 5)).toChunk()));
            case 8 -> state.apply(new Change.Announce(new Announced(random.nextInt(1, 300), 0, 0, end)));
            default -> {}
        }
    }

    private void elect(ReplicaState state) {
        Ballot ballot = Logs.term(state.promised().term() + 1);
        state.apply(new Change.Promise(ballot, random.nextBoolean()));
        Logs.lead(state.log(), ballot.term(), random.nextInt(3), 50);
    }

    private ReplicaState growAsRowAndCompare(ReplicaState before) {
        WireWriter encoded = new WireWriter();
        before.write(encoded);
        byte[] bytes = encoded.toByteArray();
        Growth growth = growthOf(before);
        Group group = requireNonNull(Group.of(before.record(), before.promised()));

        ReplicaState decoded = ReplicaState.of(Logs.STREAM, bytes);
        decoded.grow(growth);
        Seal expected = decoded.seal(new WireWriter(), List.of());
        Seal spliced = splicer.seal(Logs.STREAM, group, bytes, new WireReader(bytes), growth);
        if (spliced == null) {
            declined++;
        } else {
            assertThat(spliced)
                    .usingRecursiveComparison()
                    .withEqualsForType(Arrays::equals, byte[].class)
                    .isEqualTo(expected);
            inline += spliced.chunks().isEmpty() ? 1 : 0;
            chunked += spliced.chunks().size();
        }
        return ReplicaState.of(Logs.STREAM, expected.state());
    }

    private Growth growthOf(ReplicaState state) {
        long end = state.log().last().position();
        EventBlock events =
                Logs.events(1, end, random.nextInt(4), random.nextInt(random.nextInt(20) == 0 ? 20_000 : 400));
        events.stamp(random.nextLong(1, 1L << 41), 0);
        long newEnd = end + events.count();
        Point committed = state.log().committed();
        boolean hasCommittedMark = committed.ballot().equals(state.promised());
        long stays = hasCommittedMark ? committed.position() : Growth.NOT_COMMITTED;
        return new Growth(
                random.nextInt(20) == 0 ? List.of(new Births.Mark(end, 5, end, 1, 0)) : List.of(),
                events,
                List.of(stays, end, newEnd).get(random.nextInt(3)),
                random.nextBoolean(),
                state.version() + random.nextInt(2, 200),
                state.announced().exists() ? random.nextLong(end, newEnd + 1) : Growth.NOT_ANNOUNCED);
    }
}
