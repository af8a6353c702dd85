package io.streamlift.registry.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.AdminRequest.Ordered;
import io.streamlift.protocol.registry.AdminRequest.Retire;
import io.streamlift.protocol.registry.AdminRequest.Sequenced;
import io.streamlift.protocol.registry.AdminRequest.SetDefaultFactor;
import io.streamlift.protocol.registry.AdminRequest.SetGracePeriod;
import io.streamlift.protocol.registry.AdminRequest.SetRetentionDefault;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryReply.Done;
import io.streamlift.protocol.registry.RegistryReply.Ticketed;
import io.streamlift.protocol.registry.RetentionDefault;
import io.streamlift.protocol.registry.Ticket;
import io.streamlift.registry.table.TicketTable;
import org.junit.jupiter.api.Test;

/** An admin change is applied once, never after a later one, and only to the node that it meant. */
class SequencerTest {
    private final Scene scene = new Scene(3);

    @Test
    void aCopyOfAnAppliedChangeGetsItsAnswerAndChangesNothingEvenAfterARestart() {
        Ordered three = ticketed(new SetDefaultFactor(3));
        RegistryReply answer = scene.ask(three);
        scene.ask(ticketed(new SetDefaultFactor(2)));
        scene.registry = new Registry(scene.store);

        assertThat(scene.ask(three)).isInstanceOf(Done.class).isEqualTo(answer);
        assertThat(scene.status().defaultFactor()).isEqualTo(2);
    }

    @Test
    void aChangeIsNotAppliedAfterALaterOneToTheSameThing() {
        Ordered three = ticketed(new SetDefaultFactor(3));
        scene.ask(ticketed(new SetDefaultFactor(2)));

        assertThat(scene.rejection(renewed(three))).contains("a later change");
        assertThat(scene.status().defaultFactor()).isEqualTo(2);
    }

    @Test
    void aChangeThatAnyOtherHasPassedIsAppliedOnlyIfItsCallerAsksAgain() {
        Ordered three = ticketed(new SetDefaultFactor(3));
        scene.ask(ticketed(new SetGracePeriod(1)));

        Ordered again = renewed(three);
        assertThat(scene.status().defaultFactor()).isEqualTo(1);
        assertThat(scene.ask(again)).isInstanceOf(Done.class);
    }

    @Test
    void aCopyOfARejectedChangeDoesNotSucceedLater() {
        Ordered four = ticketed(new SetDefaultFactor(4));
        String reason = scene.rejection(four);
        scene.add();

        assertThat(scene.rejection(four)).isEqualTo(reason);
    }

    @Test
    void aRetirementDoesNotReachTheNextNodeOfThatName() {
        scene.kill(2);
        Ordered retire = ticketed(new Retire("n2", true));
        scene.add("n2", "");
        scene.pass(6_000);

        assertThat(scene.rejection(renewed(retire))).contains("took the name");
    }

    @Test
    void aChangeThatHasBeenForgottenIsNotGivenANewTicket() {
        Ordered three = ticketed(new SetDefaultFactor(3));
        scene.ask(three);
        for (int i = 0; i < TicketTable.MAX_REMEMBERED; i++) {
            scene.ask(ticketed(new SetGracePeriod(i)));
        }

        assertThat(scene.ask(three)).isInstanceOf(RegistryReply.Unavailable.class);
    }

    @Test
    void aChangeOfDefaultsThatMetAConflictOverrulesNoOther() {
        Ordered valid = ticketed(limitAtVersion(SetRetentionDefault.ANY_VERSION));
        assertThat(isConflict(ticketed(limitAtVersion(7)))).isTrue();

        assertThat(isConflict(renewed(valid))).isFalse();
    }

    @Test
    void theLoserOfARaceForOneVersionMeetsAConflict() {
        Ordered loser = ticketed(limitAtVersion(0));
        assertThat(isConflict(ticketed(limitAtVersion(0)))).isFalse();

        assertThat(isConflict(renewed(loser))).isTrue();
    }

    private static Sequenced limitAtVersion(long version) {
        return new SetRetentionDefault(new RetentionDefault("chat/", 0, 5, 0), SetRetentionDefault.Action.SET, version);
    }

    private boolean isConflict(Ordered request) {
        return ((RegistryReply.RetentionDefaults) scene.ask(request)).conflict();
    }

    private Ordered ticketed(Sequenced change) {
        return renewed(new Ordered(Ticket.NONE, change));
    }

    private Ordered renewed(Ordered request) {
        return new Ordered(((Ticketed) scene.ask(request)).ticket(), request.change());
    }
}
