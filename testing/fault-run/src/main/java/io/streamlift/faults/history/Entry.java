package io.streamlift.faults.history;

import java.util.List;

/**
 * One line of the record. Times are microseconds since the run began, on one clock. A start is read before the request
 * is made and an end after its answer, so a slow client can blur the order of two requests but never reverse it.
 *
 * <p>Events are known by number. The events of an append have consecutive numbers, which only its retries share.
 */
public sealed interface Entry {
    /** As an expected position, none; as the start of a read or a tail, the stream's end. */
    long NOWHERE = -1;

    /** In place of the number of an event that is not, byte for byte, one that the run wrote. */
    long GARBLED = -1;

    /** In place of the number of an event that has been erased, and of an erasure. */
    long ERASED = -2;

    long ERASURE = -3;

    /** The {@code via} of the reads that fetch each whole stream at the end. */
    String READ_BACK = "read-back";

    /** Streams with this in their names are at factor 3, and no wave moves them, whenever requests are timed. */
    String STEADY = "/steady/";

    /** Streams with this in their names are truncated, limited and deleted. No other is. */
    String TRIMMED = "trimmed-";

    /** Streams with this in their names have events erased. No other has. */
    String ERASING = "erasing-";

    /** How the {@code via} of a gRPC request begins. */
    String GRPC = "grpc://";

    /** How long the run's clients try a request, or a tail that is not being served. */
    long DEADLINE_MICROS = 10_000_000;

    long end();

    /** An entry that is checked with the others of its stream. */
    sealed interface OfStream extends Entry {
        String stream();
    }

    /** A request and its answer. */
    sealed interface Call extends OfStream {
        String via();

        long start();

        Outcome outcome();

        String detail();
    }

    /** One call. If it is OK, it was given {@code position} up to {@code next}; a conflict gives only {@code next}. */
    record Append(
            String stream,
            String via,
            long start,
            long end,
            long event,
            int count,
            long expected,
            Outcome outcome,
            long position,
            long next,
            String detail)
            implements Call {
        public Append inDoubt() {
            return withOutcome(Outcome.UNKNOWN);
        }

        public Append withOutcome(Outcome other) {
            return new Append(stream, via, start, end, event, count, expected, other, NOWHERE, NOWHERE, detail);
        }
    }

    /** A request about retention. The answer may say that the stream keeps {@code first} up to {@code next}. */
    record Trim(
            String stream,
            String via,
            long start,
            long end,
            Change change,
            Outcome outcome,
            long first,
            long next,
            String detail)
            implements Call {
        public Change.Kind kind() {
            return change.kind();
        }

        public boolean mayHaveActed() {
            return kind() != Change.Kind.LOOK && (outcome == Outcome.OK || outcome == Outcome.UNKNOWN);
        }

        public Trim inDoubt() {
            return new Trim(stream, via, start, end, change, Outcome.UNKNOWN, NOWHERE, NOWHERE, detail);
        }
    }

    /** The erasure of the event at {@code target}. If it is OK, it is itself stored at {@code position}. */
    record Erase(
            String stream, String via, long start, long end, long target, Outcome outcome, long position, String detail)
            implements Call {
        public Erase inDoubt() {
            return new Erase(stream, via, start, end, target, Outcome.UNKNOWN, NOWHERE, detail);
        }

        public Append asAppendOf(long event) {
            long next = position == NOWHERE ? NOWHERE : position + 1;
            return new Append(stream, via, start, end, event, 1, NOWHERE, outcome, position, next, detail);
        }
    }

    /** The kinds of the feed's items about a stream. */
    enum News {
        EVENTS,
        SKIPPED,
        TRUNCATED,
        DELETED,
        RECOVERED
    }

    /**
     * A worker was given an item about the positions from {@code from} up to {@code next}. For a recovery both are its cut,
     * and only the first item about it is recorded.
     *
     * @param group the run's number for the group, which is another after each reset
     */
    record Fed(String stream, int group, long end, News news, long from, long next, List<Seen> seen)
            implements OfStream {
        public boolean tellsOfDeletion() {
            return news == News.TRUNCATED || news == News.DELETED;
        }
    }

    /** The group exists, and is owed all that begins from now on in the streams with that prefix. */
    record GroupBegan(long end, int group, String prefix) implements Entry {}

