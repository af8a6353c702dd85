package io.streamlift.node.log;

import io.streamlift.protocol.stream.EventBlock;
import java.util.List;

/**
 * All that has happened to a replica while it was a row: its log has grown under one ballot.
 *
 * @param committed how far the log is committed under that ballot, or {@link #NOT_COMMITTED}
 * @param version the replica's, once each of the marks and each write of some of the events has been counted
 * @param announced the position of its {@link Announced}, or {@link #NOT_ANNOUNCED} if the row does not keep that
 */
public record Growth(
        List<Births.Mark> marks, EventBlock events, long committed, boolean inSync, long version, long announced) {
    public static final long NOT_ANNOUNCED = -1;

    /** As a commit point: the ballot's mark is not known to be committed. */
    public static final long NOT_COMMITTED = -1;
}
