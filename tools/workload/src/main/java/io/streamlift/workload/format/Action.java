package io.streamlift.workload.format;

/** Something the operator does, {@code at} seconds after the first phase began. */
public sealed interface Action {
    double at();

    record AddNodes(double at, int count) implements Action {}

    /** Brings the streams between two places to a factor, the first {@code newNodeShare} of them on added nodes. */
    record Wave(double at, double low, double high, int factor, double newNodeShare) implements Action {}

    record Drain(double at, Target target) implements Action {}
}
