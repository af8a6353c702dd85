package io.streamlift.protocol.registry;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.StreamName;

/**
 * One stream of a job.
 *
 * @param target the quorum to plan; empty if the record is already moving, or only has to be learnt. In a repair, a part of the quorum
 *     names the members that are to exclude the others, and the quorum itself asks for a {@link RecordChange.MarkCommitted}. A moving record
 *     has one only if the move should be given up, since sync nodes have filled up: it is the record's other nodes. For a copy to drop, it is
 *     the quorum if the copy may be freed once that has confirmed its own, and otherwise empty
 */
public record WorkItem(StreamName stream, StreamRecord record, NodeList target) {}
