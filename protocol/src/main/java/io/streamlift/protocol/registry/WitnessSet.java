package io.streamlift.protocol.registry;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.List;

/**
 * The peers that witness how far a node's journal has come, before it acknowledges what only its own disk holds.
 * Any {@link #needed} of them will do, or else the registry. So a boot must hear from all but {@code needed() - 1}.
 *
 * @param version rises with each panel of the node, across its boots
 */
public record WitnessSet(long version, NodeList members) {
    public static final WitnessSet NONE = new WitnessSet(0, NodeList.EMPTY);

    public static final int MAX_MEMBERS = 3;

    /** Tells a member to witness nothing more for a node's panels up to this version. */
    public record Closing(int node, long version) {
        public Testimony testimonyFrom(List<DiskWatermark> witnessed, NodeList holdsEventsOf) {
            return new Testimony(
                    version,
                    witnessed.stream()
                            .filter(each -> each.node() == node)
                            .findAny()
                            .orElse(new DiskWatermark(node, 0, 0)),
                    holdsEventsOf.contains(node));
        }

        static Closing read(WireReader in) {
            return new Closing(in.varint(), in.varlong());
        }

        void write(WireWriter out) {
            out.varint(node);
            out.varint(version);
        }
    }

    /**
     * The most that a member has witnessed of a node, after it obeyed the closing of this version.
     *
     * @param holdsEvents whether it has events beyond that position, which the node has yet to take back
     */
    public record Testimony(long version, DiskWatermark disk, boolean holdsEvents) {}

    /** One of two, since a cluster of three must go on without the registry and one node. Otherwise a majority. */
    public int needed() {
        return Math.max(1, (members.size() + 1) / 2);
    }

    /** The members that have not testified, if they are enough to have witnessed something without the others. Otherwise none. */
    public NodeList missing(NodeList testified) {
        NodeList silent = members.filter(id -> !testified.contains(id));
        return silent.size() < needed() ? NodeList.EMPTY : silent;
    }

    public static WitnessSet read(WireReader in) {
        return new WitnessSet(in.varlong(), NodeList.read(in));
    }

    public void write(WireWriter out) {
        out.varint(version);
        members.write(out);
    }
}
