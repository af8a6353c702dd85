package io.streamlift.registry.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.AdminRequest.GetWave;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryReply.Done;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ReportQueueTest {
    @AutoClose
    private final ReportQueue reports = new ReportQueue();

    private final AtomicInteger made = new AtomicInteger();

    @Test
    void thoseWhoWaitShareAReportButNotOneThatHadBegun() {
        var begun = new CompletableFuture<Boolean>();
        var mayEnd = new CompletableFuture<Boolean>();
        var first = reports.run(new GetWave(1), () -> {
            begun.complete(true);
            mayEnd.join();
            return make();
        });
        begun.join();

        List<CompletableFuture<RegistryReply>> later = Stream.generate(() -> reports.run(new GetWave(1), this::make))
                .limit(100)
                .toList();
        var other = reports.run(new GetWave(2), this::make);
        mayEnd.complete(true);

        assertThat(first.join()).isEqualTo(new Done("report 1"));
        assertThat(later.stream().map(CompletableFuture::join)).containsOnly(new Done("report 2"));
        assertThat(other.join()).isEqualTo(new Done("report 3"));
    }

    @Test
    void aReportIsFollowedByALongerRest() {
        AtomicLong endedNanos = new AtomicLong();
        AtomicLong restNanos = new AtomicLong();
        var _ = reports.run(new GetWave(1), () -> {
            long began = System.nanoTime();
            do {
                endedNanos.set(System.nanoTime());
            } while (endedNanos.get() - began < 10_000_000);
            return make();
        });

        reports.run(new GetWave(2), () -> {
                    restNanos.set(System.nanoTime() - endedNanos.get());
                    return make();
                })
                .join();

        assertThat(restNanos).hasValueGreaterThanOrEqualTo(90_000_000);
    }

    private RegistryReply make() {
        return new Done("report " + made.incrementAndGet());
    }
}
