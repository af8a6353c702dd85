package io.streamlift.server.warmup;

import io.streamlift.protocol.registry.RegistryCodec;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryRequest;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.registry.command.Command;
import io.streamlift.registry.kv.MemoryStore;
import io.streamlift.registry.state.Registry;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;

/** The registry's state machine, as a single member that never fails. */
final class MemoryRegistry {
    private static final long COMMIT_MICROS = 2_000;

    private final Timeline time;
    private final UUID cluster;
    private final Registry state = new Registry(new MemoryStore());

    MemoryRegistry(Timeline time) {
        this.time = time;
        cluster = time.newId();
        tick();
    }

    RegistryReply ask(RegistryRequest request) {
        return Registry.isQuery(request)
                ? state.query(request)
                : apply(List.of(request)).getFirst();
    }

    /** Answers later. Both messages go through the codec, as a node's do. */
    void receive(RegistryRequest request, Consumer<RegistryReply> respond) {
        WireWriter question = new WireWriter();
        RegistryCodec.writeRequest(request, question);
        time.after(COMMIT_MICROS, () -> {
            WireWriter answer = new WireWriter();
            RegistryCodec.writeReply(ask(RegistryCodec.readRequest(new WireReader(question.toByteArray()))), answer);
            respond.accept(RegistryCodec.readReply(new WireReader(answer.toByteArray())));
        });
    }

    private void tick() {
        apply(List.of());
        time.after(1_000 * state.tickDelayMillis(), this::tick);
    }

    private List<RegistryReply> apply(List<RegistryRequest> requests) {
        return state.apply(state.position() + 1, new Command(cluster, time.wallMillis(), requests));
    }
}
