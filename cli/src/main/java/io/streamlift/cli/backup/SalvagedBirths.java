package io.streamlift.cli.backup;

import io.streamlift.backup.format.Birth;
import io.streamlift.node.clock.Ages;
import io.streamlift.node.log.Births;
import io.streamlift.node.log.Run;
import io.streamlift.node.recovery.RecoveryPlan;
import io.streamlift.protocol.stream.AgeMark;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The births of a salvaged stream's events. Each keeps the age that its node had measured when it stopped. Nothing has measured the time
 * since, and the events' own times cannot stand in for that, since a slow clock may have stamped them.
 */
final class SalvagedBirths {
    /** Of copies with the same events, puts first the one that has seen them grow oldest. Its peers may have stopped long before. */
    static final Comparator<RecoveryPlan.Copy<StoppedNode>> LONGEST_MEASURED_FIRST =
            Comparator.comparingLong(SalvagedBirths::measuredUntilMillis).reversed();

    private SalvagedBirths() {}

    /** By the clock that stamped the copy's last event. */
    private static long measuredUntilMillis(RecoveryPlan.Copy<StoppedNode> copy) {
        List<Births.Mark> marks = copy.source().notes().births().marks();
        return marks.isEmpty()
                ? 0
                : copy.holder().clockMillis() - marks.getLast().offsetMillis();
    }

    static List<Birth> of(RecoveryPlan<StoppedNode> plan, long wallMillis) {
        List<AgeMark> ages = new ArrayList<>();
        for (RecoveryPlan.Share<StoppedNode> share : plan.shares()) {
            long from = share.stretch().from();
            long last = share.stretch().end().position() - 1;
            Births births = share.copy().source().notes().births();
            Run lastEvent = share.copy().source().read(last);
            long reachedMillis = Math.max(
                    share.copy().holder().clockMillis(),
                    births.reachedBy(last, lastEvent.events().timeMillis(0)));
            // The first release's events have no marks, and go by their times.
            ages.add(new AgeMark(from, wallMillis, 0));
            for (AgeMark mark : Ages.marksOf(births, reachedMillis)) {
                if (mark.position() <= from) {
                    ages.set(ages.size() - 1, new AgeMark(from, mark.stampMillis(), mark.leastMillis()));
                } else if (mark.position() <= last) {
                    ages.add(mark);
                }
            }
        }
        return Birth.of(ages, wallMillis, wallMillis);
    }
}
