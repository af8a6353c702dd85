package io.streamlift.protocol.rebuild;

import io.streamlift.protocol.access.TokenInfo;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.registry.FactorDefault;
import io.streamlift.protocol.registry.RetentionDefault;
import io.streamlift.protocol.stream.StreamMetadata;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The head of an export of the registry. An {@link Entry} for each stream follows, in name order. They are read after the head, so
 * they include every stream of a node that is retired here.
 *
 * @param takenMillis the time of day at which it was begun
 * @param nodes in the order of their ids
 */
public record RegistryExport(
        UUID cluster,
        List<UUID> formerClusters,
        long takenMillis,
        List<Node> nodes,
        int defaultFactor,
        long graceMillis,
        FeedSetting feed,
        List<RetentionDefault> defaults,
        List<FactorDefault> factors,
        List<TokenInfo> tokens,
        List<String> restoredPrefixes) {
    /** {@code position} is how far the registry had seen its journal come. */
    public record Node(NodeFacts.Member member, long position) {
        static Node read(WireReader in) {
            return new Node(NodeFacts.Member.read(in), in.varlong());
        }

        void write(WireWriter out) {
            member.write(out);
            out.varint(position);
        }
    }

    /** {@code factor} is the stream's own, or the one that repair owes it. */
    public record Entry(
            StreamName stream,
            StreamRecord record,
            int factor,
            @Nullable StreamMetadata metadata) {
        public static Entry read(WireReader in) {
            return new Entry(
                    StreamName.read(in),
                    StreamRecord.read(in),
                    in.varint(),
                    in.bool() ? StreamMetadata.read(in) : null);
        }

        public void write(WireWriter out) {
            stream.write(out);
            record.write(out);
            out.varint(factor);
            out.bool(metadata != null);
            if (metadata != null) {
                metadata.write(out);
            }
        }
    }

    public static RegistryExport read(WireReader in) {
        return new RegistryExport(
                in.uuid(),
                in.list(WireReader::uuid),
                in.fixed64(),
                in.list(Node::read),
                in.varint(),
                in.varlong(),
                FeedSetting.read(in),
                in.list(RetentionDefault::read),
                in.list(FactorDefault::read),
                in.list(TokenInfo::read),
                in.list(WireReader::string));
    }

    public void write(WireWriter out) {
        out.uuid(cluster);
        out.list(formerClusters, (former, to) -> to.uuid(former));
        out.fixed64(takenMillis);
        out.list(nodes, Node::write);
        out.varint(defaultFactor);
        out.varint(graceMillis);
        feed.write(out);
        out.list(defaults, RetentionDefault::write);
        out.list(factors, FactorDefault::write);
        out.list(tokens, TokenInfo::write);
        out.list(restoredPrefixes, (prefix, to) -> to.string(prefix));
    }
}
