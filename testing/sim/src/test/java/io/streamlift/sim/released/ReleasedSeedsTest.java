package io.streamlift.sim.released;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.RegistryCodec;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.registry.command.Command;
import io.streamlift.registry.kv.Batch;
import io.streamlift.registry.kv.Cursor;
import io.streamlift.registry.kv.Family;
import io.streamlift.registry.kv.KeyValueStore;
import io.streamlift.registry.kv.MemoryStore;
import io.streamlift.registry.state.Registry;
import io.streamlift.registry.table.Meta;
import io.streamlift.sim.released.ReleasedSimulator.Step;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Members replay a release's log from different snapshots, so each command must have the effects that it had there. The logs are those
 * of the release's own random seeds. The property {@code seeds} asks for more of them, and {@code firstSeed} for others.
 */
class ReleasedSeedsTest {
    private static final String FIRST = "fc342921";
    private static final String LAST = "23fa5ce3";
    private static final int FIRST_SEED = Integer.getInteger("firstSeed", 1);
    private static final int SEEDS = Integer.getInteger("seeds", 20);
    private static final int COMMANDS_PER_SNAPSHOT = 150;
    private static final HexFormat HEX = HexFormat.of();

    @TempDir
    Path jars;

    /** Its rare seed has a recovery that loses ids. */
    @Test
    @Timeout(3600)
    void eachCommandOfTheFirstReleaseReplaysAsItRan() throws Exception {
        replaySeeds(FIRST, 34);
    }

    @Test
    @Timeout(3600)
    void eachCommandOfTheSecondReleaseReplaysAsItRan() throws Exception {
        replaySeeds("70ac8b2b", 22);
    }

    @Test
    @Timeout(3600)
    void eachCommandOfTheThirdReleaseReplaysAsItRan() throws Exception {
        replaySeeds("8f5231ee");
    }

    @Test
    @Timeout(3600)
    void eachCommandOfTheLastReleaseReplaysAsItRanAndIsAnsweredAlike() throws Exception {
        replaySeeds(LAST);
    }

    private void replaySeeds(String release, int... rareSeeds) throws Exception {
        try (ReleasedSimulator simulator = ReleasedSimulator.unpack(release, jars)) {
            for (int seed : IntStream.concat(IntStream.range(FIRST_SEED, FIRST_SEED + SEEDS), IntStream.of(rareSeeds))
                    .distinct()
                    .toArray()) {
                List<Step> steps = simulator.transcriptOf(seed);
                assertThat(steps).isNotEmpty();
                replay(steps, seed, release);
            }
        }
    }

    /** One member starts whenever the release's did, and another takes over the release's rows at random points. */
    private static void replay(List<Step> steps, int seed, String release) {
        boolean firstRelease = release.equals(FIRST);
        Random random = new Random(seed);
        MemoryStore released = new MemoryStore();
        Member twin = new Member(released);
        Member restarted = new Member(released);
        boolean jobsAreFresher = false;
        for (Step step : steps) {
            Command command = Command.read(new WireReader(step.command().bytes()));
            Supplier<String> where = () -> "seed " + seed + ", position " + step.position() + ": " + command;
            if (step.position() == 1) {
                // The registry is new, or has been lost and is rebuilt.
                released = new MemoryStore();
                twin = new Member(released);
                restarted = new Member(released);
            }
            if (step.afterStart()) {
                twin = new Member(twin.rows);
                restarted = new Member(restarted.rows);
            }
            if (random.nextInt(COMMANDS_PER_SNAPSHOT) == 0) {
                restarted = new Member(released);
                jobsAreFresher = true;
            }
            // Jobs are not stored. A member works them out at its first heartbeat after a start or a tick.
            jobsAreFresher &= !command.requests().isEmpty();
            released.write(step.writes());
            for (Member member : List.of(twin, restarted)) {
                member.written.clear();
                List<RegistryReply> replies = member.registry.apply(step.position(), command);
                member.written.addAll(step.writes().changes());
                for (Batch.Change change : member.written) {
                    assertSameRows(change, member.rows, released, firstRelease, where);
                }
                if (release.equals(LAST)) {
                    boolean sameJobs = member.equals(twin) || !jobsAreFresher;
                    assertSameMessages(step, command, replies, member.equals(twin), sameJobs, where);
                }
            }
        }
    }

    /** This build's registry on a copy of some rows, with the changes that it makes to them. */
    private static final class Member implements KeyValueStore {
        final List<Batch.Change> written = new ArrayList<>();
        final MemoryStore rows;
        final Registry registry;

        Member(MemoryStore snapshot) {
            rows = copyOf(snapshot);
            registry = new Registry(this);
        }

        @Override
        public byte @Nullable [] get(Family family, byte[] key) {
            return rows.get(family, key);
        }

        @Override
        public Cursor forward(Family family, byte[] from, byte @Nullable [] toExclusive) {
            return rows.forward(family, from, toExclusive);
        }

        @Override
        public void write(Batch batch) {
            written.addAll(batch.changes());
            rows.write(batch);
        }

