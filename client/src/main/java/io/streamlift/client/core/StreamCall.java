package io.streamlift.client.core;

import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.stream.StreamName;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A call that must reach a stream's leader, with what {@link Router} has learned on the way. */
abstract class StreamCall extends Call {
    final StreamName stream;

    Route route = Route.NONE;

    /** The nodes to pass over until all the others have had a turn. */
    NodeList tried = NodeList.EMPTY;

    boolean insist;

    /** Whose {@link RetryBudgets ration} it last drew on, if any. */
    RetryBudgets.@Nullable Group rationedUnder;

    /** Set while it waits to make a {@linkplain Searches search}, and while that attempt is out. */
    @Nullable
    RetryBudget searchingUnder;

    /** Whether the last node to answer knew nothing of the stream, or named a quorum that is down. */
    boolean foundUnavailable;

    /** If set, the call ends with this as soon as a node has named a quorum that is down. */
    @Nullable
    Consumer<NodeList> ifDown;

    /** Whether the leader gets the next attempt though it has had its turn, because another member has named it since. */
    boolean vouchedFor;

    /** Whether its home is waiting for the registry to create it. Insisting elsewhere would have it created there. */
    boolean awaitsCreation;

    /** Whether it has asked the near members before a far leader, which may have yielded to them. It does so only once. */
    boolean avoidedFarNode;

    /** Whether a member has said where to go since the call last left a silent node. It then asks no {@linkplain StandIns stand-in}. */
    boolean toldOfLeader;

    /** The demoted node that it has passed over, if any. */
    int passedDemoted = NodeList.NOBODY;

    /** How many outsiders have been asked, so that each time it is another. */
    int detours;

    /** Whether the last node to answer could not say where the stream is, as when the registry is down. */
    boolean unlocated;

    /** How far it has got in asking every node in turn, which it does while it is {@link #unlocated}. */
    int walked;

    StreamCall(StreamName stream, long deadlineMillis, Consumer<Response> caller) {
        super(deadlineMillis, caller);
        this.stream = stream;
    }

    /** Whether its route comes from a node's answer to this call, rather than from the cache or the slot table. */
    boolean hasRecentRoute() {
        return foundUnavailable;
    }

    /** Whether its stream has, or may by now have, a majority without the node that serves it. */
    boolean mayBeServedElsewhere() {
        return route.mayHaveOtherMajority();
    }
}
