package io.streamlift.registry.work;

import io.streamlift.protocol.registry.Job;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.WaveStatus;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.table.Row;
import io.streamlift.registry.table.Shape;
import io.streamlift.registry.table.Tables;
import java.util.List;

/** Says whose cap a move goes by: of the wave that began it and the jobs that want its stream moved too, the one with the loosest. */
public record MoveJobs(Tables tables, Waves waves) {
    /** Each of these may cost a random read. The rest of a longer list gets no answer. */
    private static final int MAX_STREAMS = 1024;

    public RegistryReply.Jobs of(List<StreamName> streams) {
        Targets targets = new Targets(tables.nodes, waves);
        return new RegistryReply.Jobs(streams.stream()
                .limit(MAX_STREAMS)
                .map(stream -> jobOf(stream, targets))
                .toList());
    }

    private Job jobOf(StreamName stream, Targets targets) {
        Row row = tables.records.stored(stream);
        if (!row.record().isMoving()) {
            return Job.NONE;
        }
        if (targets.needsRepair(Shape.of(row))) {
            return new Job(JobBoard.REPAIR, Job.Kind.REPAIR, 0, true);
        }
        Wave loosest = waves.get(waves.finisherOf(Shape.of(row)));
        if (loosest == null) {
            return new Job(JobBoard.FINISH, Job.Kind.FINISH, 0, true);
        }
        for (Wave wave : waves.active()) {
            if (wave.state == WaveStatus.State.RUNNING
                    && rateOf(wave) >= rateOf(loosest)
                    && waves.isPending(wave, stream, row)) {
                loosest = wave;
            }
        }
        return new Job(loosest.id, Job.Kind.WAVE, loosest.spec.capBytesPerSecond(), true);
    }

    private static long rateOf(Wave wave) {
        return wave.spec.capBytesPerSecond() > 0 ? wave.spec.capBytesPerSecond() : Long.MAX_VALUE;
    }
}
