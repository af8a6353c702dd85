package io.streamlift.sim.cluster;

import io.streamlift.node.outbox.Receipt;
import io.streamlift.node.peer.PeerMessage;
import io.streamlift.node.peer.Sender;
import io.streamlift.node.peer.StreamMessage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Puts the entries of flights, and the bits that answer them, into the messages that they stand for. */
final class LongForms {
    private record Place(int leader, int boot, PeerMessage.Flight flight, int index) {}

    private final Map<Place, StreamMessage> acks = new HashMap<>();

    /** What the message says about streams, as it is sent to that node. */
    List<StreamMessage> of(PeerMessage message, Sender sender, int target) {
        return switch (message) {
            case StreamMessage about -> List.of(about);
            case PeerMessage.Flown(var flight, var index, var entry) -> {
                acks.put(
                        new Place(sender.node(), sender.boot(), flight, index),
                        new StreamMessage(entry.stream(), entry.group().record(), new Receipt(entry).toAck()));
                yield List.of(entry.toMessage());
            }
            case PeerMessage.Landed(var boot, var flight, var first, var entries) ->
                entries.stream()
                        .mapToObj(bit -> acks.remove(new Place(target, boot, flight, first + bit)))
                        .filter(Objects::nonNull)
                        .toList();
            default -> List.of();
        };
    }
}
