package io.streamlift.workload.trial;

import io.streamlift.local.ClusterOptions;
import io.streamlift.workload.display.Display;
import io.streamlift.workload.run.OwnCluster;
import io.streamlift.workload.run.Site;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One measurement, on a cluster of its own. */
public interface Trial {
    ClusterOptions cluster();

    void measure(Rig rig);

    /** Returns the figures by name, in order. The first two are {@code passed} and the operations that {@code failed}. */
    default Map<String, Object> run(@Nullable Path dir, Display display) throws IOException {
        try (OwnCluster own = OwnCluster.start(cluster(), new Site.Own(dir, false, false, null), display);
                Rig rig = new Rig(own, display)) {
            measure(rig);
            own.keepLogsIf(!rig.passed());
            return rig.figures();
        }
    }
}
