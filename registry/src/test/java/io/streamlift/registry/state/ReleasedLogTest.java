package io.streamlift.registry.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.registry.command.Command;
import io.streamlift.registry.kv.Batch;
import io.streamlift.registry.kv.Cursor;
import io.streamlift.registry.kv.Family;
import io.streamlift.registry.kv.MemoryStore;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * After an upgrade, members replay a release's log from different snapshots, so each command must have the effects that it had
 * there. The transcript has every command of a real log, with the rows that the release's own state machine wrote for it.
 */
class ReleasedLogTest {
    private static final String FIRST = "fc342921";
    private static final HexFormat HEX = HexFormat.of();

    /** The row of clocks and counters. Whatever depends on it shows in the other rows. */
    private static final String GLOBALS = "meta:000000000000000000";

    @ParameterizedTest(name = "{0}, from its own state after every {1} commands")
    @CsvSource({
        FIRST + ", 1000000",
        FIRST + ", 37",
        "8f5231ee, 1000000",
        "8f5231ee, 37",
        "23fa5ce3, 1000000",
        "23fa5ce3, 37"
    })
    void eachCommandWritesTheRowsThatTheReleaseWrote(String release, int commandsPerSnapshot) throws IOException {
        Map<String, String> released = new TreeMap<>();
        MemoryStore store = new MemoryStore();
        Registry registry = new Registry(store);
        int commands = 0;
        for (String line : transcript(release)) {
            String[] words = line.split(" ", -1);
            switch (words[0]) {
                case "put" -> released.put(words[1], words[2]);
                case "delete" -> released.remove(words[1]);
                default -> {
                    Command command = Command.read(new WireReader(HEX.parseHex(words[2])));
                    registry.apply(Long.parseLong(words[1]), command);
                    if (release.equals(FIRST)) {
                        assertSameOrLongerRows(rowsOf(store), released, command);
                    } else {
                        assertThat(rowsOf(store))
                                .as("the rows after %s", command)
                                .isEqualTo(released);
                    }
                    if (++commands % commandsPerSnapshot == 0) {
                        store = storeOf(released);
                        registry = new Registry(store);
                    }
                }
            }
        }

        assertThat(commands).isGreaterThan(500);
        assertThat(registry.failure()).isNull();
    }

    /** A row of the first release may have gained fields at its end. */
    private static void assertSameOrLongerRows(
            Map<String, String> rows, Map<String, String> released, Command command) {
        assertThat(rows.keySet()).as("the rows after %s", command).isEqualTo(released.keySet());
        rows.forEach((key, row) -> {
            if (!key.equals(GLOBALS)) {
                assertThat(row).as(() -> "row " + key + " after " + command).startsWith(released.get(key));
            }
        });
    }

    private static Map<String, String> rowsOf(MemoryStore store) {
        Map<String, String> rows = new TreeMap<>();
        for (Family family : Registry.FAMILIES) {
            try (Cursor cursor = store.forward(family, new byte[0], null)) {
                while (cursor.next()) {
                    rows.put(family.name() + ":" + HEX.formatHex(cursor.key()), HEX.formatHex(cursor.value()));
                }
            }
        }
        return rows;
    }

    private static MemoryStore storeOf(Map<String, String> rows) {
        Batch batch = new Batch();
        for (Family family : Registry.FAMILIES) {
            String prefix = family.name() + ":";
            rows.forEach((key, row) -> {
                if (key.startsWith(prefix)) {
                    batch.put(family, HEX.parseHex(key.substring(prefix.length())), HEX.parseHex(row));
                }
            });
        }
        MemoryStore store = new MemoryStore();
        store.write(batch);
        return store;
    }

    private static List<String> transcript(String release) throws IOException {
        Path file = Path.of("../testing/releases", release, "registry-log.txt.gz");
        try (InputStream in = new GZIPInputStream(Files.newInputStream(file))) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8).lines().toList();
        }
    }
}
