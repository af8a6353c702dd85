package io.streamlift.protocol.client;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.feed.Notice;
import io.streamlift.protocol.mirror.SourceOutages;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.stream.Erasure;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.ImportedBirths;
import io.streamlift.protocol.stream.StreamMetadata;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A client's message to a node. Its id, unique on the connection, comes back in every answer. */
public sealed interface Request {
    /** As an expected position: append wherever the stream ends. */
    long ANY_POSITION = -1;

    /**
     * As an expected position: wherever the stream ends, provided that it has an event that no deletion or truncation has
     * taken. It is a position that no stream reaches, so a node that does not know it answers with a conflict.
     */
    long STREAM_EXISTS = Limits.MAX_POSITION + 1;

    /** As the start of a backward read or of a subscription: the stream's end when the request is served. */
    long END = -1;

    long id();

    /** Whether a stream with this retention and this end is as a request expects. */
    static boolean isAsExpected(long expected, Retention retention, long end) {
        return expected == ANY_POSITION
                || (expected == STREAM_EXISTS ? retention.truncatedBelow() < end : expected == end);
    }

    /** A request that the stream's own shard serves. */
    sealed interface ForStream extends Request {
        StreamName stream();
    }

    /** A request that must reach the stream's leader. */
    sealed interface Routed extends ForStream {
        /** The highest epoch the client has seen for the stream, or 0. A node that knows less asks the registry. */
        int epoch();

        /**
         * Set when the client cannot reach the node it was sent to, or is being sent in circles. The node then checks
         * with the registry and the quorum instead of trusting what it remembers, and may own a new stream.
         */
        boolean insist();

        /** Whether it asks for events, or for how the stream stands, and is no step of a change. Such requests yield to appends. */
        default boolean isRead() {
            return this instanceof Read || (this instanceof Retain retain && retain.ifEpoch() == Retain.ONLY_ASK);
        }
    }

    /**
     * Stores the events atomically. {@code expected} is the position the first must get, {@link #ANY_POSITION} or
     * {@link #STREAM_EXISTS}.
     *
     * @param importMillis 0, or for an import the sender's time of day. An import's events keep their own times, and their ages count
     *     from those. It needs a position, by which alone its retry is recognised
     * @param births from when an import's ages count instead, if the sender knows better. The second release does not take them
     * @param onlyInEpoch 0, or for an import the epoch that the stream's record must have. It needs the fourth cluster version
     */
    record Append(
            long id,
            StreamName stream,
            int epoch,
            boolean insist,
            long expected,
            EventBlock events,
            long importMillis,
            ImportedBirths births,
            int onlyInEpoch)
            implements Routed {
        public Append(long id, StreamName stream, int epoch, boolean insist, long expected, EventBlock events) {
            this(id, stream, epoch, insist, expected, events, 0, ImportedBirths.NONE, 0);
        }

        public boolean isImport() {
            return importMillis != 0;
        }

        /** Whether it asks to erase events. The node refuses it unless it is one {@link Erasure}. */
        public boolean isErasure() {
            return !isImport() && events.hasMarks();
        }
    }

    /**
     * Asks for up to {@code limit} events starting at {@code from}, inclusive in either direction.
     *
     * @param wantsBounds whether the page may have {@link Response.Bounds}. Nodes of earlier releases ignore it
     */
    record Read(
            long id,
            StreamName stream,
            int epoch,
            boolean insist,
            long from,
            int limit,
            boolean backward,
            boolean wantsBounds)
            implements Routed {
        public Read(long id, StreamName stream, int epoch, boolean insist, long from, int limit, boolean backward) {
            this(id, stream, epoch, insist, from, limit, backward, false);
        }
    }