        @Override
        public void close() {}
    }

    /** Compares the rows that a change of either build has touched. */
    private static void assertSameRows(
            Batch.Change change,
            MemoryStore store,
            MemoryStore released,
            boolean firstRelease,
            Supplier<String> where) {
        BiConsumer<Family, byte[]> compare = (family, key) -> {
            byte[] ours = store.get(family, key);
            byte[] theirs = released.get(family, key);
            if (!Arrays.equals(ours, theirs) && !(firstRelease && isLaterForm(family, key, ours, theirs))) {
                throw new AssertionError("row " + family.name() + ":" + hex(key) + " is " + hex(ours) + " and not "
                        + hex(theirs) + " in " + where.get());
            }
        };
        switch (change) {
            case Batch.Put put -> compare.accept(put.family(), put.key());
            case Batch.Delete delete -> compare.accept(delete.family(), delete.key());
            case Batch.DeleteRange(Family family, byte[] from, byte[] toExclusive) -> {
                for (MemoryStore either : List.of(store, released)) {
                    try (Cursor left = either.forward(family, from, toExclusive)) {
                        while (left.next()) {
                            compare.accept(family, left.key());
                        }
                    }
                }
            }
        }
    }

    /**
     * Rows have gained fields at their ends since the first release, and what depends on its clocks shows in the other rows. Its holds on
     * single recovered streams are never read, from a snapshot either: {@code FirstReleaseBounds} holds all such streams instead.
     */
    private static boolean isLaterForm(Family family, byte[] key, byte @Nullable [] ours, byte @Nullable [] theirs) {
        if (isOf(Meta.Kind.HOLD, family, key)) {
            return true;
        }
        if (ours == null || theirs == null) {
            return false;
        }
        if (Set.of("records", "by-node").contains(family.name())) {
            return Arrays.equals(ours, bytesOf(out -> copyWithoutHold(new WireReader(theirs), out)));
        }
        if (isOf(Meta.Kind.PLANS, family, key)) {
            return Arrays.equals(ours, bytesOf(out -> copyPlans(new WireReader(theirs), out)));
        }
        return Arrays.mismatch(ours, theirs) == theirs.length || isOf(Meta.Kind.GLOBALS, family, key);
    }

    private static boolean isOf(Meta.Kind kind, Family family, byte[] key) {
        return family.name().equals("meta") && key[0] == Meta.key(kind, 0)[0];
    }

    private static void copyPlans(WireReader in, WireWriter out) {
        out.varint(in.varlong());
        int count = in.count();
        out.varint(count);
        for (int i = 0; i < count; i++) {
            StreamName.read(in).write(out);
            copyWithoutHold(in, out);
        }
    }

    /** A stream's row: its record, three numbers, a list, two numbers and some nodes. */
    private static void copyWithoutHold(WireReader in, WireWriter out) {
        StreamRecord.read(in).write(out);
        IntStream.range(0, 3).forEach(_ -> out.varint(in.varlong()));
        out.list(in.list(WireReader::varlong), (id, to) -> to.varint(id));
        IntStream.range(0, 2).forEach(_ -> out.varint(in.varlong()));
        NodeList.read(in).write(out);
    }

    private static String hex(byte @Nullable [] bytes) {
        return bytes == null ? "absent" : HEX.formatHex(bytes);
    }

    /** The last release's servers run beside this build's, so an answer may differ only in its wording, and in what no row holds. */
    private static void assertSameMessages(
            Step step,
            Command command,
            List<RegistryReply> replies,
            boolean isTwin,
            boolean sameJobs,
            Supplier<String> where) {
        assertThat(bytesOf(command::write)).as(where).isEqualTo(step.command().bytes());
        for (int i = 0; i < replies.size(); i++) {
            byte[] bytes = step.replies().get(i).bytes();
            RegistryReply theirs = RegistryCodec.readReply(new WireReader(bytes));
            assertThat(bytesOf(out -> RegistryCodec.writeReply(theirs, out)))
                    .as(where)
                    .isEqualTo(bytes);
            // Whether a view is sent whole, and when the lookouts are worked out anew, depends on when the member
            // started.
            RegistryReply ours = replies.get(i) instanceof RegistryReply.Pulse pulse
                            && theirs instanceof RegistryReply.Pulse sent
                    ? pulse.withView(sent.view(), isTwin ? pulse.sought() : sent.sought(), pulse.tokensVersion())
                    : replies.get(i);
            switch (theirs) {
                case RegistryReply.Done _,
                        RegistryReply.Time _,
                        RegistryReply.Rejected _,
                        RegistryReply.Retired _,
                        RegistryReply.Unavailable _ ->
                    assertThat(ours).as(where).hasSameClassAs(theirs);
                case RegistryReply.Pulse _
                when !sameJobs ->
                    assertThat(ours)
                            .as(where)
                            .usingRecursiveComparison()
                            .ignoringFields("jobs")
                            .isEqualTo(theirs);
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
