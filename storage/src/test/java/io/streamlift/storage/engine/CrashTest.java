package io.streamlift.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.Bytes;
import io.streamlift.storage.Chunk;
import io.streamlift.storage.Identity;
import io.streamlift.storage.NodeStorage;
import io.streamlift.storage.Samples;
import io.streamlift.storage.Seal;
import io.streamlift.storage.ShardStorage;
import io.streamlift.storage.ShuffledTasks;
import io.streamlift.storage.memory.MemoryDisk;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/**
 * A small imitation of a node journals and seals on three shards, and is killed, loses power or runs out of disk at
 * random steps, many times on one disk. Every restart must find all that was ever confirmed, and nothing made up.
 */
class CrashTest {
    private static final int SEEDS = Integer.getInteger("seeds", 300);
    private static final int LIVES = 12;
    private static final int DATA_BYTES = 20;

    @Test
    void confirmedBatchesSurviveAnySeriesOfCrashes() {
        long furthest = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            try {
                furthest = Math.max(furthest, new Run(seed).play());
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("seed " + seed, e);
            }
        }
        assertThat(furthest).isGreaterThan(20L * EngineSettings.TINY.geometry().segmentBytes());
    }

    @Test
    void theyAlsoSurviveOnceFramesEndWithTrailers() {
        for (int seed = 0; seed < SEEDS; seed++) {
            Run run = new Run(seed);
            run.upgradedInLife = seed % LIVES / 2;
            assertThatCode(run::play).as("seed %d", seed).doesNotThrowAnyException();
        }
    }

    /** Segments are then allocated and not filled, and the buffer changes its size. */
    @Test
    void andWhilePeaksComeAndGo() {
        int peaks = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            Run run = new Run(seed);
            run.upgradedInLife = seed % LIVES / 2;
            run.settings = run.settings.with(run.settings.geometry().withPeakFrom(2L << (seed % 12)));
            assertThatCode(run::play).as("seed %d", seed).doesNotThrowAnyException();
            peaks += run.livesEndedAtPeak;
        }
        assertThat(peaks).isGreaterThan(2 * SEEDS);
    }

    @Test
    void aSeedAlwaysGivesTheSameRun() {
        assertThat(new Run(7).play()).isEqualTo(new Run(7).play());
    }

    /** One shard with one stream. Batch {@code n} stands for event {@code n}, and the state is how many are sealed. */
    private static final class Log {
        final int index;
        final StreamName stream;
        final List<byte[]> batches = new ArrayList<>();
        int confirmed;
        int sealed;
        int atStart;

        Log(int index) {
            this.index = index;
            stream = StreamName.of("stream-" + index);
        }

        Seal sealUpTo(int end) {
            List<Chunk> chunks = end > sealed ? List.of(Samples.chunk(stream, sealed, end, DATA_BYTES)) : List.of();
            sealed = end;
            byte[] state = new byte[Integer.BYTES];
            Bytes.putInt(state, 0, end);
            return new Seal(stream, state, Seal.KEEP_ALL, 0, chunks, false);
        }
    }

    private static final class Run {
        final Random random;
        final MemoryDisk disk = new MemoryDisk();
        final List<Log> logs = List.of(new Log(0), new Log(1), new Log(2));
        long position;
        EngineSettings settings = EngineSettings.TINY;
        int livesEndedAtPeak;
        int savedBoot = -1;
        int upgradedInLife = Integer.MAX_VALUE;

        Run(int seed) {
            random = new Random(new SplittableRandom(seed).nextLong());
        }

        long play() {
            for (int life = 0; life <= LIVES; life++) {
                disk.folder().stopFailing();
                if (life < LIVES && random.nextInt(3) == 0) {
                    disk.folder().failAfter(random.nextInt(random.nextBoolean() ? 14 : 100));
                }
                try {
                    live(life);
                } catch (UncheckedIOException e) {
                    assertThat(disk.folder().isFailing()).isTrue();
                }
                if (random.nextInt(3) == 0) {
                    disk.kill();
                } else {
                    disk.crash(random);
                }
            }
            return position;
        }

        void live(int life) {
            ShuffledTasks tasks = new ShuffledTasks(random);
            List<Throwable> failures = new ArrayList<>();
            var storage = (StorageEngine) disk.open(
                    settings,
                    tasks.workers(),
                    InstantSource.fixed(Instant.ofEpochMilli(Samples.NOW_MILLIS)),
                    random,
                    failures::add);
            Identity identity = storage.identity();
            assertThat(identity == null ? -1 : identity.boot()).isBetween(savedBoot, life);
            storage.save(Samples.identity(life, life < upgradedInLife ? 0 : ClusterVersion.FOURTH));
            savedBoot = life;
            recover(storage);
            if (random.nextInt(8) == 0) {
                return;
            }
            List<ShardStorage> shards =
                    logs.stream().map(_ -> storage.openShard(tasks.newLoop())).toList();
            logs.forEach(log -> checkHistory(log, shards.get(log.index), tasks, failures));
            for (int steps = random.nextInt(random.nextBoolean() ? 30 : 700); steps > 0; steps--) {
                Log log = logs.get(random.nextInt(logs.size()));
                switch (random.nextInt(20)) {
                    case 0, 1, 2 -> journal(log, shards.get(log.index));
                    case 3 -> seal(log, shards.get(log.index));
                    case 4 -> tasks.fireNextTimer();
                    default -> tasks.step();
                }
            }
            livesEndedAtPeak += storage.metrics().getOrDefault("store_peak", 0L) == 1 ? 1 : 0;
            if (!disk.folder().isFailing() && random.nextInt(4) == 0) {
                tasks.drain();
                if (failures.isEmpty()) {
                    logs.forEach(log -> assertThat(log.confirmed).isEqualTo(log.batches.size()));
                }
            }
            assertThat(failures).hasSizeLessThan(2).allMatch(UncheckedIOException.class::isInstance);
        }

        void recover(NodeStorage storage) {
            List<byte[]> replayed = new ArrayList<>();
            reached(storage.replay(replayed::add));
            for (Log log : logs) {
                byte[] state = storage.loadNow(log.stream);
                log.sealed = state == null ? 0 : Bytes.getInt(state, 0);
                int found = log.sealed;
                for (byte[] batch : replayed) {
                    if (batch[0] == log.index) {
                        int number = Bytes.getInt(batch, 1);
                        assertThat(number).as("the next batch").isLessThanOrEqualTo(found);
                        assertThat(batch).isEqualTo(log.batches.get(number));
                        found = Math.max(found, number + 1);
                    }
                }
                assertThat(found).as("batches found").isBetween(log.confirmed, log.batches.size());
                log.batches.subList(found, log.batches.size()).clear();
                log.confirmed = found;
                log.atStart = found;
                storage.sealNow(List.of(log.sealUpTo(found)));
            }
            storage.finishReplay();
        }

        void checkHistory(Log log, ShardStorage shard, ShuffledTasks tasks, List<Throwable> failures) {
            List<Chunk> chunks = new ArrayList<>();
            shard.readHistory(log.stream, 0, log.sealed, random.nextBoolean(), 1 << 20, false, chunks::addAll);
            tasks.drain();
            if (failures.isEmpty()) {
                assertThat(chunks.stream().mapToInt(c -> c.events().count()).sum())
                        .isEqualTo(log.sealed);
                chunks.forEach(chunk -> Samples.assertIntact(log.stream, chunk, DATA_BYTES));
            }
        }

        void journal(Log log, ShardStorage shard) {
            byte[] batch = new byte[5 + random.nextInt(random.nextInt(12) == 0 ? 40_000 : 400)];
            random.nextBytes(batch);
            int number = log.batches.size();
            batch[0] = (byte) log.index;
            Bytes.putInt(batch, 1, number);
            log.batches.add(batch);
            long before = position;
            shard.journal(batch, end -> {
                assertThat(number).isEqualTo(log.confirmed++);
                assertThat(end).isGreaterThan(before);
                position = Math.max(position, end);
            });
        }

        /** Seals batches that are not durable yet too, as a node may. */
        void seal(Log log, ShardStorage shard) {
            int end = random.nextInt(log.sealed, log.batches.size() + 1);
            int journalled = log.batches.size();
            shard.seal(
                    List.of(log.sealUpTo(end)),
                    end - log.atStart,
                    () -> assertThat(log.confirmed).isGreaterThanOrEqualTo(journalled));
        }

        void reached(long end) {
            assertThat(end).as("the journal's position").isGreaterThanOrEqualTo(position);
            position = end;
        }
    }
}
