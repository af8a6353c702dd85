package io.streamlift.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.Bytes;
import io.streamlift.protocol.wire.UnsupportedFormatException;
import io.streamlift.storage.DamagedException;
import io.streamlift.storage.NodeStorage;
import io.streamlift.storage.Samples;
import io.streamlift.storage.Seal;
import io.streamlift.storage.SealedState;
import io.streamlift.storage.ShardStorage;
import io.streamlift.storage.ShuffledTasks;
import io.streamlift.storage.file.Checksums;
import io.streamlift.storage.memory.MemoryDisk;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StorageEngineTest {
    private static final StreamName ORDERS = StreamName.of("orders");
    private static final int SEGMENT = EngineSettings.TINY.geometry().segmentBytes();

    private final Random random = new Random(1);
    private final ShuffledTasks tasks = new ShuffledTasks(random);
    private final List<Throwable> failures = new ArrayList<>();
    private MemoryDisk disk = new MemoryDisk();
    private NodeStorage storage = restart();

    @Test
    void anIdleNodeEndsUpWithNothingToReplayAndTwoSegments() {
        ShardStorage busy = begin();
        storage.openShard(tasks.newLoop());
        journal(busy, 100, 3000);
        assertThat(segments()).hasSizeGreaterThan(15);

        busy.seal(List.of(), 100, () -> {});
        tasks.idle();

        assertThat(segments()).hasSize(2);
        assertThat(replayAfterCrash()).isEmpty();
    }

    @Test
    void aBusyJournalStaysSmallWithoutAnyTimer() {
        ShardStorage shard = begin();
        for (int round = 1; round <= 200; round++) {
            journal(shard, 2, 3000);
            shard.seal(List.of(), 2L * round, () -> {});
            tasks.drain();
            assertThat(segments()).hasSizeLessThan(8);
        }
        assertThat(replayAfterCrash()).hasSizeLessThan(10);
    }

    @Test
    void oneShardsUnsealedBatchHoldsTheJournalBack() {
        ShardStorage busy = begin();
        storage.openShard(tasks.newLoop()).journal(new byte[] {42}, _ -> {});
        journal(busy, 100, 3000);
        busy.seal(List.of(), 100, () -> {});
        tasks.idle();

        assertThat(replayAfterCrash().getFirst()).containsExactly(42);
    }

    @Test
    void restartsDoNotMoveThePositionSoAnOldDiskStaysBehind() {
        journal(begin(), 3, 100);
        long position = restart().replay(_ -> {});
        for (int i = 0; i < 3; i++) {
            storage.finishReplay();
            storage.openShard(tasks.newLoop());
            tasks.idle();
            assertThat(restart().replay(_ -> {})).isEqualTo(position);
        }
    }

    @Test
    void aMissingStoreIsDamage() {
        journal(begin(), 3, 100);
        manifests().forEach(disk.folder()::delete);
        assertDamaged("store is missing");
    }

    @Test
    void aStoreOlderThanTheJournalIsDamage() {
        ShardStorage shard = begin();
        MemoryDisk old = disk.copy();
        journal(shard, 3, SEGMENT);
        shard.seal(List.of(), 3, () -> {});
        tasks.idle();

        copyJournal(disk, old);
        disk = old;
        assertDamaged("store is older than the journal");
    }

    @Test
    void aJournalOlderThanTheStoreIsDamage() {
        ShardStorage shard = begin();
        MemoryDisk old = disk.copy();
        journal(shard, 3, 100);
        shard.seal(List.of(Samples.adding(ORDERS, List.of())), 0, () -> {});
        tasks.idle();

        copyJournal(old, disk);
        assertDamaged("the store covers it up to");
    }

    @ParameterizedTest
    @ValueSource(bytes = {1, 3, 6})
    void aDirectoryOfAnUnknownFormatIsRefusedButNotCalledDamaged(byte format) {
        begin();
        byte[] identity = disk.folder().read("identity", 256);
        identity[0] = format;
        Bytes.putInt(identity, identity.length - 4, Checksums.of(identity, 0, identity.length - 4));
        disk.folder().replace("identity", identity);

        assertThatThrownBy(restart()::identity)
                .isInstanceOf(UnsupportedFormatException.class)
                .hasMessageContaining("has format " + format);
    }

    /** The first release wrote no file until it had witnessed something. An empty list tells the registry that the file is lost. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anUpgradeDoesNotTakeAWitnessFileThatCannotBeReadForNone(boolean damaged) {
        begin();
        byte[] identity = disk.folder().read("identity", 256);
        identity[0] = 4;
        Bytes.putInt(identity, identity.length - 4, Checksums.of(identity, 0, identity.length - 4));
        disk.folder().replace("identity", identity);
        disk.folder().delete("witnessed");
        if (damaged) {
            disk.folder().replace("witnessed", new byte[8192]);
        }

        restart().save(Samples.identity(1));

        assertThat(restart().witnessed().isEmpty()).isEqualTo(damaged);
    }

    @Test
    void dataWithNoIdentityIsDamage() {
        begin();
        disk.folder().delete("identity");
        assertThatThrownBy(restart()::identity).isInstanceOf(DamagedException.class);
    }

    @Test
    void aDamagedStateStopsTheNodeAndIsRememberedUntilTheDirectoryIsSetAside() {
        ShardStorage shard = begin();
        shard.seal(List.of(Samples.adding(ORDERS, List.of())), 0, () -> {});
        tasks.idle();
        disk.damageState(random);

        List<String> callbacks = new ArrayList<>();
        shard.load(List.of(ORDERS), _ -> callbacks.add("loaded"));
        tasks.drain();
        shard.journal(new byte[1], _ -> callbacks.add("durable"));
        tasks.drain();
        assertThat(callbacks).isEmpty();
        assertThat(failures).singleElement().isInstanceOf(DamagedException.class);
        assertDamaged("found damaged earlier");

        storage.setAside();
        assertThat(storage.identity()).isNull();
        assertThat(storage.loadNow(ORDERS)).isNull();
        assertThat(disk.setAsideDisks()).hasSize(1);
        journal(begin(), 1, 10);
        assertThat(replayAfterCrash()).hasSize(1);
    }

    @Test
    void aStateThatIsMisreadOnceIsNotDamaged() {
        ShardStorage shard = begin();
        shard.seal(List.of(Samples.adding(ORDERS, List.of())), 0, () -> {});
        tasks.idle();
        disk.folder().misread("states-000000000000", 0, 1);

        List<byte[]> states = new ArrayList<>();
        shard.load(List.of(ORDERS), states::addAll);
        tasks.drain();

        assertThat(failures).isEmpty();
        assertThat(states).containsExactly(ORDERS.utf8());
    }

    @Test
    void aLastFrameThatIsMisreadOnceIsNoTornTail() {
        journal(begin(), 1, 100);
        disk.folder().misread("journal-000000000000", 50, 1);

        assertThat(replayAfterCrash()).hasSize(1);
    }

    @Test
    void theTokenOfAJoinOutlastsTheOldDirectoryAndACrash() {
        begin();
        UUID token = restart().joinToken(() -> new UUID(1, 1));
        storage.setAside();

        assertThat(restart().joinToken(() -> new UUID(2, 2))).isEqualTo(token);
        storage.forgetJoinToken();
        assertThat(restart().joinToken(() -> new UUID(2, 2))).isNotEqualTo(token);
    }

    @Test
    void aStartOnAFullDiskFirstDeletesWhatNothingNeeds() {
        ShardStorage shard = begin();
        journal(shard, 30, 3000);
        shard.seal(List.of(Samples.adding(ORDERS, List.of())), 30, () -> {});
        tasks.runFor(3_000);
        journal(shard, 1, 100);
        assertThat(segments()).hasSizeGreaterThan(2);
        List<String> garbage = List.of("history-000000000077", "history-000000000078.draft", "segment.draft");
        garbage.forEach(name -> disk.folder().replace(name, new byte[100]));
        disk.setCapacity(disk.usedBytes());

        assertThat(replayAfterCrash()).hasSize(1);

        assertThat(disk.folder().list()).doesNotContainAnyElementsOf(garbage);
        assertThat(segments()).hasSize(2);
        assertThat(replayAfterCrash()).hasSize(1);
        assertThat(storage.loadNow(ORDERS)).isEqualTo(ORDERS.utf8());
    }

    @Test
    void aFullDiskStopsTheNodeButIsNotDamage() {
        ShardStorage shard = begin();
        journal(shard, 2, 100);
        disk.folder().failAfter(1);
        List<Long> confirmed = new ArrayList<>();
        shard.journal(new byte[1], confirmed::add);
        tasks.idle();

        assertThat(confirmed).isEmpty();
        assertThat(failures).singleElement().isInstanceOf(UncheckedIOException.class);
        disk.folder().stopFailing();
        assertThat(replayAfterCrash()).hasSizeBetween(2, 3);
    }

    @Test
    void aFrameWhoseFlushFailedIsOnTheDiskOnceItHasBeenReplayed() {
        journal(begin(), 2, 100);
        restart().replay(_ -> {});
        storage.finishReplay();
        ShardStorage shard = storage.openShard(tasks.newLoop());
        tasks.drain();
        disk.folder().failAfter(1);
        journal(shard, 1, 1000);
        assertThat(failures).hasSize(1);
        disk.folder().stopFailing();

        disk.kill();
        List<byte[]> replayed = new ArrayList<>();
        open().replay(replayed::add);

        assertThat(replayed).hasSize(1);
        afterEachPowerCut(() -> assertThat(replayAfterCrash()).hasSize(1));
    }

    @Test
    void aManifestWhoseFlushFailedIsOnTheDiskOnceItHasBeenReplayed() {
        MemoryDisk blank = disk;
        for (int changes = 0; changes == 0 || !failures.isEmpty(); changes++) {
            failures.clear();
            disk = blank.copy();
            restart();
            ShardStorage shard = begin();
            disk.folder().failAfter(changes);
            // Like history that is copied from a peer, this is in no journal.
            shard.seal(List.of(Samples.adding(ORDERS, List.of())), 0, () -> {});
            tasks.idle();
            disk.folder().stopFailing();

            disk.kill();
            open().replay(_ -> {});
            byte[] served = storage.loadNow(ORDERS);

            afterEachPowerCut(() -> assertThat(restart().loadNow(ORDERS)).isEqualTo(served));
        }
    }

    /** Runs the check on several copies of the disk, since what a power cut takes is a matter of chance. */
    private void afterEachPowerCut(Runnable check) {
        MemoryDisk before = disk;
        for (int i = 0; i < 20; i++) {
            disk = before.copy();
            check.run();
        }
    }

    @Test
    void scansPageInNameOrderAndFollowTheUnsettledFlag() {
        ShardStorage shard = begin();
        List<Seal> seals = new ArrayList<>();
        for (String name : List.of("b", "a/1", "a", "é", "c")) {
            seals.add(new Seal(StreamName.of(name), new byte[1], Seal.KEEP_ALL, 0, List.of(), !name.equals("b")));
        }
        seals.add(new Seal(StreamName.of("c"), new byte[1], Seal.KEEP_ALL, 0, List.of(), false));
        shard.seal(seals, 0, () -> {});
        tasks.drain();

        assertThat(names(done -> shard.scanStates(null, 2, done))).containsExactly("a", "a/1");
        assertThat(names(done -> shard.scanStates(StreamName.of("a"), 9, done))).containsExactly("a/1", "b", "c", "é");
        assertThat(names(done -> shard.scanUnsettled(null, 9, done))).containsExactly("a", "a/1", "é");
        assertThat(names(done -> shard.scanUnsettled(StreamName.of("a"), 1, done)))
                .containsExactly("a/1");
    }

    @Test
    void scansAndLoadsOfLargeStatesAreBoundedInBytes() {
        ShardStorage shard = begin();
        List<StreamName> streams =
                Stream.of("a", "b", "c", "d", "e").map(StreamName::of).toList();
        byte[] large = new byte[SealedState.PAGE_BYTES / 2];
        shard.seal(
                streams.stream()
                        .map(stream -> new Seal(stream, large, Seal.KEEP_ALL, 0, List.of(), true))
                        .toList(),
                0,
                () -> {});
        tasks.drain();
        List<List<SealedState>> pages = new ArrayList<>();
        List<Integer> loadedCounts = new ArrayList<>();
        List<Object> small = new ArrayList<>();

        shard.scanStates(null, 9, pages::add);
        tasks.drain();
        shard.scanUnsettled(StreamName.of("b"), 9, pages::add);
        tasks.drain();
        shard.scanStates(StreamName.of("d"), 9, pages::add);
        shard.loadRising(streams, states -> loadedCounts.add(states.size()));
        shard.loadLarge(streams, states -> loadedCounts.add(states.size()));
        shard.load(streams, small::addAll);
        tasks.drain();

        assertThat(pages.stream().map(page -> String.valueOf(SealedState.resumeAfter(page, 9))))
                .containsExactly("b", "d", "null");
        assertThat(loadedCounts).containsExactly(2, 2);
        assertThat(small)
                .hasSize(5)
                .allSatisfy(state -> assertThat((byte[]) state).isEmpty());
    }

    private List<String> names(Consumer<Consumer<List<SealedState>>> scan) {
        List<String> names = new ArrayList<>();
        scan.accept(states -> states.forEach(state -> names.add(state.stream().toString())));
        tasks.drain();
        return names;
    }

    private NodeStorage restart() {
        disk.crash(random);
        return open();
    }

    private NodeStorage open() {
        storage = disk.open(
                tasks.workers(), InstantSource.fixed(Instant.ofEpochMilli(Samples.NOW_MILLIS)), random, failures::add);
        return storage;
    }

    private ShardStorage begin() {
        storage.save(Samples.identity(1));
        ShardStorage shard = storage.openShard(tasks.newLoop());
        tasks.drain();
        return shard;
    }

    private void journal(ShardStorage shard, int batches, int bytes) {
        for (int i = 0; i < batches; i++) {
            shard.journal(new byte[bytes], _ -> {});
            tasks.drain();
        }
    }

    private List<byte[]> replayAfterCrash() {
        List<byte[]> batches = new ArrayList<>();
        restart().replay(batches::add);
        return batches;
    }

    private List<String> segments() {
        return segmentsOf(disk);
    }

    private static List<String> segmentsOf(MemoryDisk disk) {
        return disk.folder().list().stream()
                .filter(name -> name.startsWith("journal"))
                .toList();
    }

    private void assertDamaged(String reason) {
        assertThat(restart().identity()).isEqualTo(Samples.identity(1));
        assertThatThrownBy(() -> storage.replay(_ -> {}))
                .isInstanceOf(DamagedException.class)
                .hasMessageContaining(reason);
    }

    private List<String> manifests() {
        return disk.folder().list().stream()
                .filter(name -> name.startsWith("manifest"))
                .toList();
    }

    private static void copyJournal(MemoryDisk from, MemoryDisk to) {
        segmentsOf(to).forEach(to.folder()::delete);
        segmentsOf(from).forEach(name -> to.folder().replace(name, from.folder().read(name, SEGMENT)));
    }
}