    /** The load had ended, and the run has waited for the group to be told everything. */
    record GroupEnded(long end, int group) implements Entry {}

    /** An event, and where it was said to be. */
    record Seen(long at, long event) {}

    record Read(
            String stream,
            String via,
            long start,
            long end,
            long from,
            int limit,
            boolean backward,
            Outcome outcome,
            List<Seen> seen,
            String detail)
            implements Call {
        public Read withOrdinaryEventsOnly() {
            List<Seen> ordinary = seen.stream()
                    .filter(each -> each.event() != ERASED && each.event() != ERASURE)
                    .toList();
            return new Read(stream, via, start, end, from, limit, backward, outcome, ordinary, detail);
        }
    }

    /** A subscription that asked for one position was told that it starts at {@code from}. */
    record TailOpened(String stream, long tail, String via, long start, long end, long asked, long from)
            implements OfStream {}

    record Delivery(String stream, long tail, long end, List<Seen> seen) implements OfStream {}

    /** With no error, the run closed it, after waiting for it to deliver everything below {@code target}. */
    record TailEnded(String stream, long tail, long end, long target, String error) implements OfStream {}

    /** Where a stream was left: the ids of its quorum, and the members whose copies never caught up. */
    record Ending(String stream, long end, List<Integer> quorum, boolean moving, List<String> behind)
            implements OfStream {}

    /**
     * {@code stream recover} was run on a lost stream.
     *
     * @param quorum the ids of its quorum while it was lost
     * @param whole whether the copies on offer were sure to include one with every acknowledged event
     * @param length how many events the stream came back with, or {@link #NOWHERE} if it stayed lost
     */
    record Recovery(
            String stream, long start, long end, List<Integer> quorum, boolean whole, long length, String detail)
            implements OfStream {
        public boolean succeeded() {
            return length != NOWHERE;
        }
    }

    /** At some moment in this time the stream was in this epoch, and on these nodes or on its way to them. */
    record Placed(String stream, long start, long end, int epoch, List<String> nodes) implements OfStream {}

    /** What a status says of a stream. */
    enum Claim {
        SERVES,
        WAITS,
        LOST
    }

    /** A status made a claim about the stream, and a read that was made to test the claim ended with this outcome. */
    record Surveyed(String stream, long end, Promise status, Claim claim, Outcome outcome, String detail)
            implements OfStream {}

    /** The cluster's status counted so many streams as waiting, while so many others were listed or seen to wait. */
    record WaitingCount(long end, long counted, long found) implements Entry {}

    /** The first entry. Limits on time are checked only if the run is {@code timed}. */
    record Began(long end, String clock, String description, boolean timed) implements Entry {}

    /** The run has the load of an extended one, and is held to its limits too. */
    record Extended(long end) implements Entry {}

    /** The record is that of one part of a run, whose other parts have clusters of their own. */
    record PartOfRun(long end, int number, int parts) implements Entry {}

    /** For people: a fault, a wave, or the state of the cluster. */
    record Note(long end, String topic, String text) implements Entry {}

    /** From now on, the disk of the node with this id is lost, old or damaged. */
    record Harm(long end, int node) implements Entry {}

    /** From now on some node is down, or else every node serves again and every lost stream has been seen to. */
    record Downtime(long end, boolean begins) implements Entry {}

    /** From now on and until the next {@link Downtime} ends, these processes may be down, paused, slow or cut off. */
    record Hindered(long end, List<String> nodes) implements Entry {}

    /** A time with no fault, if it is calm, or else with a single one that steady streams must ride out. */
    record Span(long start, long end, boolean calm) implements Entry {}

    /** During this time a node's clock was wrong. No two of its readings and the true time were further apart than this. */
    record WrongClock(long start, long end, long spreadMicros) implements Entry {}

    /** Something that only the run itself could see, such as a process that exited, or a wait that ran out. */
    record Expectation(long end, Promise promise, boolean met, String text) implements Entry {}

    /** A request to a secured cluster, which the caller's token allows only if it is {@code rightful}. */
    record Probe(long end, String who, String via, String request, boolean rightful, Outcome outcome)
            implements Entry {}

    /** The last entry. */
    record Finished(long end) implements Entry {}
}
