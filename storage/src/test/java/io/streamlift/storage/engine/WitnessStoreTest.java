package io.streamlift.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.storage.WitnessStatement;
import io.streamlift.storage.memory.MemoryFolder;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** The file by itself, as on a disk that is too full for the journal. {@link WitnessJournalTest} has the usual way. */
class WitnessStoreTest {
    private static final WitnessStore.Log NO_ROOM = new WitnessStore.Log() {
        @Override
        public boolean hasRoom() {
            return false;
        }

        @Override
        public void append(Supplier<byte[]> batch, Runnable durable) {
            throw new AssertionError("the journal of a full disk grows");
        }
    };

    private final MemoryFolder folder = new MemoryFolder();
    private final ArrayDeque<Runnable> work = new ArrayDeque<>();
    private final Map<Integer, Long> answered = new HashMap<>();

    @Test
    void eventsAreLetGoThoughNoSaveEverEnds() {
        WitnessStore store = new WitnessStore(folder, work::add);
        for (int serial = 1; serial <= 5_000; serial++) {
            store.add(new WitnessStatement(new DiskWatermark(1, 1, 5), 0, serial, new byte[10]), NO_ROOM, _ -> {});
        }

        store.add(store.heldEvents().getFirst().withoutEvents(), NO_ROOM, _ -> {});

        assertThat(store.heldEvents()).isEmpty();
    }

    @Test
    void whatWasAnsweredOutlastsAFailureAtAnyStepAndAPowerCut() {
        Random random = new Random(1);
        long position = 0;
        for (int life = 0; life < 1_000; life++) {
            WitnessStore file = new WitnessStore(folder, work::add);
            Map<Integer, Long> found = new HashMap<>();
            file.all().forEach(disk -> found.put(disk.node(), disk.position()));
            answered.forEach((node, least) -> assertThat(found.get(node)).isGreaterThanOrEqualTo(least));

            folder.failAfter(random.nextInt(20));
            try {
                for (int save = 0; save < 12; save++) {
                    // Enough nodes, in the end, for the table to outgrow a page.
                    add(file, 1 + random.nextInt(2_000), ++position);
                    runWork();
                }
            } catch (UncheckedIOException processStops) {
                work.clear();
            }
            folder.stopFailing();
            if (random.nextBoolean()) {
                folder.crash(random);
            }
        }
        assertThat(answered).hasSizeGreaterThan(800);
    }

    /** The last process may have written it and died before its flush. */
    @Test
    void whatWasOnlyReadBackIsFlushedBeforeItIsAnswered() {
        add(new WitnessStore(folder, work::add), 1, 5);
        runWork();
        answered.clear();
        WitnessStore next = new WitnessStore(folder, work::add);

        add(next, 1, 5);
        assertThat(answered).isEmpty();
        runWork();
        add(next, 1, 4);

        assertThat(answered).containsEntry(1, 4L);
        assertThat(work).isEmpty();
    }

    @Test
    void oneWrongReadMakesItForgetNothing() {
        add(new WitnessStore(folder, work::add), 1, 5);
        runWork();

        folder.misread("witnessed", 9, 1);

        assertThat(new WitnessStore(folder, work::add).all()).containsExactly(new DiskWatermark(1, 1, 5));
    }

    @Test
    void noFlippedBitMakesItForgetItsLastSave() {
        WitnessStore file = new WitnessStore(folder, work::add);
        for (long position = 1; position <= 2; position++) {
            add(file, 1, position);
            runWork();
        }
        byte[] sound = folder.read("witnessed", Integer.MAX_VALUE);

        for (int at = 0; at < sound.length; at++) {
            byte[] damaged = sound.clone();
            damaged[at] ^= 4;
            folder.replace("witnessed", damaged);
            assertThat(new WitnessStore(folder, work::add).all()).containsExactly(new DiskWatermark(1, 1, 2));
        }
    }

    @Test
    void norDoesAHalfThatWasErased() {
        WitnessStore file = new WitnessStore(folder, work::add);
        for (long position = 1; position <= 2; position++) {
            add(file, 1, position);
            runWork();
        }
        byte[] sound = folder.read("witnessed", Integer.MAX_VALUE);

        for (int start : new int[] {0, sound.length / 2}) {
            byte[] damaged = sound.clone();
            Arrays.fill(damaged, start, start + sound.length / 2, (byte) 0);
            folder.replace("witnessed", damaged);
            assertThat(new WitnessStore(folder, work::add).all()).containsExactly(new DiskWatermark(1, 1, 2));
        }
    }

    @Test
    void oneThatHasWitnessedNothingDiffersFromOneThatIsLost() {
        new WitnessStore(folder, work::add).createIfMissing();
        assertThat(new WitnessStore(folder, work::add).all()).isNotEmpty();

        folder.replace("witnessed", new byte[8192]);

        assertThat(new WitnessStore(folder, work::add).all()).isEmpty();
    }

    private void add(WitnessStore file, int node, long position) {
        file.add(
                WitnessStatement.of(new DiskWatermark(node, 1, position), 0, 0),
                NO_ROOM,
                _ -> answered.put(node, position));
    }

    private void runWork() {
        while (!work.isEmpty()) {
            work.remove().run();
        }
    }
}
