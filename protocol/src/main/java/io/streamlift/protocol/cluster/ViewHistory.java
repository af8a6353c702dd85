package io.streamlift.protocol.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A view and the changes that led to it, so that whoever has an earlier one can be sent only the difference. The registry keeps one
 * for its nodes, and each node one for its clients. Immutable, and any thread may use it.
 */
public final class ViewHistory {
    /** The nodes and slots in the changes that are kept, besides the last. A few hundred kilobytes at most. */
    private static final int MAX_KEPT = 2_048;

    /** Whoever lacks more changes than this is sent up to twice as many, so that few differences need be made. */
    private static final int MAX_EXACT = 8;

    private static final int WHOLE = -1;

    private final ClusterView view;
    private final List<ViewChange> oldestFirst;

    /** By the number of changes in it. */
    private final Map<Integer, ViewChange> merged = new ConcurrentHashMap<>();

    /** A history that begins with this view. */
    public ViewHistory(ClusterView view) {
        this(view, List.of());
    }

    private ViewHistory(ClusterView view, List<ViewChange> oldestFirst) {
        this.view = view;
        this.oldestFirst = oldestFirst;
    }

    public ClusterView view() {
        return view;
    }

    /** For the maker of views, which must pass every one that it gives out through here. */
    public ViewHistory with(ClusterView next) {
        return after(ViewChange.between(view, next), next);
    }

    /** Returns this history if the change does not {@linkplain ViewChange#appliesTo apply}. */
    public ViewHistory with(ViewChange change) {
        return change.appliesTo(view) ? after(change, change.applyTo(view)) : this;
    }

    /** What the holder of that earlier version lacks, or null if the history does not reach back so far. */
    public @Nullable ViewChange since(long version) {
        int first = oldestFirst.size() - 1;
        while (first >= 0 && oldestFirst.get(first).since() > version) {
            first--;
        }
        if (first < 0) {
            return null;
        }
        int all = oldestFirst.size();
        int missed = all - first;
        int sent = missed <= MAX_EXACT ? missed : Math.min(all, Integer.highestOneBit(2 * missed - 1));
        return merged.computeIfAbsent(sent, key -> ViewChange.merged(oldestFirst.subList(all - sent, all)));
    }

    /** As {@link #since}, but falls back on the whole view. */
    public ViewChange sinceOrWhole(long version) {
        ViewChange change = since(version);
        return change != null ? change : merged.computeIfAbsent(WHOLE, key -> ViewChange.whole(view));
    }

    private ViewHistory after(ViewChange change, ClusterView next) {
        int first = oldestFirst.size();
        for (int kept = 0; first > 0 && (kept += 1 + oldestFirst.get(first - 1).size()) <= MAX_KEPT; ) {
            first--;
        }
        List<ViewChange> changes = new ArrayList<>(oldestFirst.subList(first, oldestFirst.size()));
        changes.add(change);
        return new ViewHistory(next, changes);
    }
}
