package io.streamlift.sim.cluster;

import io.streamlift.node.log.Point;
import io.streamlift.node.log.RecoveryPlan;
import io.streamlift.node.log.Salvage;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.sim.world.Violation;
import io.streamlift.storage.DamagedException;
import io.streamlift.storage.disk.SetAsideDirectory;
import io.streamlift.storage.memory.MemoryDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** What a node has set aside, and the operator's {@code stream recover --from-dir} on it, with the real reader. */
public final class OldDisk {
    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);
    private static final int ATTEMPTS = 50;

    /**
     * What it holds of one stream.
     *
     * @param summary what a recovery's choice goes by
     * @param committedEnd up to here the events must be those that clients were shown
     */
    public record Copy(RecoveryPlan.Copy<OldDisk> summary, List<Part> parts, long committedEnd) implements CopyHolder {
        RecoveryPlan.Copy<CopyHolder> candidate() {
            return new RecoveryPlan.Copy<>(this, summary.epoch(), summary.floor(), summary.last(), summary.intact());
        }

        long first() {
            return summary.floor();
        }

        List<UUID> ids() {
            List<UUID> ids = new ArrayList<>();
            parts.forEach(part -> Autopsy.addIds(part.events, ids));
            return ids;
        }
    }

    /** What goes in one request. */
    public record Part(long firstPosition, EventBlock events) {}

    private final MemoryDisk disk;
    private final Hardware hardware;

    OldDisk(MemoryDisk disk, Hardware hardware) {
        this.disk = disk;
        this.hardware = hardware;
    }

    /** Null if it has no log of the stream. No fewer events can be read than a node would find, if one could start on the disk. */
    public @Nullable Copy copyOf(SimStream stream, int partBytes) {
        Copy copy = read(stream, partBytes);
        long end = copy == null ? 0 : copy.first() + copy.ids().size();
        try {
            Autopsy autopsy = new Autopsy(disk.copy(), hardware);
            long floor = autopsy.floor(stream.name());
            int readable = autopsy.ids(stream.name(), floor, Long.MAX_VALUE).size();
            if (readable > 0 && end < floor + readable) {
                throw new Violation("P1", stream + ": the salvage ends at " + end + " of " + (floor + readable));
            }
        } catch (DamagedException fatal) {
            // That is why it was set aside.
        }
        return copy;
    }

    /** Gives a part of the copy of that rank to a node of a healed cluster, as often as that refuses it. */
    public static void send(SimStream stream, byte[] rank, Part part, SimNode heir) {
        Response answer = null;
        for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
            answer = heir.cluster.await(heir.door().restore(stream, rank, part));
            if (answer instanceof Response.Inspected) {
                return;
            }
            if (!(answer instanceof Response.Failure failure && failure.code() == ErrorCode.REFUSED)) {
                break;
            }
            heir.cluster.runFor(RETRY_PAUSE);
        }
        throw new Violation("progress", stream + ": " + heir + " answered a salvaged part with " + answer);
    }

    private @Nullable Copy read(SimStream stream, int partBytes) {
        try (SetAsideDirectory files =
                SetAsideDirectory.open(disk.copy().folder(), hardware.engine().geometry())) {
            Salvage salvage = new Salvage(files.states()::load, files::readHistory);
            files.replay(salvage::replay);
            List<Part> parts = new ArrayList<>();
            Point end = salvage.read(stream.name(), partBytes, (first, events) -> parts.add(new Part(first, events)));
            RecoveryPlan.Copy<OldDisk> summary = salvage.copyOf(stream.name(), this);
            long committed = Math.min(end.position(), salvage.committedEnd(stream.name()));
            return summary.last().equals(Point.START) ? null : new Copy(summary, parts, committed);
        } catch (DamagedException unreadable) {
            return null;
        }
    }
}
