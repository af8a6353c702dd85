package io.streamlift.node.row;

import static java.util.Objects.requireNonNull;

import io.streamlift.node.log.Group;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Numbers the groups that rows are in, for as long as any is. */
final class Groups {
    private static final class Use {
        final Group group;
        final int number;
        int rows;

        Use(Group group, int number) {
            this.group = group;
            this.number = number;
        }
    }

    private final Map<Group, Use> byGroup = new HashMap<>();
    private final List<@Nullable Use> byNumber = new ArrayList<>();
    private final ArrayDeque<Integer> unused = new ArrayDeque<>();

    int join(Group group) {
        Use use = byGroup.get(group);
        if (use == null) {
            if (unused.isEmpty()) {
                unused.push(byNumber.size());
                byNumber.add(null);
            }
            use = new Use(group, unused.pop());
            byGroup.put(group, use);
            byNumber.set(use.number, use);
        }
        use.rows++;
        return use.number;
    }

    void leave(int number) {
        Use use = requireNonNull(byNumber.get(number));
        if (--use.rows == 0) {
            byGroup.remove(use.group);
            byNumber.set(number, null);
            unused.push(number);
        }
    }

    Group get(int number) {
        return requireNonNull(byNumber.get(number)).group;
    }

    int size() {
        return byGroup.size();
    }
}
