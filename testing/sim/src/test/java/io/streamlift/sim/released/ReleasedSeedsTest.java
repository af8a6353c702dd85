package io.streamlift.sim.released;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.registry.RegistryCodec;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.registry.command.Command;
import io.streamlift.registry.kv.Batch;
import io.streamlift.registry.kv.Cursor;
import io.streamlift.registry.kv.Family;
import io.streamlift.registry.kv.MemoryStore;
import io.streamlift.registry.state.Registry;
import io.streamlift.registry.table.Meta;
import io.streamlift.sim.released.ReleasedSimulator.Step;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Members replay a release's log from different snapshots, so each command must have the effects that it had there. The logs are those
 * of the release's own random seeds. The property {@code seeds} asks for more of them.
 */
class ReleasedSeedsTest {
    private static final String FIRST = "fc342921";
    private static final int SEEDS = Integer.getInteger("seeds", 20);
    private static final int COMMANDS_PER_SNAPSHOT = 150;
    private static final byte[] GLOBALS = Meta.key(Meta.Kind.GLOBALS, 0);
    private static final HexFormat HEX = HexFormat.of();

    @ParameterizedTest
    @ValueSource(strings = {FIRST, "70ac8b2b"})
    @Timeout(3600)
    void eachCommandOfARandomHistoryReplaysAsItRan(String release, @TempDir Path jars) throws Exception {
        try (ReleasedSimulator simulator = ReleasedSimulator.unpack(release, jars)) {
            for (int seed = 1; seed <= SEEDS; seed++) {
                List<Step> steps = simulator.transcriptOf(seed);
                assertThat(steps).isNotEmpty();
                replay(steps, seed, release.equals(FIRST));
            }
        }
    }

    private static void replay(List<Step> steps, int seed, boolean firstRelease) {
        Random random = new Random(seed);
        MemoryStore released = new MemoryStore();
        MemoryStore store = new MemoryStore();
        Registry registry = new Registry(store);
        for (Step step : steps) {
            Command command = Command.read(new WireReader(step.command().bytes()));
            Supplier<String> where = () -> "seed " + seed + ", position " + step.position() + ": " + command;
            List<RegistryReply> replies = registry.apply(step.position(), command);
            released.write(step.writes());
            for (Family family : Registry.FAMILIES) {
                assertSameRows(family, store, released, firstRelease, where);
            }
            if (!firstRelease) {
                assertSameMessages(step, command, replies, where);
            }
            if (seed % 2 == 0 && random.nextInt(COMMANDS_PER_SNAPSHOT) == 0) {
                store = copyOf(released);
                registry = new Registry(store);
            }
        }
    }

    /** Rows have gained fields at their ends since the first release, and what depends on its clocks shows in the other rows. */
    private static void assertSameRows(
            Family family, MemoryStore store, MemoryStore released, boolean firstRelease, Supplier<String> where) {
        try (Cursor ours = store.forward(family, new byte[0], null);
                Cursor theirs = released.forward(family, new byte[0], null)) {
            while (theirs.next()) {
                boolean same = ours.next() && Arrays.equals(ours.key(), theirs.key());
                Supplier<String> row =
                        () -> "row " + family.name() + ":" + HEX.formatHex(theirs.key()) + " in " + where.get();
                if (!same) {
                    throw new AssertionError("the keys differ at " + row.get());
                }
                int differsAt = Arrays.mismatch(ours.value(), theirs.value());
                if (differsAt >= 0
                        && !(firstRelease
                                && (differsAt == theirs.value().length || Arrays.equals(theirs.key(), GLOBALS)))) {
                    assertThat(HEX.formatHex(ours.value())).as(row).isEqualTo(HEX.formatHex(theirs.value()));
                }
            }
            assertThat(ours.next()).as(() -> "a further row in " + where.get()).isFalse();
        }
    }

    /** The second release's servers run beside this build's, so an answer may differ only in its wording, and in what no row holds. */
    private static void assertSameMessages(
            Step step, Command command, List<RegistryReply> replies, Supplier<String> where) {
        assertThat(bytesOf(command::write)).as(where).isEqualTo(step.command().bytes());
        for (int i = 0; i < replies.size(); i++) {
            byte[] bytes = step.replies().get(i).bytes();
            RegistryReply theirs = RegistryCodec.readReply(new WireReader(bytes));
            assertThat(bytesOf(out -> RegistryCodec.writeReply(theirs, out)))
                    .as(where)
                    .isEqualTo(bytes);
            // Whether a view is sent whole depends on when the member started.
            RegistryReply ours =
                    replies.get(i) instanceof RegistryReply.Pulse pulse && theirs instanceof RegistryReply.Pulse sent
                            ? pulse.withView(sent.view(), pulse.sought(), pulse.tokensVersion())
                            : replies.get(i);
            switch (theirs) {
                case RegistryReply.Done _,
                        RegistryReply.Time _,
                        RegistryReply.Rejected _,
                        RegistryReply.Retired _,
                        RegistryReply.Unavailable _ ->
                    assertThat(ours).as(where).hasSameClassAs(theirs);
                default ->
                    assertThat(bytesOf(out -> RegistryCodec.writeReply(ours, out)))
                            .as(() -> ours + " in place of " + theirs + " in " + where.get())
                            .isEqualTo(bytes);
            }
        }
    }

    private static byte[] bytesOf(Consumer<WireWriter> message) {
        WireWriter out = new WireWriter();
        message.accept(out);
        return out.toByteArray();
    }

    private static MemoryStore copyOf(MemoryStore original) {
        Batch rows = new Batch();
        for (Family family : Registry.FAMILIES) {
            try (Cursor cursor = original.forward(family, new byte[0], null)) {
                while (cursor.next()) {
                    rows.put(family, cursor.key(), cursor.value());
                }
            }
        }
        MemoryStore copy = new MemoryStore();
        copy.write(rows);
        return copy;
    }
}
