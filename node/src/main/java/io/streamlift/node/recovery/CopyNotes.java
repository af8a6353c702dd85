package io.streamlift.node.recovery;

import io.streamlift.node.clock.Ages;
import io.streamlift.node.clock.ClockHistory;
import io.streamlift.node.log.Ballot;
import io.streamlift.node.log.Births;
import io.streamlift.node.log.Creations;
import io.streamlift.node.log.ReplicaState;
import io.streamlift.node.log.Run;
import io.streamlift.node.log.SliceNotes;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.registry.ClockReport;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.List;
import java.util.UUID;

/**
 * What a surviving copy knows about its events beyond their bytes. A recovery hands it to the node that takes the copy,
 * so that the events keep their ages, and those that had expired stay hidden.
 *
 * @param node whose age clock the births are readings of. A directory does not know its id, and gives its {@code token}
 * @param expiredBelow under the limit of {@code maxAgeMillis}
 */
public record CopyNotes(
        int node, UUID token, Births births, long maxAgeMillis, long expiredBelow, Creations creations) {
    public static final UUID NO_TOKEN = new UUID(0, 0);

    /** Of a copy whose state is damaged. Its events count as born when they are restored. */
    public static final CopyNotes NONE = new CopyNotes(NodeList.NOBODY, NO_TOKEN, Births.NONE, 0, 0, Creations.NONE);

    static CopyNotes of(int node, UUID token, ReplicaState state) {
        return new CopyNotes(
                node,
                token,
                state.births(),
                state.record().retention().maxAgeMillis(),
                state.expiredInOwnLog(),
                state.creations());
    }

    /** A client of the first release sends no bytes. */
    static CopyNotes read(WireReader in) {
        return !in.hasMore()
                ? NONE
                : new CopyNotes(
                        in.varint(), in.uuid(), Births.read(in), in.varlong(), in.varlong(), Creations.read(in));
    }

    byte[] encode() {
        return written().toByteArray();
    }

    /** What goes to the heir with a part of the copy: the notes, and then the ballot of the part's last entry. */
    public byte[] encodeWith(Run part) {
        WireWriter out = written();
        part.ballot().write(out, Ballot.NONE);
        return out.toByteArray();
    }

    private WireWriter written() {
        WireWriter out = new WireWriter();
        out.varint(node);
        out.uuid(token);
        births.write(out);
        out.varint(maxAgeMillis);
        out.varint(expiredBelow);
        creations.write(out);
        return out;
    }

    /** The events are as old as they would be on their own node, if that booted now with this report of its clock. */
    SliceNotes forPart(Run part, ClockReport.Aged clock, long wallMillis) {
        ClockHistory history = resumed(clock, wallMillis);
        return SliceNotes.of(Ages.of(List.of(part), births, history, history.resumedMillis()), creations);
    }

    /** Asks the registry for the clock that the births are readings of. */
    public NodeRequest.GetClock clockQuestion() {
        return new NodeRequest.GetClock(node, token);
    }

    static ClockHistory resumed(ClockReport.Aged clock, long wallMillis) {
        return ClockHistory.resume(clock, wallMillis, Integer.MAX_VALUE, Integer.MAX_VALUE, 0);
    }

    long expiredBelow(Retention retention) {
        return retention.maxAgeMillis() == maxAgeMillis ? expiredBelow : 0;
    }
}
