package io.streamlift.workload.registry;

import io.streamlift.local.ClusterOptions;
import io.streamlift.workload.display.Display;
import io.streamlift.workload.run.OwnCluster;
import io.streamlift.workload.run.Site;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Fills a registry, times one wave, and then harms its members in the middle of a second.
 *
 * @param wave how many streams the timed wave takes from factor 1 to 3; the second takes the rest, as far as it gets
 * @param lookups streams looked up each second, by all nodes together
 * @param faults whether there is a second wave at all
 * @param distanceMillis added to the round trip between members, and so the least that a commit takes
 */
public record RegistryTrial(int records, int nodes, int wave, int lookups, boolean faults, int distanceMillis) {
    public RegistryTrial {
        if (nodes < Ledger.FACTOR
                || wave < 1
                || wave > records - (faults ? 1 : 0)
                || lookups < 1
                || distanceMillis < 0) {
            throw new IllegalArgumentException(
                    "it takes at least 3 nodes, a lookup a second, a distance of 0 or more, and a wave that leaves some records for the faults");
        }
    }

    /** Returns the figures by name, in order. The first two are {@code passed} and the answers that were {@code wrong}. */
    public Map<String, Object> run(@Nullable Path dir, Display display) throws IOException {
        try (OwnCluster own =
                OwnCluster.start(ClusterOptions.of(1).withFaults(), new Site.Own(dir, false, false, null), display)) {
            own.processes().faults().delayRaft(distanceMillis);
            Ledger ledger = new Ledger(records);
            Map<String, Object> measured = new Course(this, own.processes(), ledger, display).run();
            ledger.complaints().forEach(display::say);
            own.keepLogsIf(ledger.wrong() > 0);
            Map<String, Object> figures = new LinkedHashMap<>();
            figures.put("passed", ledger.wrong() == 0);
            figures.put("wrong", ledger.wrong());
            figures.putAll(measured);
            return figures;
        }
    }
}
