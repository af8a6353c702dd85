package io.streamlift.storage.engine;

import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.storage.WitnessStatement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The latest statement of each loop of each node's latest boot. Entries only rise, so statements may be merged in any order. */
final class WitnessTable {
    private final Map<Integer, List<WitnessStatement>> byNode = new TreeMap<>();

    boolean isEmpty() {
        return byNode.isEmpty();
    }

    boolean knows(int node) {
        return byNode.containsKey(node);
    }

    boolean covers(WitnessStatement statement) {
        for (WitnessStatement held : of(statement.disk().node())) {
            if (held.covers(statement)) {
                return true;
            }
        }
        return false;
    }

    /** The highest serial that the statement's loop has stated in that boot. */
    long serialOf(WitnessStatement statement) {
        WitnessStatement held = ofSameLoop(statement);
        return held == null ? 0 : held.serial();
    }

    /** Says whether the statement was news. */
    boolean raise(WitnessStatement statement) {
        boolean news = !covers(statement);
        if (news) {
            List<WitnessStatement> held =
                    byNode.computeIfAbsent(statement.disk().node(), _ -> new ArrayList<>());
            WitnessStatement earlier = ofSameLoop(statement);
            WitnessStatement merged = earlier == null ? statement : statement.mergedWith(earlier);
            held.removeIf(merged::covers);
            held.add(merged);
        }
        return news;
    }

    /** The furthest position of each node. */
    List<DiskWatermark> watermarks() {
        return byNode.values().stream()
                .map(held -> held.stream()
                        .map(WitnessStatement::disk)
                        .max(Comparator.comparingLong(DiskWatermark::position))
                        .orElseThrow())
                .toList();
    }

    List<WitnessStatement> statements() {
        return byNode.values().stream().flatMap(List::stream).toList();
    }

    /** The first release wrote a list of positions. That list is now empty, and the statements follow it. */
    byte[] encode() {
        WireWriter out = new WireWriter();
        out.varint(0);
        out.list(statements(), WitnessStatement::write);
        return out.toByteArray();
    }

    void merge(byte[] encoded) {
        WireReader in = new WireReader(encoded);
        in.list(DiskWatermark::read).forEach(disk -> raise(WitnessStatement.of(disk, 0, 0)));
        if (in.hasMore()) {
            in.list(WitnessStatement::read).forEach(this::raise);
        }
    }

    private @Nullable WitnessStatement ofSameLoop(WitnessStatement statement) {
        for (WitnessStatement held : of(statement.disk().node())) {
            if (held.isOfSameLoop(statement)) {
                return held;
            }
        }
        return null;
    }

    private List<WitnessStatement> of(int node) {
        return byNode.getOrDefault(node, List.of());
    }
}
