package io.streamlift.protocol.registry;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.access.TokenInfo;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.stream.StreamMetadata;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import java.util.UUID;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One step of filling a new registry from what the nodes of a lost one hold. {@link Begin} comes first, the {@link Nodes} next and in
 * order, and {@link Open} last. Any step may be repeated at any later time.
 */
public sealed interface RebuildStep {
    /** Closes an unused registry to nodes. {@code formerClusters} are the ids that their directories may have. */
    record Begin(List<UUID> formerClusters, FeedSetting feed) implements RebuildStep {}

    record Nodes(List<Node> nodes) implements RebuildStep {}

    record Streams(List<Stream> streams) implements RebuildStep {}

    record Settings(int defaultFactor, long graceMillis) implements RebuildStep {}

    record Default(RetentionDefault limits) implements RebuildStep {}

    record Factor(FactorDefault factor) implements RebuildStep {}

    record Token(TokenInfo token) implements RebuildStep {}

    /** New streams under the prefix get a cut at 0, until the operator confirms that subscribers were reset. */
    record RestoredPrefix(String prefix) implements RebuildStep {}

    /**
     * Opens the registry to nodes, if it has that many streams.
     *
     * @param slots for each slot, the quorum that most of its streams have, or none
     * @param feedKeepMillis for the partitions of the feed that no disk knows of
     */
    record Open(long streams, List<NodeList> slots, long feedKeepMillis) implements RebuildStep {}

    /**
     * A node that is down or retired.
     *
     * @param position where its journal ended in that boot
     * @param durablePosition a disk that ends before this is old
     * @param unverified where it ended when the node began to await testimony, if it still did
     * @param holders the witnesses that hold events of it
     */
    record Node(
            NodeInfo info,
            UUID token,
            int boot,
            long position,
            long durablePosition,
            ClockReport clock,
            @Nullable DiskWatermark unverified,
            NodeList holders) {}

    /**
     * A stream, with the record that it goes on under.
     *
     * @param owedFactor the factor that repair is to give it back, or 0
     * @param leftOn the nodes outside its quorum that still have a copy
     * @param excluded those of them whose copies may have acknowledged events that the stream has gone on without
     */
    record Stream(
            StreamName name,
            StreamRecord record,
            int owedFactor,
            NodeList leftOn,
            NodeList excluded,
            @Nullable StreamMetadata metadata) {}

    /** A stream whose members say that they have yet to catch up after an exclusion. Needs the fifth cluster version. */
    record CatchingUp(Stream stream) implements RebuildStep {
        /** The former factor is not known, so it is taken to be the highest. */
        public LastExclusion lastExclusion() {
            return LastExclusion.assumed(stream.record, Limits.MAX_FACTOR);
        }

        /** The members that cannot go on without one of those that are gone, although they are a majority. */
        public NodeList strandedWithout(IntPredicate gone) {
            NodeList quorum = stream.record.quorum();
            NodeList rest = quorum.filter(gone.negate());
            return quorum.majority(rest::contains)
                            && !LastExclusion.suffice(rest.size(), quorum.size(), Limits.MAX_FACTOR)
                    ? rest
                    : NodeList.EMPTY;
        }
    }
}
