package io.streamlift.protocol.client;

import io.streamlift.protocol.access.LeaseVoters;
import io.streamlift.protocol.access.TokenInfo;
import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.cluster.ViewChange;
import io.streamlift.protocol.feed.Notice;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.AgeMark;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.GoneIds;
import io.streamlift.protocol.stream.TimeRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A node's answer to the request with the same id. */
public sealed interface Response {
    long id();

    record Appended(long id, long firstPosition, long nextPosition) implements Response {}

    /** The append was not stored: the stream's committed end is not the expected position. */
    record WrongPosition(long id, long nextPosition) implements Response {}

    /**
     * Events in rising order, whichever way they were read. Size may cut a page short; only its bounds or an empty page say that
     * there is nothing more in that direction. A forward read of events that are gone starts at the first that is kept.
     */
    record Page(
            long id,
            long firstPosition,
            EventBlock events,
            @Nullable Bounds bounds) implements Response {
        public Page(long id, long firstPosition, EventBlock events) {
            this(id, firstPosition, events, null);
        }
    }

    /** When a page was read, its stream kept the events from the first position up to the end, which is that of an append. */
    record Bounds(long firstKept, long end) {
        /** How many of those lie beyond a page, in the direction of its read. */
        public long countBeyond(Page page, boolean backward) {
            return backward
                    ? page.firstPosition() - firstKept
                    : end - page.firstPosition() - page.events().count();
        }
    }

    /**
     * The tail is open, and its next delivery will start at this position. That is beyond the one asked for only if the
     * events between are gone. It is sent again if the next events go before they can be delivered.
     *
     * @param record tells the client where else the stream is, should this node fail. So the response is also sent
     *     again whenever the record changes.
     * @param end the stream's committed end when the tail opened
     * @param before the event just before {@code from}, if that was asked for and the node names it
     */
    record Subscribed(
            long id,
            long from,
            StreamRecord record,
            long end,
            @Nullable LastEvent before) implements Response {
        public Subscribed(long id, long from, StreamRecord record, long end) {
            this(id, from, record, end, null);
        }

        /** A tail that opens at the end. */
        public Subscribed(long id, long from, StreamRecord record) {
            this(id, from, record, from);
        }
    }

    record Delivery(long id, long firstPosition, EventBlock events) implements Response {}

    /**
     * What a stream keeps.
     *
     * @param firstPosition that of the first event that is kept, by every rule; {@code nextPosition} if none is
     * @param nextPosition the committed end
     * @param made whether this very request has made the record. Said only of a change that has a condition, is exclusive or deletes for good
     */
    record Retained(long id, StreamRecord record, long firstPosition, long nextPosition, boolean made)
            implements Response {
        public Retained(long id, StreamRecord record, long firstPosition, long nextPosition) {
            this(id, record, firstPosition, nextPosition, false);
        }
    }

    /**
     * What a backup needs to know of a stream. The first four are as in {@link Retained}.
     *
     * @param bytes no less than its events take
     * @param ages in the order of their positions. Events before the first are as old as their times say
     */
    record Surveyed(
            long id,
            StreamRecord record,
            long firstPosition,
            long nextPosition,
            long bytes,
            List<AgeMark> ages,
            GoneIds goneIds)
            implements Response {}

    /**
     * How the times of a stream lie. The ranges are in order, and cover every event that is kept.
     *
     * @param recoveryEpoch that of the stream's last forced recovery or restore, or 0
     */
    record Times(long id, long nextPosition, int recoveryEpoch, List<TimeRange> ranges) implements Response {}

    /**
     * Ask elsewhere. Ends a subscription.
     *
     * @param record the newest this node knows, or {@link StreamRecord#NONE}
     * @param leader the node to ask, or {@link NodeList#NOBODY} if this one cannot serve and knows no better: then try
     *     the other members of the quorum, insisting. A node that names itself and has no record is still waiting for the
     *     registry to create the stream: ask others whether they know it, without insisting, and then come back
     * @param maybeStored whether this attempt wrote the append, so that its outcome is unknown
     * @param made the answer to a change of retention that this attempt has made. It holds once another leader has confirmed that epoch
     */
    record Redirect(
            long id,
            StreamRecord record,
            int leader,
            boolean maybeStored,
            @Nullable Retained made) implements Response {
        public Redirect(long id, StreamRecord record, int leader, boolean maybeStored) {
            this(id, record, leader, maybeStored, null);
        }
    }

    /** The request failed here. Ends a subscription. */
    record Failure(long id, ErrorCode code, String message) implements Response {
        /** How the message of an append ends that a full disk has turned away. */
        public static final String DISK_FULL = "full; delete or move streams, and retry";

        /** The message of an "unknown" that no retry can settle. */
        public static final String PLACE_IS_GONE =
                "the stream is past the expected position, and the event there has been deleted, so nobody can tell whether it was this append's";

        public boolean isUnknownForGood() {
            return code == ErrorCode.UNKNOWN && message.equals(PLACE_IS_GONE);
        }
    }

    /**
     * One node's copy of a stream.
     *
     * @param rank orders copies: the best has the highest, compared as unsigned bytes
     * @param waitsFor the members that must vouch for this copy before its vote counts; empty once it is proven
     * @param setback why the last move that this node drove was given up, if that was lately; otherwise empty
     * @param boot the number of the node's present boot
     * @param lacksWitnesses whether this is the only copy, and neither the registry nor enough witnesses answer its node
     * @param takesAppends whether the node has room for them
     */
    record Inspected(
            long id,
            StreamRecord record,
            boolean leading,
            long committedEnd,
            long end,
            byte[] rank,
            NodeList waitsFor,
            String setback,
            int boot,
            boolean lacksWitnesses,
            boolean takesAppends)
            implements Response {}

