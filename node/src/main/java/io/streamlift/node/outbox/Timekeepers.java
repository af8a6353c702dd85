package io.streamlift.node.outbox;

import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The peers whose timers one shard reads, by pings that carry the number of a question. */
public final class Timekeepers {
    /** In a larger cluster, so many evenly spread nodes stand for the rest when the time is asked. */
    private static final int MAX_TIMEKEEPERS = 64;

    private final PeerTable table;
    private final FailureDetector detector;

    Timekeepers(PeerTable table, FailureDetector detector) {
        this.table = table;
        this.detector = detector;
    }

    /** Every ping from now on carries this number, or a higher one. */
    public long nextTimeQuestion() {
        return detector.nextTimeQuestion();
    }

    /** Whether the peers that have answered the question are, with this node, a majority of those that may be running. */
    public boolean haveMostToldTheTime(long question) {
        long answered = timekeepers()
                .filter(peer -> peer.answeredTimeQuestion >= question)
                .count();
        return answered == 0
                ? table.others().findAny().isEmpty()
                : 2 * (answered + 1) > timekeepers().count() + 1;
    }

    public boolean hasAnyToldTheTime(long question) {
        return !table.select(peer -> peer.answeredTimeQuestion >= question).isEmpty();
    }

    public boolean mayAnyRun() {
        return table.others().anyMatch(this::mayRun);
    }

    /** Pings at once all of whom {@link #haveMostToldTheTime} needs a majority. Those that are down are being pinged anyway. */
    public void putTimeQuestion() {
        timekeepers().filter(peer -> !peer.down).forEach(detector::pingNow);
    }

    /** The same for only so many peers. */
    public void putTimeQuestion(int count) {
        table.others().filter(peer -> !peer.down && mayRun(peer)).limit(count).forEach(detector::pingNow);
    }

    private Stream<Peer> timekeepers() {
        int[] ids = table.otherIds().toArray();
        int count = Math.min(ids.length, MAX_TIMEKEEPERS);
        return IntStream.range(0, count)
                .mapToObj(i -> table.get(ids[i * ids.length / count]))
                .filter(this::mayRun);
    }

    private boolean mayRun(Peer peer) {
        return (peer.everAnswered && !peer.down) || table.isListedUp(peer);
    }
}
