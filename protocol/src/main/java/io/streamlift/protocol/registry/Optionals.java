package io.streamlift.protocol.registry;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Values that may be absent: a flag, then the value. */
final class Optionals {
    private Optionals() {}

    static <T> void write(@Nullable T value, WireWriter out, BiConsumer<T, WireWriter> writer) {
        out.bool(value != null);
        if (value != null) {
            writer.accept(value, out);
        }
    }

    static void writeName(@Nullable StreamName name, WireWriter out) {
        write(name, out, StreamName::write);
    }

    static @Nullable StreamName readName(WireReader in) {
        return in.bool() ? StreamName.read(in) : null;
    }
}
