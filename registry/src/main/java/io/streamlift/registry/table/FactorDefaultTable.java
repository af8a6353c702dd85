package io.streamlift.registry.table;

import io.streamlift.protocol.registry.FactorDefault;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.replay.OldRule;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The factor of new streams, by prefix. Each has a row, and all are in memory. That of the empty prefix is the whole cluster's, which
 * {@link Globals} holds, so its row only says when it was decided.
 */
public final class FactorDefaultTable {
    /** {@code lastWave} is the wave that set it, or else the last that had been started by then. */
    private record Decision(FactorDefault chosen, long lastWave) {}

    private final Meta meta;
    private final Globals globals;
    private final NavigableMap<String, Decision> byPrefix = new TreeMap<>();
    private long lastWaveOfCluster;

    FactorDefaultTable(Meta meta, Globals globals) {
        this.meta = meta;
        this.globals = globals;
        meta.load(Meta.Kind.FACTOR_DEFAULT, in -> remember(new Decision(FactorDefault.read(in), in.varlong())));
    }

    public int ofNew(StreamName stream) {
        Decision decision = Prefixes.longestOf(stream, byPrefix);
        return decision == null ? globals.defaultFactor : decision.chosen.factor();
    }

    /** Without the whole cluster's. */
    public List<FactorDefault> ofPrefixes() {
        return byPrefix.values().stream().map(Decision::chosen).toList();
    }

    /** The whole cluster's, unless a prefix has a lower. */
    public FactorDefault lowest() {
        return all().min(Comparator.comparingInt(FactorDefault::factor)).orElseThrow();
    }

    /** The whole cluster's, unless a prefix has a higher. Since the fifth version, those that a prefix's own operator set do not count. */
    public FactorDefault highest() {
        return all().filter(each -> each.delegate() == 0 || !globals.hasFifthVersion())
                .max(Comparator.comparingInt(FactorDefault::factor))
                .orElseThrow();
    }

    public boolean has(String prefix) {
        return byPrefix.containsKey(prefix);
    }

    /** An operator's choice, which no wave that has been started so far changes. */
    public void set(FactorDefault wanted) {
        put(new Decision(wanted, globals.lastWaveId));
    }

    /** Takes a wave's factor for all names under its prefix, apart from those whose default was decided after it had been started. */
    public void setByWave(long wave, FactorDefault wanted) {
        String prefix = wanted.prefix();
        byPrefix.tailMap(prefix).entrySet().stream()
                .takeWhile(each -> each.getKey().startsWith(prefix))
                .filter(each -> each.getValue().lastWave < wave)
                .map(Map.Entry::getKey)
                .toList()
                .forEach(this::remove);
        if (prefix.isEmpty() ? lastWaveOfCluster < wave : !has(prefix)) {
            put(new Decision(wanted, wave));
        }
    }

    public void remove(String prefix) {
        byPrefix.remove(prefix);
        meta.delete(Meta.key(Meta.Kind.FACTOR_DEFAULT, prefix));
    }

    private Stream<FactorDefault> all() {
        return Stream.concat(Stream.of(new FactorDefault("", globals.defaultFactor, 0)), ofPrefixes().stream());
    }

    private void put(Decision decision) {
        if (decision.chosen.prefix().isEmpty()) {
            globals.defaultFactor = decision.chosen.factor();
        }
        if (!globals.replays(OldRule.ONE_DEFAULT_FACTOR)) {
            remember(decision);
            meta.put(Meta.key(Meta.Kind.FACTOR_DEFAULT, decision.chosen.prefix()), out -> {
                decision.chosen.write(out);
                out.varint(decision.lastWave);
            });
        }
    }

    private void remember(Decision decision) {
        if (decision.chosen.prefix().isEmpty()) {
            lastWaveOfCluster = decision.lastWave;
        } else {
            byPrefix.put(decision.chosen.prefix(), decision);
        }
    }
}
