package io.streamlift.node.peer;

import io.streamlift.node.log.Group;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The encoding of a flight: the {@link Entry entries} of one frame, which lie among its other messages in the order sent.
 * The flight's number comes before the first, and each group before its own first. One object writes or reads one frame.
 */
public final class FlightCodec {
    static final int FLIGHT = 41;
    static final int GROUP = 42;
    static final int ENTRY = 43;

    private final PeerMessage.Flight flight;
    private final Map<Group, Integer> written = new HashMap<>();
    private final List<Group> read = new ArrayList<>();
    private int entries;

    private FlightCodec(PeerMessage.Flight flight) {
        this.flight = flight;
    }

    /** Begins a flight in a frame that has none. */
    public static FlightCodec begin(PeerMessage.Flight flight, WireWriter out) {
        out.u8(FLIGHT);
        out.varint(flight.shard());
        out.varint(flight.number());
        return new FlightCodec(flight);
    }

    public void add(Entry entry, WireWriter out) {
        Integer group = written.get(entry.group());
        if (group == null) {
            group = written.size();
            written.put(entry.group(), group);
            out.u8(GROUP);
            entry.group().write(out);
        }
        out.u8(ENTRY);
        out.varint(group);
        entry.write(out);
    }

    static FlightCodec readFlight(WireReader in) {
        return new FlightCodec(new PeerMessage.Flight(in.varint(), in.varlong()));
    }

    void readGroup(WireReader in) {
        read.add(Group.read(in));
    }

    PeerMessage.Flown readEntry(WireReader in) {
        int group = in.varint();
        if (group >= read.size()) {
            throw new MalformedException("an entry of a group that was not named");
        }
        return new PeerMessage.Flown(flight, entries++, Entry.read(read.get(group), in));
    }
}
