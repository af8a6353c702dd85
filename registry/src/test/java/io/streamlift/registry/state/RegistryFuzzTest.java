package io.streamlift.registry.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.registry.WaveSpec;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.registry.command.Command;
import io.streamlift.registry.kv.Batch;
import io.streamlift.registry.kv.Cursor;
import io.streamlift.registry.kv.Family;
import io.streamlift.registry.kv.KeyValueStore;
import io.streamlift.registry.kv.MemoryStore;
import io.streamlift.registry.wire.Answer;
import io.streamlift.registry.wire.Call;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.provider.MethodSource;

/** The guided search behind {@link DecoderFuzzTest}, and the same for the log's commands and a snapshot's rows. */
class RegistryFuzzTest {
    private static final StreamName STREAM = StreamName.of("s");
    private static final Scene SCENE = busyScene();
    private static final List<Batch.Put> ROWS = rowsOf(SCENE.store);

    static List<byte[]> calls() {
        return new DecoderFuzzTest()
                .calls().stream()
                        .map(call -> DecoderFuzzTest.encode(call::write))
                        .toList();
    }

    static List<byte[]> answers() {
        return new DecoderFuzzTest()
                .answers().stream()
                        .map(answer -> DecoderFuzzTest.encode(answer::write))
                        .toList();
    }

    static List<byte[]> commands() {
        return new DecoderFuzzTest()
                .requests().stream()
                        .filter(request -> !Registry.isQuery(request))
                        .map(request -> new Command(Scene.CLUSTER, SCENE.wallMillis, List.of(request, request)))
                        .map(command -> DecoderFuzzTest.encode(command::write))
                        .toList();
    }

    /** Each value, after a byte that says which row it is for. */
    static List<byte[]> rows() {
        return IntStream.range(0, ROWS.size())
                .mapToObj(row -> ByteBuffer.allocate(1 + ROWS.get(row).value().length)
                        .put((byte) row)
                        .put(ROWS.get(row).value())
                        .array())
                .toList();
    }

    @MethodSource("calls")
    @FuzzTest
    void anyCall(byte[] bytes) {
        if (DecoderFuzzTest.decode(bytes, Call::read).orElse(null) instanceof Call.Ask ask) {
            if (Registry.isQuery(ask.request())) {
                assertThat(DecoderFuzzTest.encode(new Answer.Reply(SCENE.ask(ask.request()))::write))
                        .isNotEmpty();
            } else {
                requireApplied(new Command(Scene.CLUSTER, SCENE.wallMillis, List.of(ask.request())));
            }
        }
    }

    @MethodSource("answers")
    @FuzzTest
    void anyAnswer(byte[] bytes) {
        DecoderFuzzTest.decode(bytes, Answer::read).ifPresent(answer -> {
            byte[] encoded = DecoderFuzzTest.encode(answer::write);
            assertThat(DecoderFuzzTest.encode(Answer.read(new WireReader(encoded))::write))
                    .isEqualTo(encoded);
        });
    }

    /** A leader puts no query in a command. */
    @MethodSource("commands")
    @FuzzTest
    void anyCommand(byte[] bytes) {
        DecoderFuzzTest.decode(bytes, Command::read)
                .filter(command -> command.requests().stream().noneMatch(Registry::isQuery))
                .ifPresent(RegistryFuzzTest::requireApplied);
    }

    @MethodSource("rows")
    @FuzzTest
    void anyStoredRow(byte[] bytes) {
        if (bytes.length > 0) {
            Batch.Put row = ROWS.get(Byte.toUnsignedInt(bytes[0]) % ROWS.size());
            MemoryStore store = copyOfStore();
            Batch batch = new Batch();
            batch.put(row.family(), row.key(), Arrays.copyOfRange(bytes, 1, bytes.length));
            store.write(batch);
            try {
                assertThat(new Registry(store).position()).isNotNegative();
            } catch (MalformedException expected) {
                assertThat(expected).hasMessageMatching("(?s).+");
            }
        }
    }

    /** A command that threw, or left a state that does not load, would stop every member, at every replay. */
    private static void requireApplied(Command command) {
        MemoryStore store = copyOfStore();
        Registry registry = new Registry(store);
        registry.apply(registry.position() + 1, command)
                .forEach(reply -> assertThat(DecoderFuzzTest.encode(new Answer.Reply(reply)::write))
                        .isNotEmpty());
        registry.apply(registry.position() + 1, Command.tick(Scene.CLUSTER, SCENE.wallMillis + 500));
        for (AdminRequest report : List.of(new AdminRequest.Status(), new AdminRequest.ListWaves())) {
            assertThat(DecoderFuzzTest.encode(new Answer.Reply(registry.query(report))::write))
                    .isNotEmpty();
        }
        assertThat(new Registry(store).position()).isPositive();
    }

    private static MemoryStore copyOfStore() {
        Batch batch = new Batch();
        ROWS.forEach(row -> batch.put(row.family(), row.key(), row.value()));
        MemoryStore store = new MemoryStore();
        store.write(batch);
        return store;
    }

    private static Scene busyScene() {
        Scene scene = new Scene(4);
        scene.create(1, STREAM.toString());
        scene.create(2, "t");
        scene.startWave(WaveSpec.of(Selection.EVERYTHING, 2));
        scene.change(1, new RecordChange.Plan(STREAM, 1, NodeList.of(1, 2)));
        scene.ask(new AdminRequest.CreateToken("first", List.of(Grant.EVERYTHING), "1".repeat(64)));
        return scene;
    }

    private static List<Batch.Put> rowsOf(KeyValueStore store) {
        List<Batch.Put> rows = new ArrayList<>();
        for (Family family : Registry.FAMILIES) {
            try (Cursor cursor = store.forward(family, new byte[0], null)) {
                while (cursor.next()) {
                    rows.add(new Batch.Put(family, cursor.key(), cursor.value()));
                }
            }
        }
        return rows;
    }
}
