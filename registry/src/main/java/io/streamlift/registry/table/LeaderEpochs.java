package io.streamlift.registry.table;

import io.streamlift.protocol.registry.RegistryMark;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * Which member proposed which commands: one row for each change of leader, like Kafka's leader epochs. It tells whether a command
 * that someone has seen is one of this registry's, however far the log has grown since. Any thread may read it.
 */
public final class LeaderEpochs {
    /** A mark from before this many changes of leader is taken on trust. */
    private static final int MAX_ROWS = 10_000;

    private final Meta meta;
    private final Globals globals;
    private final NavigableMap<Long, Long> authorsByFirstPosition = new ConcurrentSkipListMap<>();
    private volatile RegistryMark latest;

    LeaderEpochs(Meta meta, Globals globals) {
        this.meta = meta;
        this.globals = globals;
        meta.load(Meta.Kind.AUTHOR, in -> authorsByFirstPosition.put(in.varlong(), in.fixed64()));
        Map.Entry<Long, Long> last = authorsByFirstPosition.lastEntry();
        latest =
                last == null ? RegistryMark.NONE : new RegistryMark(globals.cluster, globals.position, last.getValue());
    }

    /** The last command applied. */
    public RegistryMark latest() {
        return latest;
    }

    /** Whether that command has been applied here. Another cluster's mark says nothing about this one, and passes. */
    public boolean holds(RegistryMark mark) {
        RegistryMark end = latest;
        if (mark.position() > end.position()) {
            return end.position() > 0 && !mark.cluster().equals(end.cluster());
        }
        Map.Entry<Long, Long> row = authorsByFirstPosition.floorEntry(mark.position());
        return row == null || row.getValue() == mark.author() || !mark.cluster().equals(end.cluster());
    }

    /** Notes who proposed the command that is being applied. */
    public void add(long author) {
        long position = globals.position;
        if (latest.position() == 0 || latest.author() != author) {
            // The entries with which Raft begins a term are no commands. They must not pass for the last leader's.
            long first = latest.position() + 1;
            authorsByFirstPosition.put(first, author);
            meta.put(Meta.key(Meta.Kind.AUTHOR, first), out -> {
                out.varint(first);
                out.fixed64(author);
            });
            if (authorsByFirstPosition.size() > MAX_ROWS) {
                meta.delete(Meta.key(
                        Meta.Kind.AUTHOR,
                        authorsByFirstPosition.pollFirstEntry().getKey()));
            }
        }
        latest = new RegistryMark(globals.cluster, position, author);
    }
}
