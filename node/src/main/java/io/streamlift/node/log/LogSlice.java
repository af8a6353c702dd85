package io.streamlift.node.log;

import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.storage.sealed.ChunkTransfer;
import java.util.ArrayList;
import java.util.List;

/**
 * Part of one log, as another replica or the journal takes it.
 *
 * @param after the point that the runs follow. If the first begins at a later position, the events between are gone
 * @param committed how far the source knows its log to be committed, which may be beyond the piece
 */
public record LogSlice(Point after, List<Run> runs, Point committed) {
    public static LogSlice read(WireReader in, Ballot previous) {
        Point after = Point.read(in, previous);
        int count = in.count();
        List<Run> runs = new ArrayList<>(Math.min(count, 16));
        Ballot ballot = after.ballot();
        long position = after.position() + (count == 0 ? 0 : in.varlong());
        for (int i = 0; i < count; i++) {
            Ballot next = Ballot.read(in, ballot);
            Run run = new Run(next, position, EventBlock.read(in));
            requireForward(ballot, run);
            runs.add(run);
            ballot = next;
            position = run.endPosition();
        }
        return new LogSlice(after, runs, Point.read(in, ballot));
    }

    public void write(WireWriter out, Ballot previous) {
        after.write(out, previous);
        out.varint(runs.size());
        if (!runs.isEmpty()) {
            out.varint(gap());
        }
        Ballot ballot = after.ballot();
        for (int i = 0; i < runs.size(); i++) {
            Run run = runs.get(i);
            run.ballot().write(out, ballot);
            run.events().write(out);
            ballot = run.ballot();
        }
        committed.write(out, ballot);
    }

    public static LogSlice readAsChunks(WireReader in, Ballot previous) {
        Point after = Point.read(in, previous);
        List<Run> runs = ChunkTransfer.read(in, after.position() + in.varlong()).stream()
                .map(Run::of)
                .toList();
        Ballot ballot = after.ballot();
        for (Run run : runs) {
            requireForward(ballot, run);
            ballot = run.ballot();
        }
        return new LogSlice(after, runs, Point.read(in, previous));
    }

    /** The form for sealed history, in which what storage had compressed stays so. */
    public void writeAsChunks(WireWriter out, Ballot previous) {
        after.write(out, previous);
        out.varint(gap());
        ChunkTransfer.write(runs.stream().map(Run::toChunk).toList(), out);
        committed.write(out, previous);
    }

    private static void requireForward(Ballot before, Run run) {
        long position = run.firstPosition();
        if (position < 0 || run.endPosition() < position || new Point(before, position).isAfter(run.end())) {
            throw new MalformedException("a log that goes backward");
        }
    }

    /** How many events are left out before the first run. */
    public long gap() {
        return runs.isEmpty() ? 0 : runs.getFirst().firstPosition() - after.position();
    }

    public Point end() {
        return runs.isEmpty() ? after : runs.getLast().end();
    }

    public int sizeBytes() {
        int size = 0;
        for (Run run : runs) {
            size += run.events().sizeBytes();
        }
        return size;
    }
}
