package io.streamlift.faults.check;

import io.streamlift.faults.history.Entry.WrongClock;
import java.util.List;

/**
 * The times at which a running node's clock was stepped, in order. They excuse one thing: a node stamps by a step forward
 * until the other clocks have overruled it, so those events may expire late.
 */
record WrongClocks(List<WrongClock> all) {
    static final long TOLERATED_MICROS = 30_000_000;
}
