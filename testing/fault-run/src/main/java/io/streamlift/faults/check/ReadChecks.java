package io.streamlift.faults.check;

import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Entry.Read;
import io.streamlift.faults.history.Entry.Seen;
import io.streamlift.faults.history.Outcome;
import io.streamlift.faults.history.Promise;
import java.util.List;
import java.util.stream.IntStream;

/** Holds each read's shape against what was asked, and the length that it implies against what was known. */
record ReadChecks(Sequence sequence, Findings findings) {
    void check(Read read) {
        // A read-back that comes up short has found a loss, where any other read may only be stale.
        Promise promise = read.via().equals(Entry.READ_BACK) ? Promise.P1 : Promise.P2;
        if (read.outcome() == Outcome.NO_SUCH_STREAM) {
            sequence.checkAtMost(0, read.start(), read, promise);
        } else if (read.outcome() != Outcome.OK) {
            return;
        } else if (read.seen().isEmpty()) {
            sequence.checkAtMost(read.backward() ? 0 : read.from(), read.start(), read, promise);
        } else if (!isTheRunAskedFor(read)) {
            findings.add(Promise.P2, "a read is not the gap-free run that was asked for", read);
        } else if (read.backward() && read.seen().getFirst().at() != read.from()) {
            sequence.checkLength(read.seen().getFirst().at() + 1, read.start(), read, promise);
        } else if (!read.backward() && read.seen().size() < read.limit()) {
            sequence.checkLength(read.seen().getLast().at() + 1, read.start(), read, promise);
        }
    }

    static boolean isDense(Read read) {
        List<Seen> seen = read.seen();
        int step = read.backward() ? -1 : 1;
        return IntStream.range(0, seen.size())
                .allMatch(i -> seen.get(i).at() == seen.getFirst().at() + (long) step * i);
    }

    private static boolean isTheRunAskedFor(Read read) {
        List<Seen> seen = read.seen();
        long first = seen.getFirst().at();
        boolean dense = isDense(read);
        if (!read.backward()) {
            return dense && first == read.from() && seen.size() <= read.limit();
        }
        return dense
                && (read.from() == Entry.NOWHERE || first <= read.from())
                && seen.size() == Math.min(read.limit(), first + 1);
    }
}
