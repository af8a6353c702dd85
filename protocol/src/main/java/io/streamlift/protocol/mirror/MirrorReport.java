package io.streamlift.protocol.mirror;

import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * How far a mirror has got. It is all that the next process needs in order to go on, and all that an operator is shown.
 *
 * @param source the id of the cluster that is mirrored
 * @param group the consumer group of the source's feed
 * @param process the one that wrote it
 * @param feed the id of the source's feed in which the group is known to exist, or 0
 * @param copiedThrough while it copies, the last of the streams that have all been copied or are among the problems
 * @param lagMillis the standby had all the news that the source's feed had stored this long before the report
 * @param sweptMillis the same for what the feed does not announce: limits, metadata and streams without events
 */
public record MirrorReport(
        UUID source,
        String prefix,
        String group,
        long process,
        Phase phase,
        long feed,
        @Nullable StreamName copiedThrough,
        long lagMillis,
        long sweptMillis,
        List<Problem> problems) {
    /** Of each kind. */
    public static final int MAX_PROBLEMS = 100;

    private static final String TYPE = "$mirror-report";

    /** Stored by ordinal. */
    public enum Phase {
        /** Any stream may be missing or behind. */
        COPYING,
        FOLLOWING,
        PROMOTING,
        PROMOTED;

        public boolean isMirroring() {
            return this == COPYING || this == FOLLOWING;
        }
    }

    /**
     * A stream that is not as its source is.
     *
     * @param diverged whether trying again will not mend it. Otherwise it waits for one of the clusters
     */
    public record Problem(StreamName stream, boolean diverged, String reason) {
        static Problem read(WireReader in) {
            return new Problem(StreamName.read(in), in.bool(), in.string());
        }

        void write(WireWriter out) {
            stream.write(out);
            out.bool(diverged);
            out.string(reason);
        }
    }

    /** Throws {@link MalformedException} for any other event. */
    public static MirrorReport of(Event event) {
        if (!event.type().equals(TYPE)) {
            throw new MalformedException("an event of the type '" + event.type() + "'");
        }
        WireReader in = new WireReader(event.data());
        return new MirrorReport(
                in.uuid(),
                in.string(),
                in.string(),
                in.fixed64(),
                in.oneOf(Phase.values()),
                in.varlong(),
                in.bool() ? StreamName.read(in) : null,
                in.varlong(),
                in.varlong(),
                in.list(Problem::read));
    }

    public Event toEvent(UUID id) {
        WireWriter out = new WireWriter();
        out.uuid(source);
        out.string(prefix);
        out.string(group);
        out.fixed64(process);
        out.u8(phase.ordinal());
        out.varint(feed);
        out.bool(copiedThrough != null);
        if (copiedThrough != null) {
            copiedThrough.write(out);
        }
        out.varint(lagMillis);
        out.varint(sweptMillis);
        out.list(problems, Problem::write);
        return new Event(id, TYPE, new byte[0], out.toByteArray(), false);
    }

    /** What is known that much later, if no other report has come. */
    public MirrorReport after(long millis) {
        long later = phase.isMirroring() ? Math.max(0, millis) : 0;
        return new MirrorReport(
                source,
                prefix,
                group,
                process,
                phase,
                feed,
                copiedThrough,
                lagMillis + later,
                sweptMillis + later,
                problems);
    }

    public MirrorReport in(Phase next) {
        return new MirrorReport(
                source, prefix, group, process, next, feed, copiedThrough, lagMillis, sweptMillis, problems);
    }

    public long count(boolean diverged) {
        return problems.stream().filter(each -> each.diverged() == diverged).count();
    }
}
