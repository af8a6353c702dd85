package io.streamlift.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.node.host.Host;
import io.streamlift.node.loop.Turn;
import io.streamlift.node.memory.AmpleMemory;
import io.streamlift.node.stats.Stats;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.ShardStorage;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** In the simulator eviction takes no time, so only here can it fall behind. */
class ReplicaCacheTest {
    private static final long LIMIT_BYTES = 4 << 20;

    private final List<Runnable> loads = new ArrayList<>();
    private final Host stillClock = stub(Host.class, (_, _, _) -> 0L);

    @SuppressWarnings("unchecked") // The cache calls only loadIfCached(stream) and load(streams, loaded).
    private final ShardStorage emptyDisk = stub(ShardStorage.class, (_, method, arguments) -> {
        if (method.getName().equals("loadIfCached")) {
            return new byte[0];
        }
        List<?> noStates = Collections.nCopies(((List<?>) arguments[0]).size(), null);
        loads.add(() -> ((Consumer<List<?>>) arguments[1]).accept(noStates));
        return 0L;
    });

    private final ReplicaCache cache = new ReplicaCache(
            emptyDisk,
            new Turn(stillClock),
            new Stats(),
            AmpleMemory.ofShard(),
            LIMIT_BYTES,
            new IdBudget(AmpleMemory.ofNode(), LIMIT_BYTES));

    @Test
    void clientsAreKeptOutWhileEvictionIsFarBehind() {
        int loaded = 0;
        while (loaded < 100_000 && !cache.isSwamped()) {
            cache.with(StreamName.of("s" + loaded++), _ -> {});
            loads.forEach(Runnable::run);
            loads.clear();
        }
        assertThat(loaded).as("replicas of about 400 bytes").isBetween(20_000, 40_000);

        for (int turn = 0; turn < 10; turn++) {
            cache.flush();
        }
        assertThat(cache.isSwamped()).isFalse();
    }

    @Test
    void evictionKeepsUpWithTurnsThatLoadThousands() {
        for (int turn = 0; turn < 50; turn++) {
            for (int i = 0; i < 2_000; i++) {
                cache.with(StreamName.of(turn + "/" + i), _ -> {});
            }
            cache.flush();
            loads.forEach(Runnable::run);
            loads.clear();
        }

        assertThat(cache.all()).as("replicas of about 400 bytes").hasSizeLessThan(15_000);
    }

    private static <T> T stub(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
