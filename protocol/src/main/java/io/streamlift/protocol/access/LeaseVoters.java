package io.streamlift.protocol.access;

import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.List;

/**
 * The nodes of which a majority can renew a lease on the token table while the registry is out of reach.
 *
 * @param epoch the number of joins and retirements that the cluster has had
 * @param ids those of the nodes that were not retired then, in order
 */
public record LeaseVoters(int epoch, List<Integer> ids) {
    public static final LeaseVoters NONE = new LeaseVoters(0, List.of());

    public static LeaseVoters of(ClusterView view) {
        List<Integer> ids = view.nodes().stream()
                .filter(node -> node.state() != NodeInfo.State.RETIRED)
                .map(NodeInfo::id)
                .toList();
        return new LeaseVoters(epochOf(view.nodes().size(), ids.size()), ids);
    }

    public static int epochOf(int nodesEver, int notRetired) {
        return nodesEver + (nodesEver - notRetired);
    }

    public static LeaseVoters read(WireReader in) {
        return new LeaseVoters(in.varint(), in.list(WireReader::varint));
    }

    public void write(WireWriter out) {
        out.varint(epoch);
        out.list(ids, (id, to) -> to.varint(id));
    }
}
