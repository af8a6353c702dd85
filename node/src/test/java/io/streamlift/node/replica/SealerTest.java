package io.streamlift.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.node.host.Host;
import io.streamlift.node.host.LocalWatermark;
import io.streamlift.node.log.ReplicaState;
import io.streamlift.node.loop.Turn;
import io.streamlift.node.memory.AmpleMemory;
import io.streamlift.node.outbox.JournalWriter;
import io.streamlift.node.stats.Stats;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.ShardStorage;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class SealerTest {
    private static final long LIMIT_BYTES = 1L << 40;

    private final Queue<Runnable> sealsOut = new ArrayDeque<>();
    private long nowNanos;
    private final Host host = stub(Host.class, (_, _, _) -> nowNanos);
    private final ShardStorage storage = stub(ShardStorage.class, (_, _, arguments) -> {
        sealsOut.add((Runnable) arguments[2]);
        return null;
    });
    private final Turn turn = new Turn(host);
    private final Stats stats = new Stats();
    private final Sealer sealer = new Sealer(
            storage,
            new JournalWriter(host, storage, LocalWatermark.NONE, turn, stats, 0),
            new ReplicaCache(
                    storage,
                    turn,
                    stats,
                    AmpleMemory.ofShard(),
                    LIMIT_BYTES,
                    new IdBudget(AmpleMemory.ofNode(), LIMIT_BYTES)),
            turn,
            stats,
            AmpleMemory.ofShard(),
            LIMIT_BYTES);

    /** The journal is kept from the oldest dirty replica on. */
    @Test
    void largeReplicasThatNeverRunOutDoNotKeepAnOverdueOneDirty() {
        Replica oldest = change("oldest", 100);
        nowNanos += 60_000_000_000L;
        sealer.tick();

        for (int call = 0; call < 10; call++) {
            change("large/a/" + call, 1 << 20);
            change("large/b/" + call, 1 << 20);
            sealer.flush();
            sealsOut.remove().run();
        }

        assertThat(oldest.isDirty()).isFalse();
    }

    private Replica change(String name, int journalBytes) {
        Replica replica = new Replica(ReplicaState.of(StreamName.of(name), null));
        sealer.changed(replica, journalBytes);
        return replica;
    }

    private static <T> T stub(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
