package io.streamlift.node.outbox;

import io.streamlift.node.log.Ballot;
import io.streamlift.node.log.Point;
import io.streamlift.node.peer.Entry;
import io.streamlift.node.peer.StreamMessage;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.stream.StreamName;

/** What a leader remembers of an entry that it has sent, so that one bit can stand for the answer. */
public class Receipt {
    public final StreamName stream;
    public final long end;
    private final Ballot ballot;
    private final long round;

    public Receipt(Entry entry) {
        stream = entry.stream();
        end = entry.end();
        ballot = entry.group().ballot();
        round = entry.round();
    }

    /** For prefetching: reads what its landing will use. The result means nothing. */
    public int touch() {
        return 0;
    }

    /** What the bit means. */
    public final StreamMessage.Ack toAck() {
        return new StreamMessage.Ack(ballot, round, new Point(ballot, end), NodeList.EMPTY);
    }
}
