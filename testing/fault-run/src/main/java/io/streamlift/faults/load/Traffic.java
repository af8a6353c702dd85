package io.streamlift.faults.load;

import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Entry.Append;
import io.streamlift.faults.history.Outcome;
import io.streamlift.faults.history.Promise;
import io.streamlift.faults.history.Recorder;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;

/** Starts requests at a steady rate whether or not earlier ones have been answered, and keeps tails open. */
public final class Traffic {
    private static final int MAX_REQUESTS = 20_000;
    private static final int MAX_WAITING_RETRIES = 20_000;
    private static final int TAILS = 48;

    /** With the deadline, this keeps a retry inside P6's two minutes. */
    static final long LAST_RETRY_MICROS = 108_000_000;

    private final Recorder recorder;
    private final Clients clients;
    private final Population population;
    private final Tasks drivers;
    private final Tasks requests;
    private final Tasks retries;
    private final Set<Tail> tails = ConcurrentHashMap.newKeySet();

    public Traffic(Recorder recorder, Clients clients, Population population) {
        this.recorder = recorder;
        this.clients = clients;
        this.population = population;
        this.drivers = new Tasks(recorder, 1 + TAILS);
        this.requests = new Tasks(recorder, MAX_REQUESTS);
        this.retries = new Tasks(recorder, MAX_WAITING_RETRIES);
    }

    /** Gives each stream its first events. */
    public void createStreams(List<Stream> streams, SplittableRandom seeds) throws InterruptedException {
        Tasks creators = new Tasks(recorder, 200);
        for (Stream stream : streams) {
            SplittableRandom random = seeds.split();
            creators.put(() -> {
                Append call = clients.append(clients.any(random), stream, 0, 1 + random.nextInt(12));
                for (int tries = 0; isRetryable(call) && tries < 10; tries++) {
                    call = clients.retry(clients.any(random), stream, call);
                }
            });
        }
        recorder.expect(Promise.RECOVERY, creators.awaitIdle(Operator.PATIENCE), "the streams are created");
    }

    public void start(int perSecond, SplittableRandom seeds) {
        for (int index = 0; index < TAILS; index++) {
            SplittableRandom random = seeds.split();
            drivers.offer(() -> follow(random));
        }
        drivers.offer(() -> drivers.pace(perSecond, seeds, requests, this::request));
    }

    /** Returns once every request has its answer. The tails stay open, for {@link ReadBack} to close. */
    public void stop() throws InterruptedException {
        List<Tasks> all = List.of(drivers, requests, retries);
        all.forEach(Tasks::windDown);
        for (Tasks tasks : all) {
            recorder.expect(Promise.RECOVERY, tasks.awaitIdle(Operator.PATIENCE), "every request is answered");
        }
    }

    List<Tail> openTails() {
        return List.copyOf(tails);
    }

    static boolean isRetryable(Append call) {
        return call.outcome() == Outcome.REFUSED || call.outcome() == Outcome.UNKNOWN;
    }

    private void request(SplittableRandom random) {
        int dice = random.nextInt(1000);
        Stream stream = dice < 3 ? population.fresh(random) : population.pick(random);
        long length = stream.length();
        if (dice < 60) {
            race(stream, length, random);
        } else if (dice < 70) {
            append(stream, Math.max(0, length + random.nextInt(-3, 4)), random);
        } else if (dice < 720) {
            append(stream, Entry.NOWHERE, random);
        } else if (dice < 840) {
            clients.read(clients.any(random), stream, Entry.NOWHERE, 1 + random.nextInt(8), true);
        } else if (dice < 940) {
            clients.read(clients.any(random), stream, Math.max(0, length + random.nextInt(-6, 2)), 20, false);
        } else {
            int limit = 1 + random.nextInt(random.nextInt(50) == 0 ? 600 : 30);
            clients.read(clients.any(random), stream, random.nextLong(length + 2), limit, random.nextBoolean());
        }
    }

    private void race(Stream stream, long expected, SplittableRandom random) {
        for (int rivals = 1 + random.nextInt(2); rivals > 0; rivals--) {
            SplittableRandom own = random.split();
            requests.offer(() -> append(stream, expected, own));
        }
        append(stream, expected, random);
    }

    /** Most appends that fail are tried again. So are some that did not, as if their answers had gone missing. */
    private void append(Stream stream, long expected, SplittableRandom random) {
        int count = random.nextInt(5) > 0 ? 1 : 2 + random.nextInt(random.nextInt(20) == 0 ? 60 : 5);
        Append call = clients.append(clients.any(random), stream, expected, count);
        if (random.nextInt(100) < (isRetryable(call) ? 60 : 3)) {
            retries.offer(() -> retry(stream, call, random));
        }
    }

    private void retry(Stream stream, Append first, SplittableRandom random) throws InterruptedException {
        boolean conditional = first.expected() != Entry.NOWHERE;
        int[] longestDelaysMillis = {20, 2_000, 20_000, conditional ? 240_000 : 105_000};
        boolean again = true;
        while (again) {
            boolean running = retries.rest(random.nextInt(longestDelaysMillis[random.nextInt(4)]));
            if (!conditional && recorder.now() - first.start() > LAST_RETRY_MICROS) {
                return;
            }
            again = isRetryable(clients.retry(clients.any(random), stream, first)) && running;
        }
    }

    /** A tail is closed only once it has caught up, so one that goes silent stays open to the end and is found out. */
    private void follow(SplittableRandom random) throws InterruptedException {
        while (true) {
            Stream stream = random.nextInt(20) == 0 ? population.fresh(random) : population.pick(random);
            long from = random.nextInt(3) == 0 ? Entry.NOWHERE : Math.max(0, stream.length() - random.nextInt(300));
            Api api = random.nextInt(4) == 0 ? clients.anyHttp(random) : clients.any(random);
            Tail tail = Tail.open(recorder, api, stream, from);
            tails.add(tail);
            long due = recorder.now() + random.nextLong(stream.length() > 5_000 ? 15_000_000 : 60_000_000);
            long target = Long.MAX_VALUE;
            do {
                if (!drivers.rest(250)) {
                    return;
                }
                if (recorder.now() > due) {
                    target = Math.min(target, stream.length());
                }
            } while (!tail.owesNothingBelow(target));
            tail.close(target);
            tails.remove(tail);
        }
    }
}
