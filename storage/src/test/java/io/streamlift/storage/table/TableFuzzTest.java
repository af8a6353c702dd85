package io.streamlift.storage.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.storage.DamagedException;
import io.streamlift.storage.Samples;
import io.streamlift.storage.file.Checksums;
import io.streamlift.storage.memory.MemoryFolder;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Gives bytes a valid checksum, so that they reach the parsers. */
class TableFuzzTest {
    private static final int VALUE_BYTES = 40;
    private static final byte[] NAME = {'s'};

    @FuzzTest
    void anySectionIsReadOrIsDamage(byte[] bytes) {
        WireWriter head = new WireWriter();
        SectionBuilder top = new FixedSectionBuilder();
        top.add(new Key(NAME, Kind.IDS, true, 9, 0), 0, bytes.length, Checksums.of(bytes, 0, bytes.length));
        top.moveTo(head);
        head.fixed64(-1);
        head.fixed32(1);
        walk(bytes, head.toByteArray());
    }

    @FuzzTest
    void anyHeadIsReadOrIsDamage(byte[] bytes) {
        walk(new byte[VALUE_BYTES], bytes);
    }

    @FuzzTest
    void anyListOfTablesDecodesOrIsRefused(byte[] bytes) {
        try {
            SortedRun run = RunListing.read(new WireReader(bytes))
                    .claim(new TableFiles(new MemoryFolder(), "t", new IndexCache(0)));
            assertThat(run.storedBytes()).isNotNegative();
        } catch (MalformedException e) {
            assertThat(e).hasNoCause();
        }
    }

    @Test
    void changedSectionsAreReadOrAreDamage() {
        SectionBuilder fixed = new FixedSectionBuilder();
        fixed.add(new Key(NAME, Kind.STATE, true, 0, 0), 0, 10, 0);
        fixed.add(new Key(NAME, Kind.CHUNK, false, 7, 2), 10, 30, 0);
        change(fixed);

        var compact = new CompactSectionBuilder();
        compact.add(new Key(NAME, Kind.CUT_UP_TO, true, 1, 0), 0, 0, 0);
        compact.add(new Key(NAME, Kind.CHUNK, false, 3, 2), 0, 10, 0);
        List<CompactSectionBuilder.Part> parts = IntStream.range(4, 24)
                .mapToObj(end -> new CompactSectionBuilder.Part(new Key(NAME, Kind.CHUNK, false, end, 1), 5))
                .toList();
        compact.addBlock(parts, 10, 30, Checksums.of(new byte[30], 0, 30));
        change(compact);
    }

    @FuzzTest
    void anyBlockHasItsSizeOrIsDamage(byte[] bytes) {
        byte[] block = Zstd.decompress(bytes, 0, bytes.length, 100);
        assertThat(block == null || block.length == 100).isTrue();
    }

    private void change(SectionBuilder builder) {
        WireWriter section = new WireWriter();
        builder.moveTo(section);
        Random random = new Random(1);
        for (int i = 0; i < 5000; i++) {
            byte[] changed = Samples.mutated(section.toByteArray(), random);
            anySectionIsReadOrIsDamage(changed);
            anyHeadIsReadOrIsDamage(changed);
            anyListOfTablesDecodesOrIsRefused(changed);
        }
    }

    private static void walk(byte[] sections, byte[] head) {
        WireWriter file = new WireWriter();
        for (int before : new int[] {VALUE_BYTES, TableInfo.GAP_BYTES}) {
            file.raw(new byte[before], 0, before);
            file.raw(sections, 0, sections.length);
            file.raw(head, 0, head.length);
        }
        MemoryFolder folder = new MemoryFolder();
        folder.replace("t-000000000000", file.toByteArray());
        TableInfo info = new TableInfo(
                0,
                VALUE_BYTES,
                sections.length + head.length,
                head.length,
                Checksums.of(head, 0, head.length),
                1,
                1,
                NAME,
                NAME,
                Kind.IDS,
                9);
        SortedRun run = new SortedRun(List.of(new TableFiles(folder, "t", new IndexCache(0)).claim(info)));
        try {
            run.cutOf(NAME);
            MergedCursor cursor = new MergedCursor(List.of(run), new byte[0], false, 0);
            for (Entry entry = cursor.entry(); entry != null; entry = cursor.next()) {
                assertThat(entry.extentBytes()).isLessThanOrEqualTo(VALUE_BYTES);
                entry.readInto(new byte[VALUE_BYTES], entry.extentBytes());
                byte[] value = entry.value();
                assertThat(value == null || value.length == entry.length()).isTrue();
            }
        } catch (DamagedException e) {
            assertThat(e).hasMessageContaining("t-000000000000");
        }
    }
}
