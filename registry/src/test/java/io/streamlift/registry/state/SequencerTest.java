package io.streamlift.registry.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.access.Secret;
import io.streamlift.protocol.registry.AdminRequest;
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
import java.util.List;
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

    @Test
    void noNumberOfATokensChangesPassesAnotherCallersTicket() {
        long busy = newToken("busy");
        Ordered ofOperator = ticketed(new SetDefaultFactor(3));
        Ordered ofOther = ticketed(newToken("other"), defaultOf("other/", 1));
        for (int i = 0; i <= TicketTable.MAX_REMEMBERED; i++) {
            scene.ask(ticketed(busy, defaultOf("busy/", i)));
        }

        assertThat(scene.ask(ofOther)).isInstanceOf(RegistryReply.RetentionDefaults.class);
        assertThat(scene.ask(ofOperator)).isInstanceOf(Done.class);
    }

    @Test
    void aTokensChangeIsAppliedOnceEvenAfterARestart() {
        Ordered once = ticketed(newToken("app"), defaultOf("app/", 1));
        RegistryReply answer = scene.ask(once);
        scene.registry = new Registry(scene.store);

        assertThat(scene.ask(once)).isEqualTo(answer);
        assertThat(scene.ask(new Ordered(once.ticket(), once.change()))).isEqualTo(answer);
    }

    @Test
    void aTokensTicketIsPassedByItsOwnChangesAndTheOperators() {
        long token = newToken("app");
        for (long later : new long[] {token, 0}) {
            Ordered stale = ticketed(token, defaultOf("app/a", 1));
            scene.ask(ticketed(later, defaultOf("app/b", 1)));

            assertThat(scene.ask(stale)).isInstanceOf(Ticketed.class);
        }
    }

    @Test
    void aLateChangeDoesNotUndoAnotherCallersLaterOne() {
        Ordered stale = ticketed(defaultOf("app/", 1));
        scene.ask(ticketed(newToken("app"), defaultOf("app/", 2)));

        assertThat(scene.rejection(stale)).contains("a later change");
    }

    private long newToken(String name) {
        var create = new AdminRequest.CreateToken(
                name, List.of(new Grant(Right.ADMIN, name)), Secret.random().digest());
        return ((RegistryReply.Tokens) scene.ask(create)).tokens().getFirst().id();
    }

    private static Sequenced defaultOf(String prefix, long maxCount) {
        return new SetRetentionDefault(
                new RetentionDefault(prefix, 0, maxCount, 0),
                SetRetentionDefault.Action.SET,
                SetRetentionDefault.ANY_VERSION);
    }

    private Ordered ticketed(long token, Sequenced change) {
        return renewed(new Ordered(Ticket.NONE, change, token));
    }

    private Ordered ticketed(Sequenced change) {
        return renewed(new Ordered(Ticket.NONE, change));
    }

    private Ordered renewed(Ordered request) {
        return new Ordered(((Ticketed) scene.ask(request)).ticket(), request.change(), request.delegate());
    }
}
