package io.streamlift.node.row;

/** The ids of the recent events of a row that this node leads. */
public interface RowIds {
    long sizeBytes();

    void forgetExpired(long nowMillis);
}
