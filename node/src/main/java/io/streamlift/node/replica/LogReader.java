package io.streamlift.node.replica;

import static java.util.Objects.requireNonNull;

import io.streamlift.node.log.Ballot;
import io.streamlift.node.log.LogSlice;
import io.streamlift.node.log.LoggedErasures;
import io.streamlift.node.log.Point;
import io.streamlift.node.log.Run;
import io.streamlift.node.log.StreamLog;
import io.streamlift.node.outbox.Membership;
import io.streamlift.node.outbox.Peers;
import io.streamlift.node.peer.StreamMessage;
import io.streamlift.node.stats.Stat;
import io.streamlift.node.stats.Stats;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.Chunk;
import io.streamlift.storage.SealedIds;
import io.streamlift.storage.ShardStorage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads a replica's log wherever it lies, in memory or sealed, and has damaged history fetched again from a peer. */
public final class LogReader {
    /** Small enough that a piece never holds up the appends that share its connection and its flush. */
    public static final int PIECE_BYTES = 128 << 10;

    /** Few enough that entering them in a table does not hold up the loop. */
    public static final int IDS_PER_PAGE = 16 << 10;

    /** Twice what those take, since a page ends only with a chunk. */
    private static final int ID_PAGE_BYTES = 512 << 10;

    /** What an id takes that has a chunk to itself. */
    private static final int LONE_ID_BYTES = 128;

    /** So many readings begin at known damage before one begins at the start, and more for a long history. */
    private static final int MIN_SHORTCUTS = 16;

    private static final long BYTES_PER_SHORTCUT = 16 << 20;

    private record Copied(StreamLog log, long committed, long from, long toExclusive, EventBlock events) {}

    private record Fetcher(StreamName stream, int peer) {}

    /** Leaves out reads in the background, which the disk may put off. */
    public final OpenReads openReads = new OpenReads();

    private final ShardStorage storage;
    private final Membership membership;
    private final Peers peers;
    private final Sealer sealer;
    private final HistoryVerifier verifier;
    private final Stats stats;

    // Two, so that a live tail never waits behind the disk.
    private final ReadBudget fromMemory;
    private final ReadBudget fromDisk;

    /** A third, so that an append never waits behind readers. */
    private final ReadBudget forIds;

    private final PeerReads forPeers;
    private final MendRequests mendRequests;

    /** Those whose fetch is being read. They repeat it while they wait. */
    private final Set<Fetcher> fetchers = new HashSet<>();

    /** A stream's tails all ask for the same events, one after another. A commit in between may have erased some. */
    private @Nullable Copied lastCopied;

    private long mends;
    private long durableMends;

    LogReader(
            ShardStorage storage,
            Membership membership,
            Peers peers,
            Sealer sealer,
            HistoryVerifier verifier,
            Stats stats,
            ReadBudget fromMemory,
            ReadBudget fromDisk,
            ReadBudget forIds,
            PeerReads forPeers,
            MendRequests mendRequests) {
        this.forPeers = forPeers;
        this.mendRequests = mendRequests;
        this.forIds = forIds;
        this.fromMemory = fromMemory;
        this.fromDisk = fromDisk;
        this.storage = storage;
        this.membership = membership;
        this.peers = peers;
        this.sealer = sealer;
        this.verifier = verifier;
        this.stats = stats;
    }

    /**
     * Reads events of a committed range that is not empty. Size may cut the result short, at the high end or, if
     * {@code backward}, at the low. It is empty only if the history is damaged or the copy has been dropped.
     *
     * @param stillWanted asked only if the read had to wait for room; if it says no, {@code done} is never called
     */
    public void events(
            Replica replica,
            long from,
            long toExclusive,
            boolean backward,
            int maxBytes,
            BooleanSupplier stillWanted,
            Consumer<EventBlock> done) {
        StreamLog log = replica.log();
        ReadBudget budget = from < log.memoryStart() ? fromDisk : fromMemory;
        // However little is asked for, one whole event is read.
        int mostBytes = Math.max(maxBytes, Limits.MAX_EVENT_BYTES);
        Runnable read = () -> {
            budget.reserve(mostBytes);
            readEvents(replica, from, toExclusive, backward, maxBytes, events -> {
                budget.settle(mostBytes, events.sizeBytes());
                done.accept(events);
            });
        };
        if (budget.hasRoom()) {
            read.run();
            return;
        }
        replica.pins++;
        budget.await(() -> {
            replica.pins--;
            if (log != replica.log()) {
                done.accept(EventBlock.EMPTY);
            } else if (stillWanted.getAsBoolean()) {
                read.run();
            }
        });
    }

