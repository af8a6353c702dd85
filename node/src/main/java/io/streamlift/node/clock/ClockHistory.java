package io.streamlift.node.clock;

import io.streamlift.node.log.Births;
import io.streamlift.protocol.registry.ClockReport;
import io.streamlift.protocol.registry.ClockReport.Downtime;
import io.streamlift.protocol.stream.EventBlock;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * What a node's {@link AgeClock} inherits at a boot: the reading with which it resumes, and what earlier readings mean.
 *
 * <p>A boot adds the time since the last report to the registry. An event that was stored after that report is not that
 * old, and the node's timer cannot say by how much, since the machine may have been suspended in between. Such an event
 * therefore gets none of the added time.
 */
public record ClockHistory(long originMillis, long resumedMillis, List<Downtime> downtimes) {
    static final int MAX_DOWNTIMES = 16;

    /**
     * Resumes a clock. The time since its report is the lesser of the registry's measure and that of the time of day.
     *
     * @param lastBoot the last boot that may have stored events
     * @param savedMillis a reading that the last boot saved on its disk, or 0
     */
    public static ClockHistory resume(
            ClockReport.Aged aged, long wallMillis, int boot, int lastBoot, long savedMillis) {
        ClockReport report = aged.report();
        // A boot that never reported has added a downtime of which nobody knows.
        boolean current = report.boot() == lastBoot;
        long counted = Math.max(report.countMillis(), current ? savedMillis : 0);
        long elapsed = Math.clamp(wallMillis - report.wallMillis(), 0, aged.ageMillis());
        long added = Math.max(0, report.countMillis() + elapsed - counted);
        if (added == 0 || (current && report.last())) {
            return new ClockHistory(report.originMillis(), counted + added, report.downtimes());
        }
        List<Downtime> downtimes = new ArrayList<>(report.downtimes());
        if (downtimes.size() >= MAX_DOWNTIMES) {
            // A downtime can be forgotten once the clock has given that much time back.
            Downtime shortest = Collections.min(downtimes, Comparator.comparingLong(Downtime::addedMillis));
            if (added <= shortest.addedMillis()) {
                return new ClockHistory(report.originMillis(), counted, report.downtimes());
            }
            downtimes.remove(shortest);
            added -= shortest.addedMillis();
        }
        downtimes.add(new Downtime(boot, report.countMillis(), counted + added, added));
        return new ClockHistory(report.originMillis(), counted + added, List.copyOf(downtimes));
    }

    /** The birth of an event, as a reading that holds in this boot. */
    public long birthOf(Births births, long position, EventBlock events, int offset) {
        long marked = births.of(position, births.stampOf(position, events, offset));
        // The first release flagged a stamp that fell far behind the one before it.
        return adjusted(
                births, position, marked, events.isOutOfOrder(offset) ? Long.MAX_VALUE : events.timeMillis(offset));
    }

    /** The same, where only the event's stamp is known, or one that is no earlier. */
    public long birthOf(Births births, long position, long stampMillis) {
        return adjusted(births, position, births.of(position, stampMillis), stampMillis);
    }

    /** The reading at the node's first boot under a later release, which may have come long after the registry's upgrade. */
    private long startedMillis() {
        return !downtimes.isEmpty() && downtimes.getFirst().reportedMillis() == originMillis
                ? downtimes.getFirst().resumedMillis()
                : originMillis;
    }

    /** The first release wrote no marks. Its events were born at their stamps, and before this clock started. */
    private long adjusted(Births births, long position, long markedMillis, long stampMillis) {
        if (markedMillis == Births.UNKNOWN) {
            return Math.min(stampMillis, startedMillis());
        }
        if (downtimes.isEmpty()) {
            return markedMillis;
        }
        Births.Mark mark = births.markAt(position);
        long birth = markedMillis;
        for (Downtime downtime : downtimes) {
            if (mark.boot() < downtime.boot()
                    && Math.max(birth, mark.copiedByMillis()) >= downtime.reportedMillis()
                    && birth < downtime.resumedMillis()) {
                birth = Math.min(birth + downtime.addedMillis(), downtime.resumedMillis());
            }
        }
        return birth;
    }
}