    /**
     * Opens a tail. It is answered by {@code Subscribed}, then by deliveries for as long as it has credit, until a
     * redirect or a failure ends it. A delivery may overdraw the credit.
     *
     * @param create whether a stream that does not exist is created; if not, the tail opens all the same, and waits for it
     * @param lazy whether it resumes a tail, and nobody waits for it to open. The node may then put off an election
     *     for it while there is nothing to deliver
     * @param after the event that the subscriber was given just before {@code from}, if any. The tail fails as lost if
     *     the stream keeps another event there
     * @param user tells apart the callers for which a server subscribes, so that each has its own share; otherwise 0
     * @param seenInEpoch an epoch of the stream in which the subscriber had reached {@code from}, {@link #BARE_POSITION} or {@link
     *     #UNCHECKED}. The tail fails as lost if a later recovery may have changed an event before {@code from}
     * @param wantsEventBefore asks that {@code Subscribed} name the event before the tail's start. A node need not, and 0.4.0 never does
     */
    record Subscribe(
            long id,
            StreamName stream,
            int epoch,
            boolean insist,
            long from,
            int creditBytes,
            boolean create,
            boolean lazy,
            @Nullable LastEvent after,
            long user,
            int seenInEpoch,
            boolean wantsEventBefore)
            implements Routed {
        /** The position may be from before any recovery that the operator has yet to confirm a reset for. */
        public static final int BARE_POSITION = 0;

        /** No recovery can have misled the subscriber, or its client judges that itself. */
        public static final int UNCHECKED = Integer.MAX_VALUE;

        public Subscribe(
                long id,
                StreamName stream,
                int epoch,
                boolean insist,
                long from,
                int creditBytes,
                boolean create,
                boolean lazy,
                @Nullable LastEvent after,
                long user,
                int seenInEpoch) {
            this(id, stream, epoch, insist, from, creditBytes, create, lazy, after, user, seenInEpoch, false);
        }

        public Subscribe(
                long id,
                StreamName stream,
                int epoch,
                boolean insist,
                long from,
                int creditBytes,
                boolean create,
                boolean lazy,
                @Nullable LastEvent after,
                long user) {
            this(id, stream, epoch, insist, from, creditBytes, create, lazy, after, user, UNCHECKED);
        }

        public Subscribe(
                long id,
                StreamName stream,
                int epoch,
                boolean insist,
                long from,
                int creditBytes,
                boolean create,
                boolean lazy) {
            this(id, stream, epoch, insist, from, creditBytes, create, lazy, null, 0);
        }

        public Subscribe(
                long id, StreamName stream, int epoch, boolean insist, long from, int creditBytes, boolean create) {
            this(id, stream, epoch, insist, from, creditBytes, create, false);
        }

        /** As a token that is not the cluster's admin may ask it. That has one share, whatever users it names. */
        public Subscribe restricted(boolean mayCreate) {
            return new Subscribe(
                    id,
                    stream,
                    epoch,
                    insist,
                    from,
                    creditBytes,
                    create && mayCreate,
                    lazy,
                    after,
                    0,
                    seenInEpoch,
                    wantsEventBefore);
        }
    }

    /**
     * Asks what the stream keeps, or changes that. It is answered by {@code Retained}, as of a moment after it arrived
     * and any change was in force, whether or not it made one.
     *
     * @param ifEpoch the change is made only to the record of this epoch, creating the stream if need be
     * @param expected and only if the stream's committed end is this, unless it is {@link #ANY_POSITION}. With
     *     {@link #STREAM_EXISTS}, the change also deletes every event that the stream has when it is made
     * @param wanted its first position must not be beyond the end; the leader raises it past whatever has gone already
     * @param exclusive whether the answer must say if this very request made the next epoch. That may also be one which only
     *     ends a move that stood in the change's way
     * @param metadata if given, it replaces the stream's in the same step
     */
    record Retain(
            long id,
            StreamName stream,
            int epoch,
            boolean insist,
            int ifEpoch,
            long expected,
            Retention wanted,
            boolean exclusive,
            @Nullable StreamMetadata metadata,
            Intent intent)
            implements Routed {
        /** What the caller means by the limits that it wants. Only those that it sets take the place of a prefix's that are on their way. */
        public enum Intent {
            /** The first release's client does not say. It counts as setting them, which deletes nothing. */
            UNSAID,
            KEEPS_LIMITS,
            SETS_LIMITS,
            /** It only asks, and wants {@code Surveyed} for an answer. A node of the second release answers {@code Retained}. */
            SURVEYS,
            /** The same, for {@code Times}. */
            ASKS_FOR_TIMES,
            /**
             * The same, for a {@code Page} of {@linkplain EventBlock#toStandIns stand-ins} for events that are gone, from the position
             * {@code expected} on. It leaves out those that are too old to be retried, if they have been freed. It needs the fifth cluster version,
             * and a mirror's rights.
             */
            ASKS_FOR_GONE_IDS
        }

        /** As {@code ifEpoch}: change nothing, and create nothing. */
        public static final int ONLY_ASK = 0;

        /** The same, but it needs the right to make a change: the answer may show that none is needed. */
        public static final int ASK_BEFORE_CHANGING = Integer.MAX_VALUE;

        public Retain(
                long id, StreamName stream, int epoch, boolean insist, int ifEpoch, long expected, Retention wanted) {
            this(id, stream, epoch, insist, ifEpoch, expected, wanted, false, null, Intent.UNSAID);
        }

        public static Retain question(long id, StreamName stream, int epoch, boolean insist, Intent intent) {
            return new Retain(
                    id, stream, epoch, insist, ONLY_ASK, ANY_POSITION, Retention.EVERYTHING, false, null, intent);
        }

        public int metadataBytes() {
            return metadata == null ? 0 : StreamMetadata.sizeOf(metadata.event());
        }

        public boolean onlyAsks() {
            return ifEpoch == ONLY_ASK || ifEpoch == ASK_BEFORE_CHANGING;
        }
    }

    /** Lets the subscription with this id be sent that many more bytes of encoded events. Not answered. */
    record Credit(long id, StreamName stream, int bytes) implements ForStream {}

