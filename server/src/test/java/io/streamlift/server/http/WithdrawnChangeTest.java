package io.streamlift.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.StreamliftClient;
import io.streamlift.client.core.Consent;
import io.streamlift.gateway.Requester;
import io.streamlift.gateway.StandstillCheck;
import io.streamlift.gateway.Standstills;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.Ticket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Something happens while a deletion asks how its stream stands. It must then not be proposed. The same goes for an admin change that asks for its ticket. */
@Timeout(120)
class WithdrawnChangeTest {
    private static final StreamRecord RECORD = new StreamRecord(1, NodeList.of(1), NodeList.EMPTY);

    /** In the future, so that no stall of this test makes the request too old to be begun. */
    private final long arrived = System.nanoTime() + TimeUnit.HOURS.toNanos(1);

    private final Requester waiting = new Requester(arrived, arrived, () -> true, () -> false, consent -> consent);

    @Test
    void itIsProposedIfNothingHas() throws Exception {
        assertThat(isProposed(_ -> onAMachineThatStoodStillIf(() -> false).until(() -> false)))
                .isTrue();
    }

    @Test
    void theMachineStandsStill() throws Exception {
        assertThat(isProposed(this::onAMachineThatStoodStillIf)).isFalse();
    }

    @Test
    void anAppendIsCheckedOnlyAfterALeapOfTheTimeOfDay() {
        assertThat(consentToAppend(0, true)).isEqualTo(Consent.Answer.GIVEN);
        assertThat(consentToAppend(300_000, false)).isEqualTo(Consent.Answer.GIVEN);
        assertThat(consentToAppend(300_000, true)).isEqualTo(Consent.Answer.WITHDRAWN);
    }

    /** An append never renews its consent. */
    private static Consent.Answer consentToAppend(long leapMillis, boolean stoodStill) {
        AtomicLong wallMillis = new AtomicLong();
        Consent consent = new StandstillCheck(
                        _ -> CompletableFuture.completedFuture(stoodStill), () -> 0, wallMillis::get)
                .guard(0, Consent.ALWAYS);
        wallMillis.set(leapMillis);
        return consent.ask();
    }

    @Test
    void theTokenIsRevoked() throws Exception {
        assertThat(isProposed(waiting::until)).isFalse();
    }

    /** One check can take over half of the request's time. */
    @Test
    void thePeersAreAskedOnlyOnce() throws Exception {
        AtomicInteger checks = new AtomicInteger();

        assertThat(isProposed(_ -> onAMachineThatStoodStillIf(() -> checks.incrementAndGet() > 1)))
                .isTrue();
    }

    @Test
    void aDeletionThatNamesTheEndIsNotCheckedAgainAfterItHasLostARace() throws Exception {
        AtomicInteger checks = new AtomicInteger();
        StreamRecord raced = RECORD.retaining(RECORD.retention());
        try (var node = new DescribeDeletedTest.ScriptedNode(
                        new ServerSocket(0, 0, InetAddress.getLoopbackAddress()),
                        retain -> retain.ifEpoch() == raced.epoch()
                                ? new Response.Retained(retain.id(), raced.retaining(retain.wanted()), 2, 2, true)
                                : new Response.Retained(retain.id(), retain.onlyAsks() ? RECORD : raced, 0, 2));
                StreamliftClient client = StreamliftClient.connect(node.address())) {
            Thread.ofPlatform().daemon().start(node::accept);

            var deletion = onAMachineThatStoodStillIf(() -> checks.incrementAndGet() > 1)
                    .forChange(client, Duration.ofSeconds(90))
                    .retention("s")
                    .expecting(2)
                    .delete();

            assertThat(deletion.join().isEmpty()).isTrue();
        }
    }

    @Test
    void theMachineStandsStillBeforeAnAdminChangeHasItsTicket() throws Exception {
        AtomicInteger tickets = new AtomicInteger();

        assertThat(isMade(onAMachineThatStoodStillIf(() -> tickets.get() >= 1), tickets, 0))
                .isFalse();
    }

    /** The registry has worked for an hour between two tickets, which this machine asked for within moments. */
    @Test
    void theMachineStandsStillUntilTheTicketIsOld() throws Exception {
        AtomicInteger tickets = new AtomicInteger();

        assertThat(isMade(onAMachineThatStoodStillIf(() -> tickets.get() >= 2), tickets, 0, 3_600_000))
                .isFalse();
    }

    /** One check can outlast a ticket. */
    @Test
    void aTicketThatIsReplacedInTheOrdinaryWayNeedsNoSecondCheck() throws Exception {
        AtomicInteger checks = new AtomicInteger();

        assertThat(isMade(onAMachineThatStoodStillIf(() -> checks.incrementAndGet() > 1), new AtomicInteger(), 0, 0))
                .isTrue();
    }

    /** The registry gives out a ticket with each of these times, and takes the change under the last. */
    private static boolean isMade(Requester requester, AtomicInteger tickets, long... issuedMillis) throws Exception {
        AtomicBoolean made = new AtomicBoolean();
        Function<AdminRequest, RegistryReply> registry = request -> {
            int number = (int) ((AdminRequest.Ordered) request).ticket().number();
            if (number == issuedMillis.length) {
                made.set(true);
                return new RegistryReply.NotFound("there is no such wave");
            }
            tickets.set(number + 1);
            return new RegistryReply.Ticketed(number, new Ticket(number + 1, 1, issuedMillis[number], 1));
        };
        try (var node = new DescribeDeletedTest.ScriptedNode(
                        new ServerSocket(0, 0, InetAddress.getLoopbackAddress()),
                        retain -> new Response.Pong(retain.id(), 1),
                        registry);
                StreamliftClient client = StreamliftClient.connect(node.address())) {
            Thread.ofPlatform().daemon().start(node::accept);
            requester
                    .forChange(client, Duration.ofSeconds(90))
                    .admin()
                    .pauseWave(1)
                    .handle((_, _) -> true)
                    .get(45, TimeUnit.SECONDS);
        }
        assertThat(tickets).hasValue(issuedMillis.length);
        return made.get();
    }

    private Requester onAMachineThatStoodStillIf(BooleanSupplier stoodStill) {
        Standstills standstills = _ -> CompletableFuture.completedFuture(stoodStill.getAsBoolean());
        return new Requester(arrived, arrived, () -> true, () -> false, consent -> standstills.guard(arrived, consent));
    }

    private static boolean isProposed(Function<BooleanSupplier, Requester> requester) throws Exception {
        AtomicBoolean asked = new AtomicBoolean();
        AtomicBoolean proposed = new AtomicBoolean();
        try (var node = new DescribeDeletedTest.ScriptedNode(
                        new ServerSocket(0, 0, InetAddress.getLoopbackAddress()), retain -> {
                            asked.set(true);
                            boolean proposal = retain.ifEpoch() == RECORD.epoch();
                            proposed.compareAndSet(false, proposal);
                            return new Response.Retained(
                                    retain.id(), proposal ? RECORD.retaining(retain.wanted()) : RECORD, 0, 2, proposal);
                        });
                StreamliftClient client = StreamliftClient.connect(node.address())) {
            Thread.ofPlatform().daemon().start(node::accept);
            requester
                    .apply(asked::get)
                    .forChange(client, Duration.ofSeconds(90))
                    .retention("s")
                    .delete()
                    .handle((_, _) -> true)
                    .get(45, TimeUnit.SECONDS);
        }
        assertThat(asked).isTrue();
        return proposed.get();
    }
}