    /**
     * Reads a page of the sealed ids between two positions, as {@link ShardStorage#readIds} does.
     *
     * @param maxIds at most {@link #IDS_PER_PAGE}
     * @param stillWanted as for {@link #events}
     */
    public void ids(
            Replica replica,
            long from,
            long end,
            long sinceMillis,
            int maxIds,
            BooleanSupplier stillWanted,
            Consumer<List<SealedIds>> done) {
        // One position takes one chunk, which is about a piece at most. A failover reads thousands of short logs.
        int bytes = (int) Math.min(
                end - from == 1 ? PIECE_BYTES : ID_PAGE_BYTES,
                LONE_ID_BYTES * replica.log().last().position());
        Runnable read = () -> {
            forIds.reserve(bytes);
            storage.readIds(replica.stream(), Math.max(from, replica.log().floor()), end, sinceMillis, maxIds, page -> {
                forIds.settle(bytes, 0);
                done.accept(page);
            });
        };
        if (forIds.hasRoom()) {
            read.run();
        } else {
            forIds.await(() -> {
                if (stillWanted.getAsBoolean()) {
                    read.run();
                }
            });
        }
    }

    /** Whether so many reads wait for the disk that one from this position should be refused. */
    public boolean isSwamped(Replica replica, long from) {
        return from < replica.log().memoryStart() && fromDisk.isSwamped();
    }

    /** Follows the sending of a turn's answers. */
    void flush() {
        lastCopied = null;
        fromMemory.flush();
        fromDisk.flush();
        forIds.flush();
        forPeers.flush();
    }

    private void readEvents(
            Replica replica, long from, long toExclusive, boolean backward, int maxBytes, Consumer<EventBlock> done) {
        StreamLog log = replica.log();
        long split = Math.clamp(log.memoryStart(), from, toExclusive);
        EventBlock recent = split == toExclusive ? EventBlock.EMPTY : copy(log, split, toExclusive, backward, maxBytes);
        if (split == from || (backward && recent.count() < toExclusive - split)) {
            done.accept(recent);
            return;
        }
        sealedRuns(replica, from, split, backward, maxBytes, false, runs -> {
            List<EventBlock> blocks = new ArrayList<>(runs.size() + 1);
            long end = from;
            for (Run run : runs) {
                blocks.add(run.between(from, split));
                end += blocks.getLast().count();
            }
            if ((backward || end == split) && recent.count() > 0) {
                blocks.add(recent);
            }
            done.accept(EventBlock.concat(blocks));
        });
    }

    private EventBlock copy(StreamLog log, long from, long toExclusive, boolean backward, int maxBytes) {
        Copied last = lastCopied;
        if (last != null
                && last.log() == log
                && last.committed() == log.committed().position()
                && last.from() == from
                && last.toExclusive() == toExclusive
                && last.events().sizeBytes() <= maxBytes) {
            return last.events();
        }
        EventBlock events = log.events(from, toExclusive, backward, maxBytes);
        lastCopied = events.count() == toExclusive - from
                ? new Copied(log, log.committed().position(), from, toExclusive, events)
                : null;
        return events;
    }

    /**
     * Reads the next piece of the log after one of its points, for a peer. Gives null if that failed as for {@link #events}.
     *
     * @param stillWanted asked once there is room for the piece; if it says no, {@code done} is never called
     */
    public void slice(
            Replica replica,
            Point after,
            boolean background,
            BooleanSupplier stillWanted,
            Consumer<@Nullable LogSlice> done) {
        StreamLog log = replica.log();
        if (!needsDisk(log, after)) {
            if (stillWanted.getAsBoolean()) {
                readSlice(replica, after, background, done);
            }
            return;
        }
        forPeers.admit(replica, background, settle -> {
            if (!stillWanted.getAsBoolean()) {
                settle.accept(0);
            } else if (log != replica.log()) {
                settle.accept(0);
                done.accept(null);
            } else {
                readSlice(replica, after, background, slice -> {
                    settle.accept(slice == null ? 0 : slice.sizeBytes());
                    done.accept(slice);
                });
            }
        });
    }

    /** Reads a piece that a peer has asked for. If it cannot be read or sent now, {@code done} is never called, and the peer asks again. */
    public void fetch(Replica replica, int peer, Point after, Consumer<LogSlice> done) {
        var fetcher = new Fetcher(replica.stream(), peer);
        if ((needsDisk(replica.log(), after) && forPeers.isSwamped(false)) || !fetchers.add(fetcher)) {
            return;
        }
        BooleanSupplier stillWanted = () -> {
            boolean wanted = !peers.isCongested(peer) && replica.log().holds(after);
            if (!wanted) {
                fetchers.remove(fetcher);
            }
            return wanted;
        };
        slice(replica, after, false, stillWanted, slice -> {
            fetchers.remove(fetcher);
            if (slice != null) {
                done.accept(slice);
            }
        });
    }

