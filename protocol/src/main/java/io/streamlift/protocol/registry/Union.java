package io.streamlift.protocol.registry;

import static io.streamlift.protocol.Invariants.check;
import static java.util.Objects.requireNonNull;

import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** The codec of a sealed interface: a byte that names the case, then its fields. A code is never reused. */
final class Union<T> {
    private final Map<Class<?>, BiConsumer<T, WireWriter>> writers = new HashMap<>();
    private final Map<Integer, Function<WireReader, ? extends T>> readers = new HashMap<>();

    <C extends T> void add(int code, Class<C> type, Function<WireReader, C> reader, BiConsumer<C, WireWriter> writer) {
        check(readers.put(code, reader) == null, "a code names one case", code, type);
        writers.put(type, (value, out) -> {
            out.u8(code);
            writer.accept(type.cast(value), out);
        });
    }

    /** Adds a later encoding of a case. Only the values that need it are written so, and an older reader still takes the others. */
    <C extends T> void addLater(
            int code,
            Class<C> type,
            Predicate<C> needed,
            Function<WireReader, C> reader,
            BiConsumer<C, WireWriter> writer) {
        BiConsumer<T, WireWriter> earlier = requireNonNull(writers.get(type));
        add(code, type, reader, writer);
        BiConsumer<T, WireWriter> later = requireNonNull(writers.get(type));
        writers.put(type, (value, out) -> (needed.test(type.cast(value)) ? later : earlier).accept(value, out));
    }

    /** Adds an encoding that is still read, but no longer written. */
    void addFormer(int code, Function<WireReader, ? extends T> reader) {
        check(readers.put(code, reader) == null, "a code names one case", code, reader);
    }

    void write(T value, WireWriter out) {
        requireNonNull(writers.get(value.getClass())).accept(value, out);
    }

    T read(WireReader in) {
        int code = in.u8();
        Function<WireReader, ? extends T> reader = readers.get(code);
        if (reader == null) {
            throw new MalformedException("unknown registry message " + code);
        }
        return reader.apply(in);
    }
}
