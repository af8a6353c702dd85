package io.streamlift.node.peer;

import io.streamlift.node.log.Ballot;
import io.streamlift.node.log.Group;
import io.streamlift.node.log.LogSlice;
import io.streamlift.node.log.Run;
import io.streamlift.node.log.SliceNotes;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The short form of the usual {@link StreamMessage.Replicate}: new events that continue a log under its ballot, whose mark
 * is committed. With no events it confirms the ballot and carries the commit point.
 */
public record Entry(
        StreamName stream,
        Group group,
        long round,
        long position,
        EventBlock events,
        long committed,
        long expiredBelow) {
    /** The short form of the message, or null if it says more than an entry can. */
    public static @Nullable Entry of(StreamName stream, Group group, StreamMessage.Replicate message) {
        LogSlice slice = message.slice();
        Ballot ballot = group.ballot();
        List<Run> runs = slice.runs();
        boolean fits = message.ballot().equals(ballot)
                && slice.after().ballot().equals(ballot)
                && slice.committed().ballot().equals(ballot)
                && runs.size() <= 1
                && slice.gap() == 0
                && message.provenBoot() == 0
                && message.divergences().isEmpty()
                && message.notes().equals(SliceNotes.NONE)
                && (runs.isEmpty() || slice.end().isAfter(slice.committed()));
        return fits
                ? new Entry(
                        stream,
                        group,
                        message.round(),
                        slice.after().position(),
                        runs.isEmpty() ? EventBlock.EMPTY : runs.getFirst().events(),
                        slice.committed().position(),
                        message.expiredBelow())
                : null;
    }

    static Entry read(Group group, WireReader in) {
        Entry entry = new Entry(
                StreamName.read(in),
                group,
                in.varlong(),
                in.varlong(),
                EventBlock.read(in),
                in.varlong(),
                in.varlong());
        if (entry.end() < 0) {
            throw new MalformedException("an entry beyond the last position");
        }
        return entry;
    }

    /** Writes all but the group. */
    void write(WireWriter out) {
        stream.write(out);
        out.varint(round);
        out.varint(position);
        events.write(out);
        out.varint(committed);
        out.varint(expiredBelow);
    }

    public long end() {
        return position + events.count();
    }

    public LogSlice slice() {
        return group.slice(position, events, committed);
    }

    /** The long form, which means exactly the same. */
    public StreamMessage toMessage() {
        return new StreamMessage(
                stream,
                group.record(),
                new StreamMessage.Replicate(
                        group.ballot(), round, slice(), 0, List.of(), SliceNotes.NONE, expiredBelow));
    }
}
