package io.streamlift.gateway.access;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryRequest;
import io.streamlift.protocol.registry.RequestLimits;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.Ticket;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AdminProxyTest {
    @Test
    void onlyAFewScansAreOpenAtATime() {
        AdminProxy errands = new AdminProxy(_ -> new CompletableFuture<>());
        Request.Administer scan = new Request.Administer(1, new AdminRequest.ListPending(1, null, 10));
        Caller greedy = new Caller("greedy", List.of());
        for (int i = 0; i < 8; i++) {
            var _ = errands.run(greedy, scan);
        }

        assertThat(errands.run(greedy, scan)).as("refused at once").isCompleted();
        assertThat(errands.run(new Caller("other", List.of()), scan)).isNotDone();
    }

    @Test
    void oneTokenCannotTakeAllTheRoomWhileTheRegistryIsSilent() {
        AdminProxy errands = new AdminProxy(_ -> new CompletableFuture<>());
        Request.Administer status = new Request.Administer(1, new AdminRequest.Status());
        Caller greedy = new Caller("greedy", List.of());
        for (int i = 0; i < 2_000; i++) {
            var _ = errands.run(greedy, status);
        }

        assertThat(errands.run(greedy, status)).as("refused at once").isCompleted();
        assertThat(errands.run(new Caller("other", List.of()), status)).isNotDone();
    }

    @Test
    void onlyAFewLargeRequestsWaitForASilentRegistry() {
        AtomicInteger passedOn = new AtomicInteger();
        AdminProxy errands = new AdminProxy(_ -> {
            passedOn.incrementAndGet();
            return new CompletableFuture<>();
        });
        List<StreamName> names = Collections.nCopies(RequestLimits.MAX_EXPLAINED, StreamName.of("x".repeat(255)));
        Request.Administer explain = new Request.Administer(1, new AdminRequest.Explain(names));
        Caller greedy = new Caller("greedy", List.of(new Grant(Right.ADMIN, "x")));

        for (int i = 0; i < 100; i++) {
            var _ = errands.run(greedy, explain);
        }

        assertThat(passedOn).hasValueBetween(1, 4);
    }

    @Test
    void aListingOfATableIsChargedForItsAnswer() {
        AdminProxy errands = new AdminProxy(_ -> new CompletableFuture<>());
        Caller greedy = new Caller("greedy", List.of());

        assertThat(Stream.generate(() -> errands.admit(greedy, new AdminRequest.ListRetentionDefaults()))
                        .takeWhile(Objects::nonNull))
                .hasSizeBetween(16, 64);
    }

    @Test
    void aTicketIsUsedAsItsCallersWhateverItClaims() {
        List<RegistryRequest> asked = new ArrayList<>();
        AdminProxy recording = new AdminProxy(request -> {
            asked.add(request);
            return new CompletableFuture<>();
        });
        Caller guest = new Caller(7, "guest", List.of(new Grant(Right.ADMIN, "guest/")));
        var start = new AdminRequest.StartWave(
                new UUID(1, 1), WaveSpec.of(Selection.ofPrefix("guest/"), 3).withDelegate(7));

        var _ = recording.run(guest, new Request.Administer(1, new AdminRequest.Ordered(Ticket.NONE, start, 0)));

        assertThat(asked).containsExactly(new AdminRequest.Ordered(Ticket.NONE, start, 7));
    }

    @Test
    void aWaveIsItsCallersWhateverItClaims() {
        List<RegistryRequest> asked = new ArrayList<>();
        AdminProxy recording = new AdminProxy(request -> {
            asked.add(request);
            return new CompletableFuture<>();
        });
        Caller guest = new Caller(7, "guest", List.of(new Grant(Right.ADMIN, "guest/")));
        WaveSpec spec = WaveSpec.of(Selection.ofPrefix("guest/"), 3);
        UUID token = new UUID(1, 1);

        var _ = recording.run(guest, new Request.Administer(1, new AdminRequest.StartWave(token, spec)));

        assertThat(asked).containsExactly(new AdminRequest.StartWave(token, spec.withDelegate(7)));
    }
}
