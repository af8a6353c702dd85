package io.streamlift.protocol.registry;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.List;

/**
 * The state of a node's age clock, which the registry stores for the node's next boot. The clock counts elapsed
 * milliseconds, and its readings mean nothing on any other node.
 *
 * @param boot that of the process which reported it, or 0 if none has
 * @param originMillis the clock's first reading ever
 * @param countMillis a reading that another machine has confirmed
 * @param wallMillis the node's time of day when it reported
 * @param last whether that process stores no more events
 * @param downtimes oldest first
 */
public record ClockReport(
        int boot, long originMillis, long countMillis, long wallMillis, boolean last, List<Downtime> downtimes) {
    /**
     * Time that a boot added to the clock. It was measured from the report before, so events that were stored after that
     * report must not get it.
     *
     * @param boot the one that added it
     * @param reportedMillis the reading in that report
     * @param resumedMillis the reading with which the boot began
     */
    public record Downtime(int boot, long reportedMillis, long resumedMillis, long addedMillis) {}

    /** A report, and for how long the registry has been at work since it came. */
    public record Aged(ClockReport report, long ageMillis) {
        static Aged read(WireReader in) {
            return new Aged(ClockReport.read(in), in.varlong());
        }

        void write(WireWriter out) {
            report.write(out);
            out.varint(ageMillis);
        }
    }

    /** That of a clock which has yet to start, from a time of day that has passed. */
    public static ClockReport startingAt(long originMillis) {
        return new ClockReport(0, originMillis, originMillis, originMillis, false, List.of());
    }

    public static ClockReport read(WireReader in) {
        return new ClockReport(
                in.varint(),
                in.varlong(),
                in.varlong(),
                in.fixed64(),
                in.bool(),
                in.list(each -> new Downtime(each.varint(), each.varlong(), each.varlong(), each.varlong())));
    }

    public void write(WireWriter out) {
        out.varint(boot);
        out.varint(originMillis);
        out.varint(countMillis);
        out.fixed64(wallMillis);
        out.bool(last);
        out.list(downtimes, (downtime, each) -> {
            each.varint(downtime.boot);
            each.varint(downtime.reportedMillis);
            each.varint(downtime.resumedMillis);
            each.varint(downtime.addedMillis);
        });
    }
}
