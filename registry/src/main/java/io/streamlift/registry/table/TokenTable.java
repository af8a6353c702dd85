package io.streamlift.registry.table;

import io.streamlift.protocol.access.TokenInfo;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The tokens, a row each, and all in memory. */
public final class TokenTable {
    private final Meta meta;
    private final NavigableMap<Long, TokenInfo> byId = new TreeMap<>();
    private long version;

    TokenTable(Meta meta) {
        this.meta = meta;
        // Each row holds the version that wrote it. The newest row is never removed but to write a newer.
        meta.load(Meta.Kind.TOKEN, in -> {
            version = Math.max(version, in.varlong());
            TokenInfo token = TokenInfo.read(in);
            byId.put(token.id(), token);
        });
    }

    /** Rises with every change. */
    public long version() {
        return version;
    }

    /** Oldest first. */
    public List<TokenInfo> all() {
        return List.copyOf(byId.values());
    }

    public @Nullable TokenInfo get(long id) {
        return byId.get(id);
    }

    public void put(TokenInfo token) {
        // A restored token brings its id, and later ones must lie beyond it.
        version = Math.max(version + 1, token.id());
        byId.put(token.id(), token);
        meta.put(Meta.key(Meta.Kind.TOKEN, token.id()), out -> {
            out.varint(version);
            token.write(out);
        });
    }

    /** Only to make room for a {@link #put} in the same command. */
    public void remove(long id) {
        byId.remove(id);
        meta.delete(Meta.key(Meta.Kind.TOKEN, id));
    }
}
