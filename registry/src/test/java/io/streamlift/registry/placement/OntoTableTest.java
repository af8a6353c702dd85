package io.streamlift.registry.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.NodeList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OntoTableTest {

    private final List<NodeList> present =
            SlotTables.spread(SlotTables.EMPTY, placement(OntoTableTest::isChosen, _ -> false));
    private final OntoTable table = new OntoTable(OntoTableTest::isChosen);

    private static boolean isChosen(int id) {
        return id > 30;
    }

    private static Placement placement(IntPredicate down, IntPredicate slow) {
        return new Placement(IntStream.rangeClosed(1, 36)
                .mapToObj(id -> new Site(id, id, "z" + id % 3, !down.test(id), slow.test(id)))
                .toList());
    }

    @Test
    void itIsNotBuiltAgainWhenAnotherNodeGoesDownOrAnyIsSlow() {
        List<NodeList> rows = table.rows(placement(_ -> false, _ -> false), present, true);

        assertThat(table.rows(placement(id -> id == 7, id -> id == 8 || id == 33), present, true))
                .isSameAs(rows);
    }

    @Test
    void theChosenNodesAreFoundOnceForEachPlacementAndAnyMayThenBeAvoided() {
        Placement all = placement(id -> id == 31, id -> id == 33);
        NodeList avoided = NodeList.of(4, 35);

        assertThat(table.pool(all)).isSameAs(table.pool(all));
        assertThat(table.pool(all).avoiding(avoided).sites())
                .isEqualTo(all.avoiding(avoided).within(OntoTableTest::isChosen).sites());
        assertThat(table.pool(placement(_ -> false, _ -> false)).accepts(31)).isTrue();
    }

    @Test
    void whatIsKeptEqualsWhatWouldBeBuiltAfresh() {
        SplittableRandom random = new SplittableRandom(1);
        for (int step = 0; step < 30; step++) {
            int down = random.nextInt(26, 37);
            int slow = random.nextInt(26, 37);
            Placement all = placement(id -> id == down, id -> id == slow);
            List<NodeList> slots = random.nextInt(4) == 0 ? present.reversed() : present;

            assertThat(table.rows(all, slots, true))
                    .isEqualTo(new OntoTable(OntoTableTest::isChosen).rows(all, slots, true));
        }
    }

    @Test
    void aSlowNodeHasTheRowsThatItWouldHaveInAnySlotTable() {
        Placement all = placement(_ -> false, id -> id == 33);

        assertThat(table.rows(all, present, false))
                .isEqualTo(SlotTables.spread(SlotTables.EMPTY, all.within(OntoTableTest::isChosen)));
    }

    @Test
    void anAvoidedNodeIsPassedOverAsIfItWereDown() {
        Placement avoiding = placement(_ -> false, id -> id == 9).avoiding(NodeList.of(4, 5, 99));
        Placement down = placement(id -> id == 4 || id == 5, id -> id == 9);

        assertThat(avoiding.sites()).isEqualTo(down.sites());
        assertThat(avoiding.accepting()).isEqualTo(down.accepting());
    }
}
