package io.streamlift.faults.load;

import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Entry.Append;
import io.streamlift.faults.history.Entry.Read;
import io.streamlift.faults.history.Outcome;
import io.streamlift.faults.history.Promise;
import io.streamlift.faults.history.Recorder;
import io.streamlift.protocol.cluster.StreamRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The end of a run, on a healed and idle cluster. Copies and tails must catch up with no append to wake them; then
 * every stream must accept one more, and give its whole history.
 */
public final class ReadBack {
    private static final int AT_ONCE = 256;
    private static final int PAGE = 500;

    private final Recorder recorder;
    private final Operator operator;
    private final Clients clients;
    private final Map<Stream, Long> lengths = new ConcurrentHashMap<>();
    private final Map<Stream, List<String>> behind = new ConcurrentHashMap<>();
    private volatile long stepBegan;

    private interface Step {
        void take(Stream stream) throws InterruptedException;
    }

    public ReadBack(Recorder recorder, Operator operator, Clients clients) {
        this.recorder = recorder;
        this.operator = operator;
        this.clients = clients;
    }

    public void run(List<Stream> streams, Traffic traffic, Gateway gateway) throws InterruptedException {
        boolean still = Operator.eventually(operator::noStreamIsMoving);
        recorder.expect(Promise.RECOVERY, still, "every move ends; the cluster shows " + operator.summary());
        List<Tail> tails = new ArrayList<>(traffic.openTails());
        tails.addAll(gateway.tails());
        forEach(streams, this::measure);
        awaitTails(tails);
        tails.stream().filter(tail -> !hasCaughtUp(tail)).forEach(tail -> tail.close(target(tail)));
        forEach(streams, this::finish);
        awaitTails(tails);
        tails.forEach(tail -> tail.close(target(tail)));
    }

    private void forEach(List<Stream> streams, Step step) throws InterruptedException {
        Tasks tasks = new Tasks(recorder, AT_ONCE);
        stepBegan = recorder.now();
        for (Stream stream : streams) {
            tasks.put(() -> step.take(stream));
        }
        recorder.expect(Promise.RECOVERY, tasks.awaitIdle(Operator.PATIENCE.multipliedBy(3)), "the read-back ends");
    }

    private void measure(Stream stream) throws InterruptedException {
        Read last = read(stream, Entry.NOWHERE, 1, true);
        if (last.outcome() == Outcome.NO_SUCH_STREAM) {
            lengths.put(stream, 0L);
        } else if (last.outcome() == Outcome.OK && !last.seen().isEmpty()) {
            long length = last.seen().getFirst().at() + 1;
            lengths.put(stream, length);
            List<String> members = new ArrayList<>(operator.quorumOf(stream.name()));
            Operator.within(patienceLeft(), () -> {
                members.removeIf(member -> Operator.once(operator.client().inspect(member, stream.name()))
                        .filter(copy -> copy.end() >= length)
                        .isPresent());
                return members.isEmpty();
            });
            behind.put(stream, members);
        }
    }

    private void finish(Stream stream) throws InterruptedException {
        Append call = clients.append(clients.reader(), stream, Entry.NOWHERE, 1);
        for (int tries = 0;
                Traffic.isRetryable(call) && tries < 8 && patienceLeft().isPositive();
                tries++) {
            call = clients.retry(clients.reader(), stream, call);
        }
        long next = 0;
        Read page;
        do {
            page = read(stream, next, PAGE, false);
            next = page.seen().isEmpty() ? next : page.seen().getLast().at() + 1;
        } while (page.seen().size() == PAGE);
        if (page.outcome() == Outcome.OK) {
            lengths.put(stream, next);
        }
        StreamRecord record =
                operator.insist(() -> operator.client().describe(stream.name())).record();
        recorder.add(new Entry.Ending(
                stream.name(),
                recorder.now(),
                record.quorum().stream().boxed().toList(),
                record.isMoving(),
                behind.getOrDefault(stream, List.of())));
    }

    private Read read(Stream stream, long from, int limit, boolean backward) throws InterruptedException {
        while (true) {
            Read read = clients.read(clients.reader(), stream, from, limit, backward);
            boolean retryable = read.outcome() == Outcome.REFUSED || read.outcome() == Outcome.UNKNOWN;
            if (!retryable || !patienceLeft().isPositive()) {
                return read;
            }
            Thread.sleep(200);
        }
    }

    /** Shared by all streams, so that a thousand that are stuck do not each wait their turn. */
    private Duration patienceLeft() {
        return Operator.PATIENCE.minusMillis((recorder.now() - stepBegan) / 1000);
    }

    private void awaitTails(List<Tail> tails) throws InterruptedException {
        Operator.eventually(() -> tails.stream().allMatch(this::hasCaughtUp));
    }

    private boolean hasCaughtUp(Tail tail) {
        return tail.owesNothingBelow(target(tail));
    }

    /** The tail of a stream that cannot be read has nothing to reach, and must end with an error. */
    private long target(Tail tail) {
        return lengths.getOrDefault(tail.stream(), Long.MAX_VALUE);
    }
}
