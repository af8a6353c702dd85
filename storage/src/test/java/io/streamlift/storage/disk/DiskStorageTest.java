package io.streamlift.storage.disk;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.Chunk;
import io.streamlift.storage.DamagedException;
import io.streamlift.storage.NodeStorage;
import io.streamlift.storage.Samples;
import io.streamlift.storage.Seal;
import io.streamlift.storage.ShardStorage;
import io.streamlift.storage.engine.EngineSettings;
import io.streamlift.storage.journal.Geometry;
import io.streamlift.storage.sealed.Tree;
import io.streamlift.storage.table.StoreSizes;
import io.streamlift.storage.upkeep.UpkeepTimes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskStorageTest {
    private static final StreamName ORDERS = StreamName.of("orders");
    private static final long MEMORY_BYTES = 32 << 20;
    private static final EngineSettings STANDARD = EngineSettings.standard(MEMORY_BYTES);
    private static final EngineSettings EAGER = new EngineSettings(
            Geometry.STANDARD, STANDARD.store(), new UpkeepTimes(20, 20, 20, 600_000), 8 << 20, 20, 20, 0);

    private final ExecutorService loop = Executors.newSingleThreadExecutor();
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final List<byte[]> replayed = new ArrayList<>();
    private @Nullable DiskStorage opened;

    @TempDir
    Path directory;

    @AfterEach
    void close() {
        stop();
        loop.close();
    }

    @Test
    void sealsAndUnsealedBatchesOfAnySizeSurviveARestart() throws Exception {
        ShardStorage shard = start(STANDARD);
        byte[] huge = new byte[33 << 20];
        new Random(1).nextBytes(huge);
        journal(shard, new byte[] {1});
        seal(shard, List.of(Samples.adding(ORDERS, List.of(Samples.chunk(ORDERS, 0, 1, 1_000_000)))), 1);
        long position = journal(shard, huge);

        ShardStorage again = start(STANDARD);

        assertThat(replayed).hasSize(1);
        assertThat(Arrays.mismatch(replayed.getFirst(), huge)).isEqualTo(-1);
        assertThat(journal(again, new byte[0])).isGreaterThan(position);
        List<Chunk> chunks = await(done -> again.readHistory(ORDERS, 0, 1, true, 1, true, done));
        Samples.assertIntact(ORDERS, chunks.getFirst(), 1_000_000);
    }

    @Test
    void shardsOnTheirOwnThreadsLoseNothingWhileSegmentsAreRecycled() throws Exception {
        NodeStorage storage = open(EAGER);
        storage.save(Samples.identity(1));
        try (ExecutorService writers = Executors.newFixedThreadPool(3)) {
            List<CompletableFuture<Void>> done = IntStream.range(0, 3)
                    .mapToObj(i -> CompletableFuture.runAsync(() -> journalAndSeal(storage, (byte) i), writers))
                    .toList();
            for (CompletableFuture<Void> writer : done) {
                writer.get(2, TimeUnit.MINUTES);
            }
        }
        start(EAGER);
        for (byte writer = 0; writer < 3; writer++) {
            for (byte number = 98; number < 100; number++) {
                assertThat(replayed.stream().map(batch -> Arrays.copyOf(batch, 2)))
                        .contains(new byte[] {writer, number});
            }
        }
        assertThat(failure).isNotDone();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aPeakWritesItsJournalOnceAndThatSurvivesARestart() throws Exception {
        ShardStorage shard = start(STANDARD.with(Geometry.STANDARD.withPeakFrom(2)));
        while (metric("store_peak") == 0) {
            var _ = journal(shard, new byte[1]);
        }
        long before = metric("journal_written_bytes_total");
        long flushesBefore = metric("journal_flushes_total");
        byte[] huge = new byte[64 << 20];
        new Random(1).nextBytes(huge);
        var _ = journal(shard, huge);

        // One segment may have been begun before the peak.
        assertThat(metric("journal_written_bytes_total") - before).isLessThan(80 << 20);
        assertThat(metric("journal_flushes_total") - flushesBefore).isLessThan(32);
        start(STANDARD);
        assertThat(Arrays.mismatch(replayed.getLast(), huge)).isEqualTo(-1);
    }

    private long metric(String name) {
        return requireNonNull(requireNonNull(opened).metrics().get(name));
    }

    @Test
    void readersAlwaysFindEverythingWhileTablesAreMergedUnderThem() throws Exception {
        ShardStorage shard = start(new EngineSettings(
                Geometry.STANDARD, StoreSizes.TINY, new UpkeepTimes(5, 5, 5, 600_000), 1 << 20, 5, 5, 0));
        loop.execute(() -> shard.scrub(range -> failure.complete(new AssertionError(range))));
        List<StreamName> streams = streams(20);
        for (int round = 0; round < 60; round++) {
            long end = round + 1L;
            seal(
                    shard,
                    streams.stream()
                            .map(s -> Samples.adding(s, List.of(Samples.chunk(s, end - 1, end, 300))))
                            .toList(),
                    0);
            BlockingQueue<List<Chunk>> pages = new LinkedBlockingQueue<>();
            loop.execute(
                    () -> streams.forEach(s -> shard.readHistory(s, 0, end, end % 2 == 0, 1 << 20, false, pages::add)));
            for (int i = 0; i < streams.size(); i++) {
                assertThat(pages.poll(1, TimeUnit.MINUTES)).hasSize(round + 1);
            }
        }

        assertThat(failure).isNotDone();
    }

    @Test
    void aDirectoryInUseOrOfAnotherKindIsRefused() throws IOException {
        Files.createDirectories(directory.resolve("registry/raft"));
        assertThatThrownBy(() -> DiskStorage.open(directory.resolve("registry"), MEMORY_BYTES, 1, _ -> {}))
                .hasMessageContaining("not a node's data directory");
        assertThat(RealFiles.under(directory)).isEmpty();
        RealFiles.delete(directory.resolve("registry"));

        open(EAGER);
        assertThatThrownBy(() -> DiskStorage.open(directory, MEMORY_BYTES, 1, _ -> {}))
                .hasMessageContaining("is in use");
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 1000})
    void droppedHistoryGivesItsSpaceBackEvenAcrossARestart(int eventsEach) throws Exception {
        List<StreamName> streams = streams(24_000 / eventsEach);
        ShardStorage shard = start(STANDARD);
        seal(
                shard,
                streams.stream()
                        .map(stream -> Samples.adding(stream, List.of(Samples.chunk(stream, 0, eventsEach, 1000))))
                        .toList(),
                0);
        shard = start(STANDARD);
        assertThat(storeBytes()).isGreaterThan(24_000_000);

        seal(shard, streams.stream().skip(1).map(Samples::dropping).toList(), 0);
        ShardStorage again = start(EAGER);

        awaitStoreBelow(3_000_000);
        List<Chunk> kept = await(done -> again.readHistory(streams.getFirst(), 0, 1, false, 1, false, done));
        Samples.assertIntact(streams.getFirst(), kept.getFirst(), 1000);
    }

    @Test
    void droppedInlineEventsGiveTheirSpaceBack() throws Exception {
        List<StreamName> streams = streams(8000);
        seal(start(STANDARD), streams.stream().map(s -> inline(s, 2000)).toList(), 0);
        ShardStorage shard = start(EAGER);
        seal(shard, streams.stream().map(s -> inline(s, 1)).toList(), 0);
        awaitStoreBelow(2_000_000);
    }

    @Test
    void aRottenStateStopsTheNodeAndWhatIsSetAsideCanStillBeRead() throws Exception {
        ShardStorage shard = start(STANDARD);
        List<StreamName> streams = streams(100);
        seal(shard, streams.stream().map(stream -> inline(stream, 1000)).toList(), 0);
        seal(shard, List.of(Samples.adding(ORDERS, List.of(Samples.chunk(ORDERS, 0, 5, 10)))), 0);
        stop();
        RealFiles.flipBit(RealFiles.tablesOf(directory, Tree.STATES).getFirst(), 8 * 50_000);
        ShardStorage rotten = start(STANDARD);
        journal(rotten, new byte[] {7});
        loop.execute(() -> rotten.load(streams, _ -> {}));
        assertThat(failure.get(1, TimeUnit.MINUTES)).isInstanceOf(DamagedException.class);

        NodeStorage storage = assertDamaged();
        storage.setAside();
        assertThat(storage.identity()).isNull();
        start(EAGER);

        Path aside = SetAsideDirectory.listIn(directory).getFirst();
        List<Path> files = RealFiles.under(aside);
        try (SetAsideDirectory old = SetAsideDirectory.open(aside)) {
            assertThat(old.identity()).isEqualTo(Samples.identity(1));
            assertThat(old.states().load(ORDERS)).isEqualTo(ORDERS.utf8());
            assertThat(old.readHistory(ORDERS, 0, 5, 1)).hasSize(1);
            List<String> damage = new ArrayList<>();
            old.replay(replayed::add, damage::add);
            assertThat(damage).isEmpty();
            assertThat(replayed).containsExactly(new byte[] {7});
        }
        assertThat(RealFiles.under(aside)).isEqualTo(files);
    }

    @ParameterizedTest
    @ValueSource(strings = {".*/manifest-.*", ".*/states-.*", ".*/journal-0+"})
    void aMissingFileIsDamageAndCostsNoOtherFile(String pattern) throws Exception {
        seal(start(STANDARD), List.of(inline(ORDERS, 10)), 0);
        stop();
        for (Path file : RealFiles.under(directory)) {
            if (file.toString().matches(pattern)) {
                Files.delete(file);
            }
        }
        List<Path> tables = RealFiles.tablesOf(directory, Tree.STATES);
        assertDamaged();
        assertThat(RealFiles.tablesOf(directory, Tree.STATES)).isEqualTo(tables);
    }

    private static void journalAndSeal(NodeStorage storage, byte writer) {
        BlockingQueue<Runnable> inbox = new LinkedBlockingQueue<>();
        ShardStorage shard = storage.openShard(inbox::add);
        try {
            for (byte number = 0; number < 100; number++) {
                shard.journal(Arrays.copyOf(new byte[] {writer, number}, 200_000), _ -> {});
                shard.seal(List.of(), Math.max(0, number - 1), () -> {});
                inbox.take().run();
                inbox.take().run();
            }
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    private static List<StreamName> streams(int count) {
        return IntStream.range(0, count).mapToObj(i -> StreamName.of("s" + i)).toList();
    }

    private static Seal inline(StreamName stream, int bytes) {
        return new Seal(
                stream, Samples.chunk(stream, 0, 1, bytes).events().bytes(), Seal.KEEP_ALL, 0, List.of(), false);
    }

    private NodeStorage assertDamaged() throws IOException {
        NodeStorage storage = open(EAGER);
        assertThat(storage.identity()).isEqualTo(Samples.identity(1));
        assertThatThrownBy(() -> storage.replay(_ -> {})).isInstanceOf(DamagedException.class);
        return storage;
    }

    private NodeStorage open(EngineSettings settings) throws IOException {
        stop();
        opened = new DiskStorage(new DiskVolume(directory), settings, 2, failure::complete);
        return opened.storage();
    }

    private ShardStorage start(EngineSettings settings) throws IOException {
        NodeStorage storage = open(settings);
        storage.save(Samples.identity(1));
        replayed.clear();
        storage.replay(replayed::add);
        storage.finishReplay();
        return storage.openShard(loop);
    }

    private void stop() {
        if (opened != null) {
            opened.close();
        }
    }

    private long journal(ShardStorage shard, byte[] batch) throws Exception {
        return this.<Long>await(done -> shard.journal(batch, done::accept));
    }

    private void seal(ShardStorage shard, List<Seal> seals, long sealedBatches) throws Exception {
        this.<Boolean>await(done -> shard.seal(seals, sealedBatches, () -> done.accept(true)));
    }

    private <T> T await(Consumer<Consumer<T>> call) throws Exception {
        CompletableFuture<T> result = new CompletableFuture<>();
        loop.execute(() -> call.accept(result::complete));
        return result.get(1, TimeUnit.MINUTES);
    }

    private long storeBytes() {
        return Arrays.stream(requireNonNull(directory.resolve("node").toFile().listFiles()))
                .filter(file -> !file.getName().startsWith("journal"))
                .mapToLong(file -> file.length())
                .sum();
    }

    private void awaitStoreBelow(long bytes) throws InterruptedException {
        for (int i = 0; i < 6000 && storeBytes() >= bytes; i++) {
            Thread.sleep(20);
        }
        assertThat(storeBytes()).isLessThan(bytes);
    }
}
