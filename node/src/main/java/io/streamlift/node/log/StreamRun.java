package io.streamlift.node.log;

import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/** Events that a lone owner has appended to a stream, as its witnesses hold them while it flushes. */
public record StreamRun(StreamName stream, Run run) {
    /** Reads what {@link #write} has written one after another. */
    public static List<StreamRun> readAll(byte[] bytes) {
        List<StreamRun> runs = new ArrayList<>();
        for (WireReader in = new WireReader(bytes); in.hasMore(); ) {
            runs.add(new StreamRun(
                    StreamName.read(in), new Run(Ballot.read(in, Ballot.NONE), in.varlong(), EventBlock.read(in))));
        }
        return runs;
    }

    public void write(WireWriter out) {
        stream.write(out);
        run.ballot().write(out, Ballot.NONE);
        out.varint(run.firstPosition());
        run.events().write(out);
    }

    /** Whether the replica is just as it was when these events were appended: in their ballot, with a log that ends before them. */
    public boolean continues(ReplicaState state) {
        return state.promised().equals(run.ballot())
                && state.log().last().equals(new Point(run.ballot(), run.firstPosition()));
    }
}
