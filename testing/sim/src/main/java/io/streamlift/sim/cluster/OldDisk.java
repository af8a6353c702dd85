package io.streamlift.sim.cluster;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.streamlift.node.log.Run;
import io.streamlift.node.recovery.CopyNotes;
import io.streamlift.node.recovery.RecoveryPlan;
import io.streamlift.node.recovery.Salvage;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Response;
import io.streamlift.sim.world.Violation;
import io.streamlift.storage.DamagedException;
import io.streamlift.storage.disk.SetAsideDirectory;
import io.streamlift.storage.memory.MemoryDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a node has set aside, and the operator's {@code stream recover --from-dir} on it, with the real reader. */
public final class OldDisk {
    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);
    private static final int ATTEMPTS = 50;

    /**
     * What it holds of one stream.
     *
     * @param remnants what a recovery's choice goes by: one, unless the journal or the state is damaged
     * @param parts the events of the last of those, up to its first hole
     */
    public record Copy(List<RecoveryPlan.Copy<OldDisk>> remnants, List<Part> parts) implements CopyHolder {
        public RecoveryPlan.Copy<OldDisk> summary() {
            return remnants.getLast();
        }
    }

    /** What goes in one request. */
    public record Part(long copyStart, Run run, CopyNotes notes) {}

    private final MemoryDisk disk;
    private final Hardware hardware;

    OldDisk(MemoryDisk disk, Hardware hardware) {
        this.disk = disk;
        this.hardware = hardware;
    }

    /** Null if it has no log of the stream. No fewer events can be read than a node would find, if one could start on the disk. */
    public @Nullable Copy copyOf(SimStream stream, int partBytes) {
        Copy copy = read(stream, partBytes);
        long end = copy == null ? 0 : copy.remnants.getFirst().intact().position();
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
    @CanIgnoreReturnValue
    public static Response.Inspected send(SimStream stream, byte[] rank, Part part, SimNode heir) {
        Response answer = null;
        for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
            answer = heir.cluster
                    .otherCopies()
                    .restoringOn(
                            heir, stream, () -> heir.cluster.await(heir.door().restore(stream, rank, part)));
            if (answer instanceof Response.Inspected stored) {
                return stored;
            }
            if (!(answer instanceof Response.Failure failure && failure.code() == ErrorCode.REFUSED)) {
                break;
            }
            heir.cluster.runFor(RETRY_PAUSE);
        }
        throw new Violation("progress", stream + ": " + heir + " answered a salvaged part with " + answer);
    }

    /** The files are in memory, and stay open for whichever plan uses the copy. */
    private @Nullable Copy read(SimStream stream, int partBytes) {
        try {
            SetAsideDirectory files = SetAsideDirectory.open(
                    disk.copy().folder(), hardware.engine().geometry());
            Salvage salvage = new Salvage(
                    files.states()::load, files.states()::loadOlder, files::readHistory, files::nextChunkBoundary);
            salvage.identify(files::identity);
            files.replay(salvage::replay, _ -> salvage.journalIsBroken());
            List<RecoveryPlan.Copy<OldDisk>> remnants = salvage.copiesOf(stream.name(), this, partBytes);
            if (remnants.isEmpty()) {
                return null;
            }
            RecoveryPlan.Copy<OldDisk> last = remnants.getLast();
            List<Part> parts = new ArrayList<>();
            for (long at = last.floor(); at < last.intact().position(); ) {
                Run run = last.source().read(at);
                parts.add(new Part(last.floor(), run, last.source().notes()));
                at = run.endPosition();
            }
            return new Copy(remnants, parts);
        } catch (DamagedException unreadable) {
            return null;
        }
    }
}
