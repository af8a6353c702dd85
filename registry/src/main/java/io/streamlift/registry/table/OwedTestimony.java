package io.streamlift.registry.table;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.WitnessSet;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;

/**
 * The testimony that a vouch stood in for. It is still collected, since it can show that the vouch was false.
 *
 * @param panelVersion the version of the panel that was closed
 * @param witnesses the members of that panel that have yet to testify
 */
public record OwedTestimony(long panelVersion, NodeList witnesses, UnverifiedDisk disk) {
    public OwedTestimony with(int witness, WitnessSet.Testimony testimony) {
        return testimony.version() == panelVersion && witnesses.contains(witness)
                ? new OwedTestimony(
                        panelVersion, witnesses.filter(id -> id != witness), disk.withTestimony(testimony.disk()))
                : this;
    }

    static OwedTestimony read(WireReader in) {
        return new OwedTestimony(in.varlong(), NodeList.read(in), UnverifiedDisk.read(in));
    }

    void write(WireWriter out) {
        out.varint(panelVersion);
        witnesses.write(out);
        disk.write(out);
    }
}
