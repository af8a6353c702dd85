package io.streamlift.gateway.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.client.StreamliftException;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.registry.Actor;
import io.streamlift.protocol.registry.AuditNote;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryRequest;
import io.streamlift.protocol.stream.StreamName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class AuditQueueTest {
    private static final StreamName STREAM = StreamName.of("s");

    @TempDir
    Path dir;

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
            var _ = queue.add(List.of(noteAt(time)));
        });
        for (int waits = 0; queue.waiting() > 0 && waits < 6_000; waits++) {
            Thread.sleep(10);
        }

        assertThat(recorded).isEqualTo(LongStream.range(0, 3_000).boxed().toList());
    }

    @Test
    void erasingGoesOnWithoutTheRegistryUntilNoMoreNotesCanBeKept() {
        Authenticator gate = new Authenticator(null, _ -> new CompletableFuture<>());
        gate.audit().start(1, file());
        Auditor auditor = new Auditor(gate, null);
        Supplier<CompletableFuture<Long>> erase =
                () -> auditor.erase(Caller.UNLIMITED, "s", List.of(1L), () -> CompletableFuture.completedFuture(9L));

        assertThat(erase.get().join()).isEqualTo(9);
        assertThat(Stream.generate(erase).limit(AuditQueue.MAX_WAITING - 1).toList())
                .allMatch(answer -> answer.join() == 9);
        assertThatThrownBy(erase::get).isInstanceOf(Denial.class).hasMessageContaining("audit trail");
    }

    @Test
    void whatWasAnsweredReachesTheTrailOnceThoughItsProcessStops() throws IOException {
        Trail trail = new Trail();
        AuditQueue first = new AuditQueue(request -> {
            // The registry takes the first batch, and its answer is lost.
            var _ = trail.ask(request);
            return new CompletableFuture<>();
        });
        first.start(1, file());
        assertThat(LongStream.range(0, 600)
                        .mapToObj(time -> first.add(List.of(noteAt(time))))
                        .toList())
                .allMatch(CompletableFuture::join);

        AuditQueue second = new AuditQueue(trail::ask);
        second.start(1, Files.copy(file(), dir.resolve("after the restart")));
        assertThat(second.add(List.of(noteAt(600))).join()).isTrue();
        await(() -> second.waiting() == 0 && Files.notExists(dir.resolve("after the restart")));

        assertThat(trail.times).isEqualTo(LongStream.rangeClosed(0, 600).boxed().toList());
    }

    @Test
    void damageToTheFileCostsOnlyTheBatchThatItHits() throws IOException {
        AuditQueue first = new AuditQueue(_ -> new CompletableFuture<>());
        first.start(1, file());
        assertThat(List.of(first.add(List.of(noteAt(0))), first.add(List.of(noteAt(1)))))
                .allMatch(CompletableFuture::join);
        byte[] bytes = Files.readAllBytes(file());
        bytes[20] ^= 1;

        Trail trail = new Trail();
        AuditQueue second = new AuditQueue(trail::ask);
        Path damaged = Files.write(dir.resolve("damaged"), bytes);
        second.start(1, damaged);
        await(() -> Files.notExists(damaged));

        assertThat(trail.times).containsExactly(1L);
    }

    @Test
    void anErasureIsNotAcknowledgedWhileNeitherTheRegistryNorTheDiskTakesItsNote() throws IOException {
        Authenticator gate = new Authenticator(null, _ -> new CompletableFuture<>());
        Path unwritable = dir.resolve("missing/notes");
        gate.audit().start(1, unwritable);

        var erasure = new Auditor(gate, null)
                .erase(Caller.UNLIMITED, "s", List.of(1L), () -> CompletableFuture.completedFuture(9L));

        assertThatThrownBy(erasure::join)
                .cause()
                .isInstanceOfSatisfying(
                        StreamliftException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.UNKNOWN));
        Files.createDirectory(dir.resolve("missing"));
        await(() -> Files.exists(unwritable));
    }

    private Path file() {
        return dir.resolve("notes");
    }

    private static void await(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            assertThat(Thread.currentThread().isInterrupted()).isFalse();
            LockSupport.parkNanos(10_000_000);
        }
    }

    /** Takes each batch once, by the registry's rule. */
    private static final class Trail {
        final List<Long> times = new CopyOnWriteArrayList<>();
        private long process;
        private long number;

        synchronized CompletableFuture<RegistryReply> ask(RegistryRequest request) {
            var batch = (NodeRequest.AddAuditNotes) request;
            if (batch.process() != process || batch.batch() > number) {
                process = batch.process();
                number = batch.batch();
                batch.notes().forEach(note -> times.add(note.timeMillis()));
            }
            return CompletableFuture.completedFuture(new RegistryReply.Done(""));
        }
    }

    private static AuditNote noteAt(long timeMillis) {
        return new AuditNote(timeMillis, Actor.DIRECT, STREAM, 0, List.of(), true);
    }
}
