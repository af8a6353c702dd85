package io.streamlift.faults.load;

import io.streamlift.faults.history.Entry;
import io.streamlift.faults.history.Entry.Claim;
import io.streamlift.faults.history.Entry.Read;
import io.streamlift.faults.history.Outcome;
import io.streamlift.faults.history.Promise;
import io.streamlift.faults.history.Recorder;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.StreamCondition;
import io.streamlift.protocol.registry.StreamEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Tests what a status claims about streams, by reading them while the fault is still in force. A stream that should
 * serve is tried for a minute, so a busy machine does not fail a survey, and a stream that needs the missing node does.
 * The reads are recorded like any others, so they also show events that have gone missing.
 */
public final class Survey implements AutoCloseable {
    private static final long PATIENCE_MICROS = 60_000_000;
    private static final int AT_ONCE = 256;
    private static final int SAMPLE = 1000;

    private final Recorder recorder;
    private final Operator operator;
    private final Clients clients;
    private final Population population;
    private final JavaApi api;
    private final SplittableRandom random;
    private final Map<Stream, Entry.Append> lastAppends = new ConcurrentHashMap<>();

    /** Gives the names that {@code stream list} prints. */
    public interface Listing {
        Set<String> names() throws InterruptedException, IOException;
    }

    public Survey(Recorder recorder, Operator operator, Clients clients, Population population, long seed) {
        this.recorder = recorder;
        this.operator = operator;
        this.clients = clients;
        this.population = population;
        this.api = clients.connect("java-survey");
        this.random = new SplittableRandom(Long.reverse(seed));
    }

    /** Appends to every steady stream, so that a node that is away falls behind on all that it holds. */
    public void appendToSteadyStreams() throws InterruptedException {
        appendToEach(streams(Survey::isSteady));
    }

    public void appendTo(Set<String> names) throws InterruptedException {
        appendToEach(streams(stream -> names.contains(stream.name())));
    }

    private void appendToEach(List<Stream> streams) throws InterruptedException {
        Tasks tasks = new Tasks(recorder, AT_ONCE);
        for (Stream stream : streams) {
            tasks.put(() -> lastAppends.put(stream, clients.append(api, stream, Entry.NOWHERE, 1)));
        }
        await(tasks);
    }

    /** Sends each of those appends again, as if its answer had gone missing. */
    public void retryThoseAppends() throws InterruptedException {
        Tasks tasks = new Tasks(recorder, AT_ONCE);
        for (var last : lastAppends.entrySet()) {
            tasks.put(() -> {
                if (recorder.now() - last.getValue().start() < Traffic.LAST_RETRY_MICROS) {
                    clients.retry(api, last.getKey(), last.getValue());
                }
            });
        }
        await(tasks);
    }

    /** The status has claimed that streams at factor 3 or more can do without this node, which is now out. */
    public void replicatedStreamsServeWithout(int node, Promise status) throws InterruptedException {
        List<Stream> streams = replicatedOn(node);
        // A wave may have begun to shrink a stream since, and the status made no claim about the smaller quorum.
        Check stillClaimed = stream -> isReplicated(operator.recordOf(stream.name()));
        record(status, read(streams, _ -> Claim.SERVES, stillClaimed), _ -> Claim.SERVES);
    }

    /** Chooses streams with three replicas or more on that node. */
    public List<Stream> replicatedOn(int node) throws InterruptedException {
        Set<String> held = namesOf(operator.streamsOn(node).stream()
                .filter(entry -> isReplicated(entry.record()))
                .toList());
        List<Stream> streams = streams(stream -> held.contains(stream.name()) && isSteady(stream));
        streams.addAll(sample(SAMPLE, stream -> held.contains(stream.name()) && !isSteady(stream)));
        return streams;
    }

    /** The status has claimed that these serve, whatever has become of their records. */
    public void serve(List<Stream> streams, Promise status) throws InterruptedException {
        record(status, read(streams, _ -> Claim.SERVES, _ -> true), _ -> Claim.SERVES);
    }

    /** The status has claimed that no stream needs the node that is now out. */
    public void allStreamsServe(Promise status) throws InterruptedException {
        Set<String> lost = lost();
        List<Stream> streams = sample(2 * SAMPLE, stream -> !lost.contains(stream.name()));
        record(status, read(streams, _ -> Claim.SERVES, _ -> true), _ -> Claim.SERVES);
    }

