package io.streamlift.sim.cluster;

import io.streamlift.node.log.Ballot;
import io.streamlift.node.log.Point;
import io.streamlift.node.log.Run;
import io.streamlift.node.peer.PeerFrame;
import io.streamlift.node.peer.PeerMessage;
import io.streamlift.node.peer.StreamMessage;
import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryRequest;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.sim.world.Trace;
import io.streamlift.sim.world.World;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Puts messages into words for the trace, a line for each stream that they concern. Costs nothing when it is off. */
final class Narrator {
    private Narrator() {}

    static void peerFrame(World world, SimNode node, String arrow, SimNode peer, byte[] frame) {
        if (!world.isTracing()) {
            return;
        }
        String way = arrow + peer.name() + " ";
        for (PeerMessage message : PeerFrame.decode(frame).messages()) {
            if (message instanceof StreamMessage(var stream, var record, var body)) {
                world.note(node, stream, way + describe(body) + "  {" + describe(record) + "}");
            } else if (message instanceof PeerMessage.Flown(var flight, var index, var entry)) {
                world.note(
                        node,
                        entry.stream(),
                        way + describe(entry.toMessage().body()) + "  {entry " + index + " of " + describe(flight)
                                + "}");
            } else {
                world.note(node, Trace.NO_STREAM, way + describe(message));
            }
        }
    }

    static void client(World world, SimNode node, String arrow, Object client, StreamName stream, Object message) {
        if (world.isTracing()) {
            world.note(node, stream, arrow + client + " " + describe(message));
        }
    }

    /** Tells of a request, or of its reply if there is one. */
    static void registry(World world, SimNode node, RegistryRequest request, @Nullable RegistryReply reply) {
        if (!world.isTracing()) {
            return;
        }
        String way = reply == null ? "-> registry " : "<- registry ";
        List<Map.Entry<StreamName, String>> parts = switch (request) {
            case NodeRequest.Change change ->
                change.changes().stream()
                        .map(each -> Map.entry(each.stream(), describe(each)))
                        .toList();
            case NodeRequest.Lookup lookup ->
                lookup.streams().stream()
                        .map(each -> Map.entry(each, lookup.fresh() ? "Lookup fresh" : "Lookup"))
                        .toList();
            default -> List.of();
        };
        for (int i = 0; i < parts.size(); i++) {
            Object answer =
                    reply instanceof RegistryReply.Records(var records, var _, var _, var _) ? records.get(i) : reply;
            world.note(
                    node,
                    parts.get(i).getKey(),
                    way + parts.get(i).getValue() + (answer == null ? "" : ": " + describe(answer)));
        }
        if (request instanceof NodeRequest.Boot) {
            world.note(node, way + describe(reply == null ? request : reply));
        } else if (parts.isEmpty()) {
            world.note(node, Trace.NO_STREAM, way + describe(reply == null ? request : reply));
        }
    }

    /** As {@code toString}, but with the bulky parts of messages cut down to what identifies them. */
    static String describe(@Nullable Object value) {
        return switch (value) {
            case null -> "null";
            case StreamRecord record ->
                "e" + record.epoch() + record.quorum() + (record.isMoving() ? "->" + record.next() : "")
                        + (record.retention().keepsEverything() ? "" : " " + describe(record.retention()));
            case ClusterView view ->
                "v" + view.version()
                        + view.nodes().stream()
                                .map(node -> node.id() + ":" + node.state())
                                .toList();
            case EventBlock events ->
                events.count() == 0 ? "0" : "%d(%08x)".formatted(events.count(), events.idHigh(0) >>> 32);
            case UUID id -> id.toString().substring(0, 8);
            case byte[] bytes -> bytes.length + "B";
            case Ballot _, Point _, Run _ -> value.toString();
            case List<?> list -> list.stream().map(Narrator::describe).toList().toString();
            case Record record -> describeFields(record);
            default -> value.toString();
        };
    }

    private static String describeFields(Record record) {
        StringJoiner fields = new StringJoiner(" ", record.getClass().getSimpleName() + "(", ")");
        for (RecordComponent field : record.getClass().getRecordComponents()) {
            try {
                fields.add(field.getName() + "=" + describe(field.getAccessor().invoke(record)));
            } catch (ReflectiveOperationException e) {
                throw new LinkageError("a message is not public: " + record.getClass(), e);
            }
        }
        return fields.toString();
    }
}
