package io.streamlift.registry.table;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * The rows of streams that have just been planned, which stand in front of those in the tables. A plan keeps the quorum and
 * is as a rule replaced within seconds, so putting it in the tables would be wasted. Instead all the plans of a command
 * are stored as one value, and only those that outlast very many others are moved to the tables.
 */
final class MovingRows {
    /** About 40 MB. A start reads as many records at most, to see which plans have been replaced. */
    static final int LIMIT = 200_000;

    /** The plans of one command. */
    static final class Group {
        final List<HeldRow> plans = new ArrayList<>();
        long number;

        /** As stored. After a start, the list lacks those that had been replaced. */
        int size;

        int standing;
    }

    private final Meta meta;
    private final int limit;

    /** That of the {@link RecordTable}. A plan stands for as long as it is in there. */
    private final Map<StreamName, HeldRow> held;

    private final Deque<Group> groups = new ArrayDeque<>();

    /** The groups of the plans that this command has replaced. As in the first release, the next command deletes those that are empty. */
    private final List<Group> shrunk = new ArrayList<>();

    private Group open = new Group();
    private int grouped;

    MovingRows(Meta meta, int limit, Map<StreamName, HeldRow> held, Function<StreamName, Row> inTables) {
        this.meta = meta;
        this.limit = limit;
        this.held = held;
        meta.load(Meta.Kind.PLANS, in -> {
            long number = in.varlong();
            int size = in.count();
            for (int i = 0; i < size; i++) {
                StreamName stream = StreamName.read(in);
                Row row = Row.read(in);
                if (row.record().epoch() > inTables.apply(stream).record().epoch()) {
                    put(stream, row, row.encode());
                }
            }
            close(number, size);
        });
    }

    void put(StreamName stream, Row row, byte[] value) {
        HeldRow plan = new HeldRow(stream, row, value, NodeList.NOBODY, open);
        HeldRow earlier = held.put(stream, plan);
        if (earlier != null && earlier.group != null) {
            earlier.group.standing--;
        }
        open.plans.add(plan);
        open.standing++;
    }

    /** Takes that a plan of that group has given way to a row for the tables. */
    void replacedIn(Group group) {
        shrunk.add(group);
    }

    /** Stores the command's plans, and hands over the oldest if there are too many. */
    void save(BiConsumer<StreamName, Row> toTables) {
        if (!open.plans.isEmpty()) {
            long number = groups.isEmpty() ? 0 : groups.getLast().number + 1;
            List<HeldRow> plans = open.plans;
            meta.putLater(Meta.key(Meta.Kind.PLANS, number), out -> {
                out.varint(number);
                out.list(plans, (plan, to) -> {
                    plan.stream.write(to);
                    to.raw(plan.value, 0, plan.value.length);
                });
            });
            close(number, open.plans.size());
        }
        while (!groups.isEmpty() && (groups.element().standing == 0 || grouped > limit)) {
            Group oldest = groups.remove();
            grouped -= oldest.size;
            meta.delete(Meta.key(Meta.Kind.PLANS, oldest.number));
            if (oldest.standing > 0) {
                oldest.plans.stream()
                        .filter(plan -> plan.equals(held.get(plan.stream)))
                        .forEach(plan -> toTables.accept(plan.stream, plan.row));
            }
        }
    }

    void committed() {
        shrunk.forEach(group -> group.standing--);
        shrunk.clear();
    }

    private void close(long number, int size) {
        open.number = number;
        open.size = size;
        groups.add(open);
        grouped += size;
        open = new Group();
    }
}
