package io.streamlift.registry.table;

import io.streamlift.protocol.registry.InternalStreams;
import io.streamlift.protocol.stream.StreamName;
import org.jspecify.annotations.Nullable;

/** How far the {@link InternalStreams} have been given the factor that the cluster's size allows. It has no row before the fifth version. */
public final class InternalFactorTable {
    private final Meta meta;
    private int given;
    private @Nullable StreamName sweptTo;

    InternalFactorTable(Meta meta) {
        this.meta = meta;
        meta.load(Meta.Kind.INTERNAL_FACTOR, in -> {
            given = in.varint();
            sweptTo = in.bool() ? StreamName.read(in) : null;
        });
    }

    /** Every internal stream has been given at least this factor, or will be by the sweep that is under way. */
    public int given() {
        return given;
    }

    /** The last stream that the sweep has visited, or null if none is under way. */
    public @Nullable StreamName sweptTo() {
        return sweptTo;
    }

    public void set(int factor, @Nullable StreamName last) {
        given = factor;
        sweptTo = last;
        meta.put(Meta.key(Meta.Kind.INTERNAL_FACTOR, 0), out -> {
            out.varint(factor);
            out.bool(last != null);
            if (last != null) {
                last.write(out);
            }
        });
    }

    /** To be told of each internal stream that is created. */
    public void noteCreated(int factor) {
        if (factor < given) {
            set(factor, sweptTo);
        }
    }
}
