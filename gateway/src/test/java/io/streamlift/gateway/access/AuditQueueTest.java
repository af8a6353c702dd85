package io.streamlift.gateway.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.registry.Actor;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.AuditNote;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryRequest;
import io.streamlift.protocol.stream.Erasure;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AuditQueueTest {
    private static final StreamName STREAM = StreamName.of("s");

    @Test
    void everyNoteArrivesOnceAndInOrderThroughLostRequestsAndLostAnswers() throws InterruptedException {
        SplittableRandom random = new SplittableRandom(1);
        List<Long> recorded = new CopyOnWriteArrayList<>();
        AtomicLong lastBatch = new AtomicLong();
        AuditQueue queue = new AuditQueue(request -> {
            var batch = (NodeRequest.AddAuditNotes) request;
            int fate = random.nextInt(4);
            if (fate != 0 && batch.batch() > lastBatch.getAndSet(batch.batch())) {
                batch.notes().forEach(note -> recorded.add(note.timeMillis()));
            }
            return CompletableFuture.completedFuture(
                    fate < 2 ? new RegistryReply.Unavailable("lost") : new RegistryReply.Done(""));
        });

        LongStream.range(0, 3_000).forEach(time -> {
            var _ = queue.add(noteAt(time));
        });
        for (int waits = 0; queue.waiting() > 0 && waits < 6_000; waits++) {
            Thread.sleep(10);
        }

        assertThat(recorded).isEqualTo(LongStream.range(0, 3_000).boxed().toList());
    }

    @Test
    void erasingGoesOnWithoutTheRegistryUntilNoMoreNotesCanBeKept() {
        Authenticator gate = new Authenticator(null, _ -> new CompletableFuture<>());
        gate.audit().start(1);
        Auditor auditor = new Auditor(gate, null);
        Supplier<CompletableFuture<Long>> erase =
                () -> auditor.erase(Caller.UNLIMITED, "s", List.of(1L), () -> CompletableFuture.completedFuture(9L));

        assertThat(erase.get().join()).isEqualTo(9);
        assertThat(Stream.generate(erase).limit(AuditQueue.MAX_WAITING - 1).toList())
                .allMatch(answer -> answer.join() == 9);
        assertThatThrownBy(erase::get).isInstanceOf(Denial.class).hasMessageContaining("audit trail");
    }

    @Test
    void anErasureWhoseAnswerNobodySeesIsNotedAsUnknownAndNoCallerCanNameAnother() {
        List<RegistryRequest> asked = new ArrayList<>();
        Authenticator gate = new Authenticator(null, request -> {
            asked.add(request);
            return new CompletableFuture<>();
        });
        gate.audit().start(1);
        Caller caller = new Caller(7, "token 7 (mod)", List.of(Grant.EVERYTHING));
        NativeAudit audit = new NativeAudit(new Auditor(gate, null), caller, _ -> {});
        Actor actor = new Actor("token 7 (mod)", "");
        var revoke = new AdminRequest.RevokeToken(1);

        assertThat(audit.attribute(
                        new Request.Administer(1, new AdminRequest.Attributed(new Actor("another", ""), revoke))))
                .isEqualTo(new Request.Administer(1, new AdminRequest.Attributed(actor, revoke)));

        EventBlock erasure = EventBlock.erasing(Erasure.of(new UUID(1, 1), 4, 2));
        assertThat(audit.watch(List.of(new Request.Append(2, STREAM, 0, false, Request.ANY_POSITION, erasure))))
                .hasSize(1);
        audit.close();
        AuditNote note = ((NodeRequest.AddAuditNotes) asked.getFirst()).notes().getFirst();
        assertThat(note).isEqualTo(new AuditNote(note.timeMillis(), actor, STREAM, 2, List.of(2L, 4L), false));
    }

    private static AuditNote noteAt(long timeMillis) {
        return new AuditNote(timeMillis, Actor.DIRECT, STREAM, 0, List.of(), true);
    }
}
