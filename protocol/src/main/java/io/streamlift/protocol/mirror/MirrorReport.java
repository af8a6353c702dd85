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
 * @param asOfMillis the writer's time of day at which the two lags held
 * @param lagMillis the standby had all the events and deletions that the source had acknowledged this long before
 * @param sweptMillis the same for what the feed does not announce: limits, metadata, streams without events, tokens and settings
 */
public record MirrorReport(
        UUID source,
        String prefix,
        String group,
        long process,
        Phase phase,
        long feed,
        @Nullable StreamName copiedThrough,
        long asOfMillis,
        long lagMillis,
        long sweptMillis,
        List<Problem> problems,
        Evidence evidence) {
    /** Of each kind. */
    public static final int MAX_PROBLEMS = 100;

    /** A lag of at least this much, which is over thirty years, says that some stream has never been seen to be current. */
    public static final long UNKNOWN_LAG_MILLIS = 1_000_000_000_000L;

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

    /**
     * What the lags rest on. It comes last in a report, so the fourth release neither writes nor reads it.
     *
     * @param clockMillis what {@link StoredReport#clockOf} gave for the report before this one, just before this was made; or 0
     * @param vouches the standby's count of vouches when the last copy began
     * @param asksNodes whether the source's nodes can say what their feed lacks. If not, the lag leaves out the time that news takes to reach it
     * @param holdUp which nodes of the source keep the lag from falling, or empty
     * @param faults what would go wrong with a promotion, besides the problems of streams
     */
    public record Evidence(
            long clockMillis,
            long vouches,
            boolean asksNodes,
            String holdUp,
            List<String> faults,
            SourceTime sourceTime) {
        public static final Evidence NONE = new Evidence(0, 0, false, "", List.of(), SourceTime.UNKNOWN);

        static Evidence read(WireReader in) {
            return new Evidence(
                    in.fixed64(),
                    in.varlong(),
                    in.bool(),
                    in.string(),
                    in.list(WireReader::string),
                    SourceTime.read(in));
        }

        void write(WireWriter out) {
            out.fixed64(clockMillis);
            out.varint(vouches);
            out.bool(asksNodes);
            out.string(holdUp);
            out.list(faults, (fault, to) -> to.string(fault));
            sourceTime.write(out);
        }

        /** For a report with that clock, which is so much later. */
        public Evidence at(long newClockMillis, long laterMillis) {
            return new Evidence(newClockMillis, vouches, asksNodes, holdUp, faults, sourceTime.after(laterMillis));
        }
    }

    /** Throws {@link MalformedException} for any other event. */
    static MirrorReport of(Event event) {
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
                in.varlong(),
                in.list(Problem::read),
                in.hasMore() ? Evidence.read(in) : Evidence.NONE);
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
        out.varint(asOfMillis);
        out.varint(lagMillis);
        out.varint(sweptMillis);
        out.list(problems, Problem::write);
        evidence.write(out);
        return new Event(id, TYPE, new byte[0], out.toByteArray(), false);
    }

    public MirrorReport in(Phase next) {
        return with(next, asOfMillis, 0);
    }

    MirrorReport with(Phase next, long nowMillis, long moreMillis) {
        return new MirrorReport(
                source,
                prefix,
                group,
                process,
                next,
                feed,
                copiedThrough,
                nowMillis,
                lagMillis + moreMillis,
                sweptMillis + moreMillis,
                problems,
                evidence.at(evidence.clockMillis, moreMillis));
    }

    public long count(boolean diverged) {
        return problems.stream().filter(each -> each.diverged() == diverged).count();
    }
}
