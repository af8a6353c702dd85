package io.streamlift.registry.table;

import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The rows of streams that have just been planned, which stand in front of those in the tables. A plan keeps the quorum and
 * is as a rule replaced within seconds, so putting it in the tables would be wasted. Instead all the plans of a command
 * are stored as one value, and only those that outlast very many others are moved to the tables.
 */
final class MovingRows {
    /** About 40 MB. A start reads as many records at most, to see which plans have been replaced. */
    static final int LIMIT = 200_000;

    /** The plans of one command. */
    private static final class Group {
        final List<Plan> plans = new ArrayList<>();
        long number;

        /** As stored. After a start, the list lacks those that had been replaced. */
        int size;

        int standing;
    }

    private record Plan(StreamName stream, Row row, Group group) {}

    private final Meta meta;
    private final int limit;

    /** Lookups read this beside a command. */
    private final Map<StreamName, Plan> standing = new ConcurrentHashMap<>();

    private final Deque<Group> groups = new ArrayDeque<>();

    /** The groups of the plans that this command has replaced. As in the first release, the next command deletes those that are empty. */
    private final List<Group> shrunk = new ArrayList<>();

    private Group open = new Group();
    private int grouped;

    MovingRows(Meta meta, int limit, Function<StreamName, Row> inTables) {
        this.meta = meta;
        this.limit = limit;
        meta.load(Meta.Kind.PLANS, in -> {
            long number = in.varlong();
            int size = in.count();
            for (int i = 0; i < size; i++) {
                StreamName stream = StreamName.read(in);
                Row row = Row.read(in);
                if (row.record().epoch() > inTables.apply(stream).record().epoch()) {
                    put(stream, row);
                }
            }
            close(number, size);
        });
    }

    @Nullable
    Row get(StreamName stream) {
        Plan plan = standing.get(stream);
        return plan == null ? null : plan.row();
    }

    void put(StreamName stream, Row row) {
        Plan plan = new Plan(stream, row, open);
        Plan earlier = standing.put(stream, plan);
        if (earlier != null) {
            earlier.group().standing--;
        }
        open.plans.add(plan);
        open.standing++;
    }

    void remove(StreamName stream) {
        Plan plan = standing.remove(stream);
        if (plan != null) {
            shrunk.add(plan.group());
        }
    }

    /** Stores the command's plans, and hands over the oldest if there are too many. */
    void save(BiConsumer<StreamName, Row> toTables) {
        if (!open.plans.isEmpty()) {
            long number = groups.isEmpty() ? 0 : groups.getLast().number + 1;
            meta.put(Meta.key(Meta.Kind.PLANS, number), out -> {
                out.varint(number);
                out.list(open.plans, (plan, to) -> {
                    plan.stream().write(to);
                    plan.row().write(to);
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
                        .filter(plan -> plan.equals(standing.get(plan.stream())))
                        .forEach(plan -> toTables.accept(plan.stream(), plan.row()));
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