    /**
     * Some events of one node's copy, and what that copy is. The three points are ranks, as in {@link Inspected}.
     *
     * @param viewVersion that of the view which the node went by before it looked at the copy
     * @param epoch that of the record which the copy is stored with
     * @param floor it has let go of the events below this
     * @param reached where the events end. If there are none, since they are damaged or gone, where to ask next
     * @param notes the copy's ages and expiry position, which only nodes decode; empty unless they were asked for
     */
    record CopyPart(
            long id,
            int boot,
            long viewVersion,
            int epoch,
            long floor,
            byte[] last,
            byte[] committed,
            byte[] reached,
            EventBlock events,
            byte[] notes)
            implements Response {}

    /** The last events at factor 1 that a node gave this witness, which only nodes and recoveries decode. */
    record HeldEvents(long id, byte[] runs) implements Response {}

    /** The cluster version that a node has heard of. */
    record Version(long id, int cluster) implements Response {}

    /**
     * How far a node has wiped its files (P11).
     *
     * @param ageMillis all that was erased, truncated or deleted longer ago than this has left them. It is {@link #NEVER} if nothing is known
     * @param withinMillis the age that the node keeps below
     * @param progress what the wipe under way is doing, or what kept the last from being complete; otherwise empty
     * @param savedCopies with {@code setAside}, how many files and directories it keeps for its operator. No wipe touches those
     */
    record Wiped(long id, long ageMillis, long withinMillis, String progress, int savedCopies, int setAside)
            implements Response {
        public static final long NEVER = Long.MAX_VALUE;
    }

    /**
     * Flow control, which answers no request: how many requests the connection may have unanswered from now on.
     *
     * @param subscriptions how many it may be opening, besides
     * @param slow whether the node would rather have other members serve its replicated streams
     * @param demoted whether it has left the lead of those to the next member, which should therefore be asked first
     */
    record Window(int requests, int subscriptions, boolean slow, boolean demoted) implements Response {
        /** What a new connection may assume. Less destroys batching, so a node grants less only to a crowd that it cannot even read. */
        public static final int LEAST = 32;

        public static final int MOST = 8_192;
        public static final int LEAST_SUBSCRIPTIONS = 8;
        public static final Window FIRST = new Window(LEAST, LEAST_SUBSCRIPTIONS, false);

        /** About as many bytes cost a node as much as a request does. */
        private static final int BYTES_PER_WEIGHT = 8 << 10;

        public Window(int requests, int subscriptions, boolean slow) {
            this(requests, subscriptions, slow, false);
        }

        public Window withRequests(int other) {
            return new Window(other, subscriptions, slow, demoted);
        }

        /** The room that an append of these events takes. */
        public static int weightOf(EventBlock events) {
            return 1 + events.sizeBytes() / BYTES_PER_WEIGHT;
        }

        @Override
        public long id() {
            return 0;
        }
    }

    /**
     * An interim answer: the request has left the node's queue and waits for something else, so it takes no more room in the window.
     *
     * @param untilNeeded whether it is a {@linkplain Request.Subscribe#lazy lazy} subscription, which may now wait for up to
     *     {@link #MOST_MILLIS}. Otherwise it waits for the registry, and is answered as soon as any other request
     */
    record Deferred(long id, boolean untilNeeded) implements Response {
        public static final long MOST_MILLIS = 10_000;
    }

    /** The node's clock, as {@link Request.Deadline} counts it. It answers no request. */
    record Clock(long nodeMillis) implements Response {
        @Override
        public long id() {
            return 0;
        }
    }

    /**
     * A node's token table, and how recently it is known to have been current.
     *
     * @param tokens empty unless {@code version} is above the asker's
     * @param voters none unless their epoch is above the asker's
     * @param ages for the registry and then for each node by its id, how long ago it had no newer table or voters, in unsigned quarters of a
     *     second; 255 means longer, or never
     */
    record TokensSynced(long id, long version, List<TokenInfo> tokens, LeaseVoters voters, byte[] ages)
            implements Response {}

    /** The answer to a forwarded HTTP request. Each header is a name and then its value. */
    record Forwarded(long id, int status, List<String> headers, byte[] json) implements Response {}

    record Collected(long id, List<Notice.Offer> offers) implements Response {
        public static final int MAX_OFFERS = 4_096;
    }

    /**
     * What one node knows of news that the feed's partitions lack. Each figure says how long ago a moment was, by the node's own timer.
     *
     * @param offeredMillis the partitions have all that it committed as a leader before then, unless it has dropped that
     * @param droppedMillis it may have dropped news then, or have learnt that another node did so for good. A start counts
     * @param auditedMillis the partitions have all that any of its replicas held then; or {@link #NEVER}
     */
    record FeedLag(long id, long viewVersion, long offeredMillis, long droppedMillis, long auditedMillis)
            implements Response {
        public static final long NEVER = Long.MAX_VALUE / 2;
    }

    /** A reading of a node's age clock, which means something only to that node in that boot. */
    record AgeReading(long id, int boot, long readingMillis) implements Response {}

    record Pong(long id, long viewVersion) implements Response {}

    record View(long id, ClusterView view) implements Response {}

    record ViewChanged(long id, ViewChange change) implements Response {}

    record Administered(long id, RegistryReply reply) implements Response {}
}
