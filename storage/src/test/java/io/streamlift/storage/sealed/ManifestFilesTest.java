package io.streamlift.storage.sealed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.DamagedException;
import io.streamlift.storage.file.Folder;
import io.streamlift.storage.memory.MemoryDisk;
import io.streamlift.storage.memory.MemoryFolder;
import io.streamlift.storage.table.IndexCache;
import io.streamlift.storage.table.Kind;
import io.streamlift.storage.table.RunListing;
import io.streamlift.storage.table.SortedRun;
import io.streamlift.storage.table.StoreSizes;
import io.streamlift.storage.table.Table;
import io.streamlift.storage.table.TableFiles;
import io.streamlift.storage.table.TableInfo;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ManifestFilesTest {
    /** A node with 20 TB of streams that have long names has one of this size. */
    @Test
    void aLargeManifestIsLoadedAsItWasSaved() {
        Folder folder = new MemoryDisk().folder();
        byte[] manifest = new byte[65 << 20];
        manifest[manifest.length - 1] = 1;

        new ManifestFiles(folder).save(manifest);

        assertThat(Arrays.mismatch(new ManifestFiles(folder).load(), manifest)).isEqualTo(-1);
    }

    @Test
    void aCommitAmongVeryManyTablesWritesLittle() {
        MemoryFolder folder = new MemoryFolder();
        var files = new TableFiles(folder, Tree.HISTORY.family(), new IndexCache(0));
        SealedStore.format(folder, 0);
        SealedStore store = new SealedStore(folder, StoreSizes.TINY);
        store.changeRuns(
                Tree.HISTORY,
                _ -> IntStream.range(0, 100)
                        .mapToObj(run -> listed(2_000 * run, 2_000).claim(files))
                        .toList());

        for (int commit = 0; commit < 5; commit++) {
            long before = folder.writtenBytes();
            Table added = listed(200_000 + commit, 1).claim(files).tables().getFirst();
            // As a merge of ten runs commits.
            store.changeRuns(
                    Tree.HISTORY,
                    runs -> Stream.of(
                                    Stream.of(new SortedRun(List.of(added))),
                                    runs.stream()
                                            .limit(10)
                                            .map(run -> run.startingAt(run.tables()
                                                    .getLast()
                                                    .info()
                                                    .lastName())),
                                    runs.stream().skip(10))
                            .flatMap(part -> part)
                            .toList());
            assertThat(folder.writtenBytes() - before).isLessThan(4 << 10);
        }

        assertThat(numbersIn(new SealedStore(folder, StoreSizes.TINY))).isEqualTo(numbersIn(store));
    }

    /** Or the store would go back to runs that it has since merged, or lose a spill whose journal is gone. */
    @Test
    void damageToBothCopiesIsNotTakenForFewerChanges() {
        MemoryFolder folder = new MemoryFolder();
        var files = new ManifestFiles(folder);
        files.save(new byte[100]);
        for (int change = 0; change < 5; change++) {
            files.save(new byte[10], () -> new byte[0]);
        }
        assertThat(new ManifestFiles(folder).load()).hasSize(150);

        folder.flipBit(ManifestFiles.NAMES.getFirst(), Byte.SIZE * 125);
        assertThat(new ManifestFiles(folder).load()).hasSize(150);
        folder.flipBit(ManifestFiles.NAMES.getLast(), Byte.SIZE * 155);
        assertThatThrownBy(new ManifestFiles(folder)::load).isInstanceOf(DamagedException.class);
    }

    private static RunListing listed(int first, int count) {
        return new RunListing(
                IntStream.range(first, first + count)
                        .mapToObj(number -> {
                            byte[] name = StreamName.of("channel/" + (1_000_000_000 + number))
                                    .utf8();
                            return new TableInfo(
                                    number,
                                    1 << 27,
                                    1 << 20,
                                    1 << 16,
                                    number,
                                    70_000,
                                    0,
                                    name,
                                    name,
                                    Kind.CHUNK,
                                    50_000);
                        })
                        .toList(),
                new byte[0]);
    }

    private static List<List<Long>> numbersIn(SealedStore store) {
        return store.runs(Tree.HISTORY).stream()
                .map(run -> run.tables().stream()
                        .map(table -> table.info().number())
                        .toList())
                .toList();
    }
}
