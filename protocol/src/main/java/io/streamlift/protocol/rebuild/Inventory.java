package io.streamlift.protocol.rebuild;

import io.streamlift.protocol.access.TokenInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.List;
import java.util.UUID;

/**
 * The head of a stopped node's inventory. An {@link Entry} for each of its replicas follows, in name order.
 *
 * @param disk the node's id, its last boot, and where its journal ends
 * @param durablePosition a power cut may yet take the journal back to here
 * @param clockMillis a reading of its age clock in that boot
 * @param vacated the nodes that it knows to have been retired with no stream lost
 * @param heard how far it has heard its peers come
 * @param stated how far others have come by their statements to it as a witness
 * @param holdsEventsOf the nodes that have yet to take back events from it
 * @param isDamaged whether the journal is broken, or a file is missing or cut short
 * @param revokedTokens those that it knows of. An inventory of release 0.4.0 has none
 */
public record Inventory(
        UUID token,
        UUID cluster,
        DiskWatermark disk,
        long durablePosition,
        long clockMillis,
        NodeFacts facts,
        NodeList vacated,
        List<DiskWatermark> heard,
        List<DiskWatermark> stated,
        NodeList holdsEventsOf,
        boolean isDamaged,
        List<TokenInfo> revokedTokens) {
    /**
     * One replica, or the tombstone of one.
     *
     * @param holdsCopy whether the node must be told if the stream has left it
     * @param promisedJoint whether it has promised a joint ballot in its record's epoch, as a promotion needs
     * @param damaged whether damage may hide a later record
     * @param awaitsStayers whether it has stayed in an exclusion, and counts only beside all others that did
     * @param owedFactor the factor that repair had yet to give the stream back after a recovery, or 0
     */
    public record Entry(
            StreamName stream,
            StreamRecord record,
            boolean holdsCopy,
            boolean promisedJoint,
            boolean damaged,
            boolean awaitsStayers,
            int owedFactor) {
        /** Stands for {@link #holdsCopy}, which such a replica does, so that the fourth release can read the entry. */
        private static final int AWAITS_STAYERS = 2;

        public static Entry read(WireReader in) {
            StreamName stream = StreamName.read(in);
            StreamRecord record = StreamRecord.read(in);
            int copy = in.u8();
            boolean promisedJoint = in.bool();
            // Release 0.4.0 wrote only the lowest bit.
            int last = in.u8();
            return new Entry(
                    stream, record, copy != 0, promisedJoint, (last & 1) != 0, copy == AWAITS_STAYERS, last >> 1);
        }

        public void write(WireWriter out) {
            stream.write(out);
            record.write(out);
            out.u8(awaitsStayers ? AWAITS_STAYERS : holdsCopy ? 1 : 0);
            out.bool(promisedJoint);
            out.u8(owedFactor << 1 | (damaged ? 1 : 0));
        }
    }

    public int node() {
        return disk.node();
    }

    public static Inventory read(WireReader in) {
        return new Inventory(
                in.uuid(),
                in.uuid(),
                DiskWatermark.read(in),
                in.varlong(),
                in.varlong(),
                NodeFacts.read(in),
                NodeList.read(in),
                in.list(DiskWatermark::read),
                in.list(DiskWatermark::read),
                NodeList.read(in),
                in.bool(),
                in.hasMore() ? in.list(TokenInfo::read) : List.of());
    }

    public void write(WireWriter out) {
        out.uuid(token);
        out.uuid(cluster);
        disk.write(out);
        out.varint(durablePosition);
        out.varint(clockMillis);
        facts.write(out);
        vacated.write(out);
        out.list(heard, DiskWatermark::write);
        out.list(stated, DiskWatermark::write);
        holdsEventsOf.write(out);
        out.bool(isDamaged);
        out.list(revokedTokens, TokenInfo::write);
    }
}
