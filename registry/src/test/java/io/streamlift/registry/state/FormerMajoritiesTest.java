package io.streamlift.registry.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.access.LeaseVoters;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.AdminRequest.ConfirmStopped;
import io.streamlift.protocol.registry.NodeRequest.CheckLeaseVoters;
import io.streamlift.protocol.registry.RegistryReply;
import org.junit.jupiter.api.Test;

/** What a revocation waits for after nodes have been added or retired. */
class FormerMajoritiesTest {
    private final Scene scene = new Scene(3);

    @Test
    void aMajorityThatMissedAnAdditionHoldsRevocationsUpUntilOneOfItIsBack() {
        scene.pass(1_000);
        scene.node(1).running = false;
        scene.node(2).running = false;
        scene.add();
        scene.add();
        scene.pass(1_000);
        assertThat(obstacle()).startsWith("n1 (id 1), n2 (id 2) made up a majority");

        scene.node(2).running = true;
        scene.pass(1_000);

        assertThat(obstacle()).isEmpty();
    }

    @Test
    void aMajorityThatWasRetiredOutOfReachNeedsTheOperatorsWord() {
        scene.pass(1_000);
        assertThat(scene.rejection(new ConfirmStopped(1))).contains("is not retired");
        assertThat(scene.rejection(new ConfirmStopped(4))).contains("no node with id 4");
        scene.retire(1);
        scene.retire(2);
        scene.pass(1_000);
        scene.registry = new Registry(scene.store);
        assertThat(obstacle()).contains("n1 (id 1, retired), n2 (id 2, retired)");

        scene.ask(new ConfirmStopped(1));

        assertThat(obstacle()).isEmpty();
    }

    @Test
    void nodesThatDieAndAreReplacedOneByOneHoldNothingUp() {
        for (int id = 1; id <= 6; id++) {
            scene.pass(1_000);
            scene.retire(id);
            scene.add();
        }
        scene.pass(1_000);

        assertThat(obstacle()).isEmpty();
    }

    @Test
    void nodesThatStoppedCleanlyHoldNothingUp() {
        scene.pass(1_000);
        for (int id = 1; id <= 2; id++) {
            scene.ask(scene.heartbeatOf(scene.node(id), NodeList.EMPTY, true, true));
            scene.node(id).running = false;
        }
        scene.retire(1);
        scene.retire(2);
        scene.pass(1_000);

        assertThat(obstacle()).isEmpty();
    }

    @Test
    void holdersThatWereCountedAmongEarlierVotersAreNotEnough() {
        int earlier = LeaseVoters.of(scene.registry.view()).epoch();
        scene.add();
        scene.pass(1_000);

        assertThat(scene.ask(new CheckLeaseVoters(earlier))).isInstanceOf(RegistryReply.Unavailable.class);
    }

    private String obstacle() {
        int epoch = LeaseVoters.of(scene.registry.view()).epoch();
        RegistryReply reply = scene.ask(new CheckLeaseVoters(epoch));
        return reply instanceof RegistryReply.Unavailable(String reason)
                ? reason
                : ((RegistryReply.Done) reply).message();
    }
}