    private static boolean needsDisk(StreamLog log, Point after) {
        return Math.max(after.position(), log.floor()) < log.memoryStart();
    }

    private void readSlice(Replica replica, Point after, boolean background, Consumer<@Nullable LogSlice> done) {
        StreamLog log = replica.log();
        if (after.position() >= log.memoryStart()) {
            done.accept(log.pieceAfter(after, PIECE_BYTES));
            return;
        }
        if (log.floor() >= log.memoryStart()) {
            done.accept(log.pieceOverGap(after, PIECE_BYTES));
            return;
        }
        stats.count(Stat.PIECES_FROM_HISTORY);
        sealedRuns(
                replica,
                Math.max(after.position(), log.floor()),
                log.memoryStart(),
                false,
                PIECE_BYTES,
                background,
                runs -> done.accept(runs.isEmpty() ? null : new LogSlice(after, runs, log.committed())));
    }

    /**
     * Reads all the sealed history, asks for what is damaged, and says whether all of it is intact on the disk. If the
     * same node asks again first, or the copy is dropped meanwhile, {@code done} is never called.
     *
     * @param asker is asked for damaged parts too, since a copy that has left may be the only sound one
     */
    public void verify(Replica replica, int asker, Consumer<Boolean> done) {
        Map<Integer, Consumer<Boolean>> verifiers = replica.verifiers;
        if (verifiers != null) {
            verifiers.put(asker, done);
            return;
        }
        replica.verifiers = new LinkedHashMap<>(Map.of(asker, done));
        replica.pins++;
        // What is known to be damaged comes first, so that asking again and again does not read a long history each
        // time. It may never be mended, so now and then what lies before it has its turn.
        boolean fromStart = replica.shortcuts >= MIN_SHORTCUTS + replica.state().copyBytes() / BYTES_PER_SHORTCUT;
        long from = fromStart ? 0 : Math.max(0, replica.damagedAt);
        replica.shortcuts = from == 0 ? 0 : replica.shortcuts + 1;
        verifyFrom(replica, replica.log(), from);
    }

    private void verifyFrom(Replica replica, StreamLog log, long from) {
        long end = log.memoryStart();
        verifier.verify(replica, log, from, end, intactEnd -> {
            replica.damagedAt = intactEnd < end ? intactEnd : -1;
            if (intactEnd < end || log != replica.log()) {
                // Some of it may never be mended, and what has been must not wait for that.
                afterMendsDurable(() -> {});
                verified(replica, log);
            } else if (from > 0) {
                verifyFrom(replica, log, 0);
            } else {
                afterMendsDurable(() -> verified(replica, log));
            }
        });
    }

    /** Mended chunks bypass the journal. They can be read at once, but a crash would bring the damage back. */
    private void afterMendsDurable(Runnable task) {
        long soFar = mends;
        if (durableMends == soFar) {
            task.run();
        } else {
            storage.afterSealsDurable(() -> {
                durableMends = Math.max(durableMends, soFar);
                task.run();
            });
        }
    }

    private void verified(Replica replica, StreamLog log) {
        Map<Integer, Consumer<Boolean>> verifiers = requireNonNull(replica.verifiers);
        replica.verifiers = null;
        replica.pins--;
        if (log == replica.log()) {
            boolean intact = replica.damagedAt < 0;
            if (!intact) {
                askToMend(replica, replica.damagedAt, verifiers.keySet());
            }
            verifiers.values().forEach(done -> done.accept(intact));
        }
    }

    /** Answers a peer whose history is damaged at a position, unless too much waits to be read or sent. The peer asks again. */
    public void offerMend(Replica replica, int peer, long position) {
        if (peers.isCongested(peer)) {
            return;
        }
        StreamLog log = replica.log();
        Consumer<List<Run>> send = runs -> {
            if (!mayMendOthers(replica)) {
                return;
            }
            if (position < replica.log().floor()
                    && (runs.isEmpty() || runs.get(0).firstPosition() > position)) {
                StreamMessage.Freed freed =
                        new StreamMessage.Freed(replica.log().floor());
                peers.send(peer, new StreamMessage(replica.stream(), replica.record(), freed));
            } else if (!runs.isEmpty()) {
                LogSlice slice =
                        new LogSlice(new Point(Ballot.NONE, runs.get(0).firstPosition()), runs, log.committed());
                peers.send(
                        peer, new StreamMessage(replica.stream(), replica.record(), new StreamMessage.Mended(slice)));
            }
        };
        if (position >= log.memoryStart()) {
            send.accept(log.committedRuns().stream()
                    .filter(run -> run.endPosition() > position)
                    .limit(1)
                    .toList());
        } else if (!forPeers.isSwamped(true)) {
            forPeers.admit(replica, true, settle -> {
                if (peers.isCongested(peer)) {
                    settle.accept(0);
                    return;
                }
                replica.pins++;
                LoggedErasures erasures = log.committedErasures();
                storage.readHistory(replica.stream(), position, position + 1, false, 1, true, chunks -> {
                    replica.pins--;
                    settle.accept(
                            chunks.isEmpty() ? 0 : chunks.getFirst().events().sizeBytes());
                    send.accept(
                            log == replica.log()
                                    ? chunks.stream()
                                            .limit(1)
                                            .map(Run::of)
                                            .map(erasures::mask)
                                            .toList()
                                    : List.of());
                });
            });
        }
    }

