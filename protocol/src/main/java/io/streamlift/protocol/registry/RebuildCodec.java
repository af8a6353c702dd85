package io.streamlift.protocol.registry;

import io.streamlift.protocol.access.TokenInfo;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.stream.StreamMetadata;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/** The requests around the rebuild of a registry, from 112. */
final class RebuildCodec {
    private static final Union<RebuildStep> STEPS = steps();

    private RebuildCodec() {}

    static void addTo(Union<RegistryRequest> codec) {
        codec.add(
                112,
                AdminRequest.Rebuild.class,
                in -> new AdminRequest.Rebuild(in.uuid(), STEPS.read(in)),
                (rebuild, out) -> {
                    out.uuid(rebuild.id());
                    STEPS.write(rebuild.step(), out);
                });
        codec.add(113, AdminRequest.GetLineage.class, in -> new AdminRequest.GetLineage(), (get, out) -> {});
        codec.add(
                22, AdminRequest.GetChosenSettings.class, in -> new AdminRequest.GetChosenSettings(), (get, out) -> {});
        codec.add(72, AdminRequest.CountVouches.class, in -> new AdminRequest.CountVouches(), (count, out) -> {});
    }

    static void addRepliesTo(Union<RegistryReply> codec) {
        codec.add(
                22,
                RegistryReply.ChosenSettings.class,
                in -> new RegistryReply.ChosenSettings(in.bool(), in.bool()),
                (chosen, out) -> {
                    out.bool(chosen.defaultFactor());
                    out.bool(chosen.gracePeriod());
                });
        codec.add(
                72,
                RegistryReply.Vouches.class,
                in -> new RegistryReply.Vouches(in.varlong()),
                (vouches, out) -> out.varint(vouches.count()));
        codec.add(
                113,
                RegistryReply.Lineage.class,
                in -> new RegistryReply.Lineage(in.list(WireReader::uuid), in.list(WireReader::string)),
                (lineage, out) -> {
                    out.list(lineage.formerClusters(), (cluster, to) -> to.uuid(cluster));
                    out.list(lineage.restoredPrefixes(), (prefix, to) -> to.string(prefix));
                });
    }

    private static Union<RebuildStep> steps() {
        Union<RebuildStep> codec = new Union<>();
        codec.add(
                1,
                RebuildStep.Begin.class,
                in -> new RebuildStep.Begin(in.list(WireReader::uuid), FeedSetting.read(in)),
                (begin, out) -> {
                    out.list(begin.formerClusters(), (cluster, to) -> to.uuid(cluster));
                    begin.feed().write(out);
                });
        codec.add(
                2,
                RebuildStep.Nodes.class,
                in -> new RebuildStep.Nodes(in.list(RebuildCodec::readNode)),
                (step, out) -> out.list(step.nodes(), RebuildCodec::writeNode));
        codec.add(
                3,
                RebuildStep.Streams.class,
                in -> new RebuildStep.Streams(in.list(RebuildCodec::readStream)),
                (step, out) -> out.list(step.streams(), RebuildCodec::writeStream));
        codec.add(
                10,
                RebuildStep.CatchingUp.class,
                in -> new RebuildStep.CatchingUp(readStream(in)),
                (step, out) -> writeStream(step.stream(), out));
        codec.add(
                4,
                RebuildStep.Settings.class,
                in -> new RebuildStep.Settings(in.varint(), in.varlong()),
                (step, out) -> {
                    out.varint(step.defaultFactor());
                    out.varint(step.graceMillis());
                });
        codec.add(
                5,
                RebuildStep.Default.class,
                in -> new RebuildStep.Default(RetentionDefault.read(in)),
                (step, out) -> step.limits().write(out));
        codec.add(
                9,
                RebuildStep.Factor.class,
                in -> new RebuildStep.Factor(FactorDefault.read(in)),
                (step, out) -> step.factor().write(out));
        codec.add(
                6,
                RebuildStep.Token.class,
                in -> new RebuildStep.Token(TokenInfo.read(in)),
                (step, out) -> step.token().write(out));
        codec.add(
                7,
                RebuildStep.RestoredPrefix.class,
                in -> new RebuildStep.RestoredPrefix(in.string()),
                (step, out) -> out.string(step.prefix()));
        codec.add(
                8,
                RebuildStep.Open.class,
                in -> new RebuildStep.Open(in.varlong(), in.list(NodeList::read), in.varlong()),
                (open, out) -> {
                    out.varint(open.streams());
                    out.list(open.slots(), NodeList::write);
                    out.varint(open.feedKeepMillis());
                });
        return codec;
    }

    private static RebuildStep.Node readNode(WireReader in) {
        return new RebuildStep.Node(
                NodeInfo.read(in),
                in.uuid(),
                in.varint(),
                in.varlong(),
                in.varlong(),
                ClockReport.read(in),
                in.bool() ? DiskWatermark.read(in) : null,
                NodeList.read(in));
    }

    private static void writeNode(RebuildStep.Node node, WireWriter out) {
        node.info().write(out);
        out.uuid(node.token());
        out.varint(node.boot());
        out.varint(node.position());
        out.varint(node.durablePosition());
        node.clock().write(out);
        Optionals.write(node.unverified(), out, DiskWatermark::write);
        node.holders().write(out);
    }

    private static RebuildStep.Stream readStream(WireReader in) {
        return new RebuildStep.Stream(
                StreamName.read(in),
                StreamRecord.read(in),
                in.varint(),
                NodeList.read(in),
                NodeList.read(in),
                in.bool() ? StreamMetadata.read(in) : null);
    }

    private static void writeStream(RebuildStep.Stream stream, WireWriter out) {
        stream.name().write(out);
        stream.record().write(out);
        out.varint(stream.owedFactor());
        stream.leftOn().write(out);
        stream.excluded().write(out);
        Optionals.write(stream.metadata(), out, StreamMetadata::write);
    }
}
