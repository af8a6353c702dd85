package io.streamlift.registry.table;

import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.access.TokenInfo;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The tokens, a row each, and all in memory. */
public final class TokenTable {
    /** A tenth of the tables of prefixes. */
    private static final int CROWD = 100;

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

    /** The longest prefix of a grant under which so many of these lie that they crowd others out of a table, or "" if there is none. */
    public String grantCrowding(List<String> prefixes) {
        List<String> sorted = prefixes.stream().sorted().toList();
        return byId.values().stream()
                .flatMap(token -> token.grants().stream())
                .map(Grant::prefix)
                .filter(granted -> {
                    int found = Collections.binarySearch(sorted, granted);
                    int last = (found < 0 ? ~found : found) + CROWD - 1;
                    return last < sorted.size() && sorted.get(last).startsWith(granted);
                })
                .max(Comparator.comparingInt(String::length))
                .orElse("");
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
