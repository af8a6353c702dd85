package io.streamlift.registry.table;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.List;

/**
 * A stream's record as stored, with what decides which of several waves it obeys.
 *
 * @param born how many waves had ended when the stream was created; none of those has a say over it
 * @param wave the wave that it obeyed at its last change, or 0; no earlier one has a say over it
 * @param overruled the active waves that had selected it by a node before that one took it over. They go on counting it wherever it moves
 * @param chosen if two members share a zone because a wave was told to move it onto them, the number of that wave's list of nodes; or 0
 * @param mover the wave that began the move that is under way, or 0
 * @param leftOn the nodes that the record has left out, and that had not dropped their copies when it last changed
 */
public record Row(
        StreamRecord record, long born, long wave, List<Long> overruled, long chosen, long mover, NodeList leftOn) {
    public static final Row NONE = new Row(StreamRecord.NONE, 0, 0);

    public Row(StreamRecord record, long born, long wave) {
        this(record, born, wave, List.of(), 0, 0, NodeList.EMPTY);
    }

    public Row withChosen(long number) {
        return new Row(record, born, wave, overruled, number, mover, leftOn);
    }

    static Row decode(byte[] bytes) {
        return read(new WireReader(bytes));
    }

    static Row read(WireReader in) {
        return new Row(
                StreamRecord.read(in),
                in.varlong(),
                in.varlong(),
                in.list(WireReader::varlong),
                in.varlong(),
                in.varlong(),
                NodeList.read(in));
    }

    byte[] encode() {
        WireWriter out = new WireWriter(48);
        write(out);
        return out.toByteArray();
    }

    void write(WireWriter out) {
        record.write(out);
        out.varint(born);
        out.varint(wave);
        out.list(overruled, (id, to) -> to.varint(id));
        out.varint(chosen);
        out.varint(mover);
        leftOn.write(out);
    }
}
