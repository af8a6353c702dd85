package io.streamlift.faults.check;

import io.streamlift.faults.history.Entry.Append;
import io.streamlift.faults.history.Outcome;
import io.streamlift.faults.history.Promise;
import java.util.Optional;

/** Holds each append's answers against its place in the sequence. */
record AppendChecks(Sequence sequence, Findings findings) {
    void run() {
        for (Write write : sequence.writes()) {
            write.calls.forEach(call -> checkAnswer(write, call));
            if (write.isPlaced()) {
                checkPlace(write);
            }
        }
    }

    private void checkAnswer(Write write, Append call) {
        if (call.outcome() == Outcome.OK && call.next() != call.position() + call.count()) {
            findings.add(Promise.P1, "an append was not given one position for each event", call);
        }
        if (call.outcome() != Outcome.CONFLICT) {
            return;
        }
        if (!write.isConditional() || call.next() == call.expected()) {
            findings.add(Promise.P3, "a conflict was reported where there was none", call);
        }
        sequence.checkLength(call.next(), call.start(), call, Promise.P3);
        if (write.isPlaced()
                && call.next() > write.position()
                && write.storingCall().isPresent()) {
            findings.add(Promise.P6, "a retry was told of a conflict with itself", call, write.witness());
        }
    }

    private void checkPlace(Write write) {
        if (write.isConditional() && write.position() != write.first().expected()) {
            findings.add(Promise.P3, "an append is not at the position it expected", write.witness(), write.first());
        }
        Optional<Append> storing = write.storingCall();
        if (storing.isEmpty()) {
            findings.add(Promise.REFUSAL, "an append that was turned down is stored", write.first(), write.witness());
            return;
        }
        sequence.knownBefore(storing.get().start())
                .filter(known -> known.value() > write.position())
                .ifPresent(known -> findings.add(
                        Promise.P1,
                        "an append is ahead of events that were there before it was sent",
                        storing.get(),
                        write.witness(),
                        known.witness()));
    }
}
