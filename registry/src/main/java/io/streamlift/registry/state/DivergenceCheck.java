package io.streamlift.registry.state;

import io.streamlift.protocol.registry.NodeRequest.Heartbeat;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.registry.command.StateDigest;
import io.streamlift.registry.replay.OldRule;
import io.streamlift.registry.replay.releases.SecondReleaseDivergence;
import io.streamlift.registry.table.Meta;
import io.streamlift.registry.table.NameRange;
import io.streamlift.registry.table.NodeEntry;
import io.streamlift.registry.table.Tables;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Stops a member whose state differs from that of the leader, from which clients were answered. Ticks extend a chain of digests on
 * every member, and the leader logs its latest with each command.
 *
 * <p>A digest covers decoded values and not rows, since members that took over the first release's rows at different positions hold the
 * same state in different bytes. See journal/registry-digest.md.
 */
final class DivergenceCheck {
    private static final long PERIOD_MILLIS = 400;

    /** A pass over 38 million records takes about four hours. Their number is in every digest. */
    static final int RECORDS_PER_DIGEST = 1024;

    private final Tables tables;
    private final SecondReleaseDivergence beforeDigests;

    private volatile StateDigest latest = StateDigest.NONE;
    private long dueMillis;
    private @Nullable StreamName sweptTo;

    DivergenceCheck(Tables tables) {
        this.tables = tables;
        beforeDigests = new SecondReleaseDivergence(tables);
        tables.meta.load(Meta.Kind.DIGEST, in -> {
            latest = StateDigest.read(in);
            dueMillis = in.varlong();
            sweptTo = in.bool() ? StreamName.read(in) : null;
        });
    }

    StateDigest latest() {
        return latest;
    }

    /**
     * Throws before anything of the command is stored, so every later start on this directory stops here too. A digest that a tick has
     * overtaken is passed over, since the next one depends on it.
     */
    void compare(StateDigest leaders) {
        if (leaders.position() >= latest.position() && !leaders.equals(latest)) {
            throw differenceAt(leaders.position());
        }
    }

    /** Takes a heartbeat of a boot that is not current here. */
    void refused(Heartbeat beat) {
        if (beforeDigests.isShownBy(beat)) {
            throw differenceAt(beat.registryPosition());
        }
    }

    private static IllegalStateException differenceAt(long position) {
        return new IllegalStateException("this member's state differs from the one that the leader had at position "
                + position + ", and answered from. Keep this directory, and start the member on an empty one");
    }

    void tick() {
        if (tables.globals.replays(OldRule.NO_DIGESTS) || tables.globals.nowMillis < dueMillis) {
            return;
        }
        WireWriter state = new WireWriter();
        latest.write(state);
        writeCounters(state);
        tables.nodes.all().forEach(node -> writeNode(node, state));
        writeNextRecords(state);
        CRC32C checksum = new CRC32C();
        checksum.update(state.array(), 0, state.size());
        latest = new StateDigest(tables.globals.position, checksum.getValue());
        dueMillis = tables.globals.nowMillis + PERIOD_MILLIS;
        tables.meta.put(Meta.key(Meta.Kind.DIGEST, 0), this::write);
    }

    private void writeCounters(WireWriter out) {
        out.varint(tables.census.sum(_ -> true));
        out.varint(tables.globals.viewVersion);
        out.varint(tables.globals.defaultFactor);
        out.varint(tables.globals.graceMillis);
        out.varint(tables.globals.lastWaveId);
        out.varint(tables.globals.wavesEnded);
        out.varint(tables.tokens.version());
        out.varint(tables.retentionDefaults.version());
    }

    private static void writeNode(NodeEntry node, WireWriter out) {
        node.info.write(out);
        out.varint(node.boot);
        out.varint(node.witnessedBoot);
        out.varint(node.witnessedPosition);
        node.panel.write(out);
        node.formerPanel.write(out);
    }

    private void writeNextRecords(WireWriter out) {
        int[] count = {0};
        sweptTo = tables.records.scan(NameRange.ALL.after(sweptTo), (stream, row) -> {
            stream.write(out);
            row.record().write(out);
            return ++count[0] < RECORDS_PER_DIGEST;
        });
    }

    private void write(WireWriter out) {
        latest.write(out);
        out.varint(dueMillis);
        out.bool(sweptTo != null);
        if (sweptTo != null) {
            sweptTo.write(out);
        }
    }
}
