package io.streamlift.registry.table;

import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.registry.InternalStreams;
import io.streamlift.protocol.registry.RetentionDefault;
import io.streamlift.protocol.registry.RetentionRollout;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The limits of new streams, by prefix, and their rollouts to existing streams. The defaults change seldom, so all are one row. */
public final class RetentionDefaultTable {
    private final Meta meta;
    private final Globals globals;
    private final NavigableMap<String, RetentionDefault> byPrefix = new TreeMap<>();
    private final NavigableMap<String, RetentionRollout> rollouts = new TreeMap<>();
    private long version;
    private long latestRollout;

    RetentionDefaultTable(Meta meta, Globals globals) {
        this.meta = meta;
        this.globals = globals;
        meta.load(Meta.Kind.RETENTION_DEFAULTS, in -> {
            version = in.varlong();
            in.list(RetentionDefault::read).forEach(each -> byPrefix.put(each.prefix(), each));
        });
        meta.load(Meta.Kind.RETENTION_ROLLOUT, in -> {
            RetentionRollout rollout = RetentionRollout.read(in);
            rollouts.put(rollout.prefix(), rollout);
        });
        findLatestRollout();
    }

    /** Rises with every change. */
    public long version() {
        return version;
    }

    public List<RetentionDefault> all() {
        return List.copyOf(byPrefix.values());
    }

    public List<RetentionRollout> rollouts() {
        return List.copyOf(rollouts.values());
    }

    public List<RetentionRollout> unfinishedRollouts() {
        return rollouts.values().stream().filter(each -> !each.done()).toList();
    }

    /** The highest of their numbers, or 0. */
    public long latestRollout() {
        return latestRollout;
    }

    public Retention ofNew(StreamName stream) {
        RetentionDefault limits = of(stream);
        return limits == null ? Retention.EVERYTHING : limits.appliedTo(Retention.EVERYTHING);
    }

    /** The number of the rollout that is under way for the stream's default, or 0. */
    public long rolloutOf(StreamName stream) {
        RetentionDefault limits = latestRollout == 0 ? null : of(stream);
        RetentionRollout rollout = limits == null ? null : rollouts.get(limits.prefix());
        return rollout == null || rollout.done() ? 0 : rollout.number();
    }

    /** The retention that a rollout has yet to give the stream, or null. No limit may take the metadata that the first release stored as events. */
    public @Nullable Retention owedTo(StreamName stream, Row row) {
        long rollout = rolloutOf(stream);
        Retention present = row.record().retention();
        if (rollout == 0 || rollout == row.rollout() || present.deleted() || stream.holdsMetadata()) {
            return null;
        }
        Retention wanted = Objects.requireNonNull(of(stream)).appliedTo(present);
        return wanted.equals(present) && row.rollout() != Row.UNCONFIRMED_ROLLOUT ? null : wanted;
    }

    /** That of the longest prefix which the name has. An internal stream has none, since its owner depends on its limits. */
    private @Nullable RetentionDefault of(StreamName stream) {
        return globals.hasFifthVersion() && InternalStreams.contains(stream)
                ? null
                : Prefixes.longestOf(stream, byPrefix);
    }

    public void put(RetentionDefault wanted) {
        endRollout(wanted.prefix());
        byPrefix.put(wanted.prefix(), wanted);
        save();
    }

    public void remove(String prefix) {
        endRollout(prefix);
        byPrefix.remove(prefix);
        save();
    }

    public void putRollout(RetentionRollout rollout) {
        rollouts.put(rollout.prefix(), rollout);
        meta.put(Meta.key(Meta.Kind.RETENTION_ROLLOUT, rollout.number()), rollout::write);
        findLatestRollout();
    }

    private void endRollout(String prefix) {
        RetentionRollout ended = rollouts.remove(prefix);
        if (ended != null) {
            meta.delete(Meta.key(Meta.Kind.RETENTION_ROLLOUT, ended.number()));
            findLatestRollout();
        }
    }

    private void findLatestRollout() {
        latestRollout = unfinishedRollouts().stream()
                .mapToLong(RetentionRollout::number)
                .max()
                .orElse(0);
    }

    private void save() {
        version++;
        meta.put(Meta.key(Meta.Kind.RETENTION_DEFAULTS, 0), out -> {
            out.varint(version);
            out.list(all(), RetentionDefault::write);
        });
    }
}