    /** Whether the replica's committed events are the stream's. A copy that has left will do, unless a recovery may have forked it. */
    public boolean mayMendOthers(Replica replica) {
        return replica.state().hasLeft()
                ? !replica.state().mayHaveForked()
                : replica.record().lists(membership.self());
    }

    /** Has a sealed position fetched again, if it cannot be read. */
    public void mendAt(Replica replica, long position) {
        if (position >= replica.log().floor() && position < replica.log().memoryStart()) {
            sealedRuns(replica, position, position + 1, false, 1, true, _ -> {});
        }
    }

    /** Committed events are the same on every replica, unless a forced recovery has come between, or a disk was old. A member that has since been excluded may have another history. */
    public boolean takesMendsFrom(Replica replica, StreamRecord sentUnder) {
        return sentUnder.recovery().equals(replica.record().recovery())
                && isInUse(replica)
                && (sentUnder.epoch() >= replica.record().epoch()
                        || sentUnder.quorum().all(replica.record().quorum()::contains));
    }

    /** Stores what a peer sent in place of damaged history, if no other answer has come first. See {@link #takesMendsFrom}. */
    public void mend(Replica replica, LogSlice slice) {
        if (sealer.isFlooded()) {
            return;
        }
        StreamLog log = replica.log();
        Point certain = slice.committed().min(log.committed());
        List<Chunk> chunks = slice.runs().stream()
                .filter(run -> run.events().count() > 0 && run.firstPosition() < log.memoryStart())
                .filter(run -> !run.end().isAfter(certain) && run.endPosition() > log.floor())
                .filter(run -> run.endPosition() <= replica.state().endSharedWith(slice.committed()))
                .map(Run::toChunk)
                .toList();
        if (!chunks.isEmpty()
                && mendRequests.close(
                        replica.stream(),
                        chunks.getFirst().firstPosition(),
                        chunks.getLast().endPosition())) {
            stats.count(Stat.HISTORY_MENDED);
            mends++;
            sealer.store(replica, chunks, () -> {});
        }
    }

    /** Gives consecutive runs that touch the range, the first starting no earlier than it does. */
    private void sealedRuns(
            Replica replica,
            long from,
            long toExclusive,
            boolean backward,
            int maxBytes,
            boolean background,
            Consumer<List<Run>> done) {
        StreamLog log = replica.log();
        replica.pins++;
        long read = background ? 0 : openReads.begin();
        LoggedErasures erasures = log.committedErasures();
        storage.readHistory(replica.stream(), from, toExclusive, backward, maxBytes, background, chunks -> {
            openReads.end(read);
            replica.pins--;
            List<Run> runs = new ArrayList<>(chunks.size());
            if (log == replica.log()) {
                long next = from;
                for (Chunk chunk : chunks) {
                    if (chunk.endPosition() > next) {
                        runs.add(erasures.mask(Run.of(chunk).from(next)));
                        next = chunk.endPosition();
                    }
                }
                if (runs.isEmpty()) {
                    askToMend(replica, backward ? toExclusive - 1 : from, Set.of());
                }
            }
            done.accept(runs);
        });
    }

    private boolean isInUse(Replica replica) {
        return !replica.state().hasLeft() && replica.record().lists(membership.self());
    }

    /** Asks every node that the record lists, since a sync node may hold the only sound copy, and some others. */
    private void askToMend(Replica replica, long position, Set<Integer> others) {
        if (position < replica.log().floor()) { // Trimmed while it was being read.
            return;
        }
        stats.count(Stat.HISTORY_DAMAGED);
        if (!isInUse(replica)) {
            return;
        }
        int[] sources = IntStream.concat(
                        replica.record().nodes().stream(), others.stream().mapToInt(node -> node))
                .distinct()
                .filter(node -> node != membership.self())
                .toArray();
        // The others were not asked by whichever read came first.
        if (sources.length == 0 || (!mendRequests.open(replica.stream(), position) && others.isEmpty())) {
            return;
        }
        StreamMessage mend = new StreamMessage(
                replica.stream(),
                replica.record(),
                new StreamMessage.Mend(position, replica.log().committed()));
        for (int node : sources) {
            peers.send(node, mend);
        }
    }
}