    /** Ends the subscription with this id. Not answered. */
    record Unsubscribe(long id, StreamName stream) implements ForStream {}

    /** Asks what this very node holds of the stream. */
    record Inspect(long id, StreamName stream) implements ForStream {}

    /**
     * Reads this very node's copy from a position on, committed or not, for a recovery. Answered by {@code CopyPart}.
     *
     * @param withNotes false from a client of the first release, which cannot read them
     */
    record ReadCopy(long id, StreamName stream, long from, boolean withNotes) implements ForStream {}

    /** Asks a witness for the events that it holds of that retired node, for a recovery. Answered by {@code HeldEvents}. */
    record ReadHeldEvents(long id, int owner) implements Request {}

    /**
     * Gives this very node part of a lost stream, with the events' own times, ahead of a recovery onto that node. The
     * part must not begin beyond what the node has been given of this copy in this boot, and what it has already is
     * skipped. A copy's first part drops any other copy that is unfinished. Answered by {@code Inspected} once durable.
     *
     * @param epoch that of the lost record
     * @param rank that of the whole copy, as in {@link Response.Inspected}
     * @param copyStart the position of the copy's first event. With the rank, it says exactly which events those are
     * @param events empty, at the copy's end, to finish it. The node then takes no other in this epoch and this boot
     * @param notes those of the copy that the events are from, as in {@link Response.CopyPart}. With none, the events count as new
     */
    record Restore(
            long id,
            StreamName stream,
            int epoch,
            byte[] rank,
            long copyStart,
            long firstPosition,
            EventBlock events,
            byte[] notes)
            implements ForStream {}

    /**
     * When the sender gives up on the changes that follow on this connection. The node begins none of them later, however long
     * the network has held it up. It may be answered by {@code Clock}.
     *
     * @param nodeMillis by the node's own clock, counted from when it accepted the connection. So no two clocks need agree
     */
    record Deadline(long nodeMillis) implements Request {
        @Override
        public long id() {
            return 0;
        }

        /** Admin requests and recoveries need none, since their tickets and epochs already shut out a late copy. */
        public static boolean appliesTo(Request request) {
            return request instanceof Append || (request instanceof Retain retain && !retain.onlyAsks());
        }
    }

    /**
     * One node's question for another's tokens. Answered by {@code TokensSynced}.
     *
     * @param from the node that asks
     * @param version that of the asker's token table
     * @param votersEpoch that of the voters by which it counts a majority
     */
    record SyncTokens(long id, int from, long version, int votersEpoch) implements Request {}

    /**
     * Asks this very node how long ago it began its last complete wipe. Answered at once by {@code Wiped}.
     *
     * @param maxAgeMillis if it was longer ago than this, the node begins another
     */
    record AskWiped(long id, long maxAgeMillis) implements Request {}

    /** Asks this very node which cluster version it has heard of. Answered at once by {@code Version}. */
    record AskVersion(long id) implements Request {}

    /**
     * The feed's collector asks this very node for its notices. Answered by {@code Collected}.
     *
     * @param feed the id of the feed that it collects for
     * @param confirmed notices that their partitions have stored
     */
    record Collect(long id, long feed, List<Notice.Confirmation> confirmed) implements Request {
        public static final int MAX_CONFIRMED = 16_384;
    }

    /**
     * Asks this very node how old the news can be that it has and the feed lacks. Answered by {@code FeedLag}. It needs the fifth cluster
     * version, and the right to read the feed's partitions.
     *
     * @param audit whether the node is to begin an audit of all its replicas, unless one is under way
     */
    record AskFeedLag(long id, FeedSetting feed, boolean audit) implements Request {}

    /**
     * A mirror lets this very node expire its standby's events as of an earlier answer, and asks for the next. Answered by {@code AgeReading}.
     * It needs the fifth cluster version.
     *
     * @param boot with {@code readingMillis}, as in that answer; or 0 only to ask
     * @param outages as seen from that reading
     */
    record AllowExpiry(long id, int boot, long readingMillis, SourceOutages outages) implements Request {}

    /**
     * An HTTP request about a set of tails or a worker of this very node, which a balancer has sent to another. It is judged by its own
     * token. Answered by {@code Forwarded}.
     */
    record Forward(long id, String method, String uri, String token, byte[] body) implements Request {}

    /** Answered by {@code Pong}; shows that the node is alive. */
    record Ping(long id) implements Request {}

    /** Answered by {@code ViewChanged} if the node knows what has changed since that version, and otherwise by {@code View}. */
    record FetchView(long id, long knownVersion) implements Request {
        /** Always answered by {@code View}. */
        public FetchView(long id) {
            this(id, 0);
        }
    }

    /** Passed on to the registry, and answered by {@code Administered}. */
    record Administer(long id, AdminRequest request) implements Request {}
}