    /** With every node up, reads each stream that is listed as lost or has answered so, and a sample of the rest. */
    public void lostStreams() throws InterruptedException {
        Set<String> lost = lost();
        Predicate<Stream> suspect = stream -> lost.contains(stream.name()) || stream.isLost();
        List<Stream> streams = streams(suspect);
        streams.addAll(sample(SAMPLE / 4, suspect.negate()));
        Function<Stream, Claim> claim = stream -> lost.contains(stream.name()) ? Claim.LOST : Claim.SERVES;
        record(Promise.LOST, read(streams, claim, _ -> true), claim);
    }

    /** Lists the waiting streams before and after reading a sample. Only a stream on which the lists agree is judged. */
    public void waitingStreams(Listing listing) throws InterruptedException, IOException {
        Set<String> lost = lost();
        List<Stream> streams = sample(2 * AT_ONCE, stream -> !lost.contains(stream.name()));
        long counted = operator.status().waiting();
        Set<String> before = listing.names();
        Function<Stream, Claim> claim = stream -> before.contains(stream.name()) ? Claim.WAITS : Claim.SERVES;
        Map<Stream, Read> reads = read(streams, claim, _ -> true);
        Set<String> after = listing.names();
        reads.keySet().removeIf(stream -> before.contains(stream.name()) != after.contains(stream.name()));
        record(Promise.WAITING, reads, claim);

        Set<String> waited = new HashSet<>(before);
        waited.retainAll(after);
        reads.values().stream().filter(Survey::wasNotServed).forEach(read -> waited.add(read.stream()));
        counted = Math.min(counted, operator.status().waiting());
        recorder.add(new Entry.WaitingCount(recorder.now(), counted, waited.size()));
    }

    @Override
    public void close() {
        api.client().close();
    }

    private interface Check {
        boolean holds(Stream stream) throws InterruptedException;
    }

    /** Gives the last read of each stream. Once the patience has run out, the streams not yet tried are left out. */
    private Map<Stream, Read> read(List<Stream> streams, Function<Stream, Claim> claim, Check stillClaimed)
            throws InterruptedException {
        Map<Stream, Read> reads = new ConcurrentHashMap<>();
        Tasks tasks = new Tasks(recorder, AT_ONCE);
        long deadline = recorder.now() + PATIENCE_MICROS;
        for (Stream stream : streams) {
            tasks.put(() -> {
                while (recorder.now() < deadline) {
                    Read read = clients.read(api, stream, Entry.NOWHERE, 1, true);
                    reads.put(stream, read);
                    if (!wasNotServed(read) || claim.apply(stream) == Claim.WAITS) {
                        return;
                    }
                    if (!stillClaimed.holds(stream)) {
                        reads.remove(stream);
                        return;
                    }
                    Thread.sleep(200);
                }
            });
        }
        await(tasks);
        return reads;
    }

    private void record(Promise status, Map<Stream, Read> reads, Function<Stream, Claim> claim) {
        reads.forEach((stream, read) -> recorder.add(new Entry.Surveyed(
                stream.name(), read.end(), status, claim.apply(stream), read.outcome(), read.detail())));
    }

    private void await(Tasks tasks) throws InterruptedException {
        recorder.expect(Promise.RECOVERY, tasks.awaitIdle(Operator.PATIENCE), "every request is answered");
    }

    private Set<String> lost() throws InterruptedException {
        return namesOf(operator.streamsThatAre(StreamCondition.LOST));
    }

    /** Only streams that have events, since any other may not exist. */
    private List<Stream> streams(Predicate<Stream> test) {
        return population.all().stream()
                .filter(stream -> stream.length() > 0 && test.test(stream))
                .collect(Collectors.toCollection(ArrayList::new));
    }

    private List<Stream> sample(int size, Predicate<Stream> test) {
        List<Stream> streams = streams(test);
        Collections.shuffle(streams, random);
        return streams.subList(0, Math.min(size, streams.size()));
    }

    static Set<String> namesOf(List<StreamEntry> entries) {
        return entries.stream().map(entry -> entry.stream().toString()).collect(Collectors.toSet());
    }

    private static boolean isSteady(Stream stream) {
        return stream.name().contains(Entry.STEADY);
    }

    private static boolean isReplicated(StreamRecord record) {
        return record.factor() >= 3 && (!record.isMoving() || record.next().size() >= 3);
    }

    private static boolean wasNotServed(Read read) {
        return read.outcome() == Outcome.REFUSED || read.outcome() == Outcome.UNKNOWN;
    }
}
