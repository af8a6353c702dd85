package io.streamlift.registry.raft;

import static java.util.Objects.requireNonNull;

import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryRequest;
import io.streamlift.registry.command.Command;
import io.streamlift.registry.command.StateDigest;
import io.streamlift.registry.kv.RocksStore;
import io.streamlift.registry.kv.WriteBehindStore;
import io.streamlift.registry.state.Registry;
import io.streamlift.registry.table.LeaderEpochs;
import io.streamlift.registry.table.ReadAhead;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The state machine on its RocksDB, and the locks that let several threads at it. */
final class LiveState {
    private static final long MEMORY_BYTES = 256 << 20;

    private record Open(RocksStore store, WriteBehindStore behind, Registry registry) {}

    /** Whatever might fail while it holds the store. */
    interface StoreAction {
        void run(RocksStore store) throws IOException;
    }

    /** Held, shared, by whoever uses the store, so that it is never closed under them. */
    private final ReadWriteLock lifetime = new ReentrantReadWriteLock();

    private final ReadWriteLock commands = new ReentrantReadWriteLock();
    /** Its thread ends when it has been idle for a while, so it needs no closing. There is one write at a time. */
    private final Executor writer = new ThreadPoolExecutor(
            0,
            1,
            10,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(1),
            Thread.ofPlatform().name("registry-write").daemon().factory(),
            new ThreadPoolExecutor.CallerRunsPolicy());

    private @Nullable Open open;
    private volatile @Nullable UUID cluster;
    private volatile int clusterVersion;
    private volatile long streams;
    private volatile StateDigest digest = StateDigest.NONE;
    private volatile @Nullable LeaderEpochs history;

    void open(Path directory) {
        lifetime.writeLock().lock();
        try {
            RocksStore store = RocksStore.open(directory, Registry.FAMILIES, MEMORY_BYTES);
            try {
                WriteBehindStore behind = new WriteBehindStore(store, writer);
                open = new Open(store, behind, new Registry(behind));
                cluster = open.registry().cluster();
                clusterVersion = open.registry().clusterVersion();
                streams = open.registry().streams();
                digest = open.registry().digest();
                history = open.registry().history();
            } catch (RuntimeException e) {
                store.close();
                throw e;
            }
        } finally {
            lifetime.writeLock().unlock();
        }
    }

    void close() {
        lifetime.writeLock().lock();
        try {
            if (open != null) {
                WriteBehindStore closing = open.behind();
                open = null;
                closing.close();
            }
        } finally {
            lifetime.writeLock().unlock();
        }
    }

    /** Never waits. */
    @Nullable
    UUID cluster() {
        return cluster;
    }

    /** Never waits. */
    int clusterVersion() {
        return clusterVersion;
    }

    /** As of the last tick. Never waits. */
    long streams() {
        return streams;
    }

    /** Never waits. */
    StateDigest digest() {
        return digest;
    }

    /** Never waits. The state must have been opened once. */
    LeaderEpochs history() {
        return requireNonNull(history);
    }

    /** Skips a command that the snapshot already held, or that one being installed will. Nobody waits for those. */
    List<RegistryReply> apply(long position, Command command, @Nullable ReadAhead rows) {
        return locked(commands.writeLock(), registry -> {
                    List<RegistryReply> replies =
                            position > registry.position() ? registry.apply(position, command, rows) : List.of();
                    cluster = registry.cluster();
                    clusterVersion = registry.clusterVersion();
                    if (command.requests().isEmpty()) {
                        streams = registry.streams();
                    }
                    digest = registry.digest();
                    return replies;
                })
                .orElse(List.of());
    }

    /** Empty while a snapshot is being installed, and after closing. */
    <T> Optional<T> read(Function<Registry, T> reader) {
        return locked(commands.readLock(), reader);
    }

    Optional<RegistryReply> query(RegistryRequest request) {
        return request instanceof NodeRequest.Lookup
                ? locked(lifetime.readLock(), registry -> registry.query(request))
                : read(registry -> registry.query(request, this::besideCommands));
    }

    Optional<ReadAhead> readAhead(Command command) {
        return locked(lifetime.readLock(), registry -> registry.readAhead(command));
    }

    private <T> T besideCommands(Supplier<T> reader) {
        commands.readLock().unlock();
        try {
            return reader.get();
        } finally {
            commands.readLock().lock();
        }
    }

    void withStore(StoreAction action) throws IOException {
        lifetime.readLock().lock();
        try {
            if (open != null) {
                open.behind().awaitWritten();
                action.run(open.store());
            }
        } finally {
            lifetime.readLock().unlock();
        }
    }

    private <T> Optional<T> locked(Lock lock, Function<Registry, T> action) {
        lifetime.readLock().lock();
        lock.lock();
        try {
            return open == null ? Optional.empty() : Optional.ofNullable(action.apply(open.registry()));
        } finally {
            lock.unlock();
            lifetime.readLock().unlock();
        }
    }
}
