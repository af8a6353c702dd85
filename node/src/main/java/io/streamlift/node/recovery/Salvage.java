package io.streamlift.node.recovery;

import static java.util.Objects.requireNonNull;

import io.streamlift.node.log.Ballot;
import io.streamlift.node.log.Change;
import io.streamlift.node.log.LogSlice;
import io.streamlift.node.log.LoggedErasures;
import io.streamlift.node.log.Point;
import io.streamlift.node.log.ReplicaState;
import io.streamlift.node.log.Run;
import io.streamlift.node.log.Runs;
import io.streamlift.node.log.StreamLog;
import io.streamlift.node.log.StreamRun;
import io.streamlift.node.recovery.RecoveryPlan.Copy;
import io.streamlift.node.recovery.RecoveryPlan.Hidden;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.storage.Chunk;
import io.streamlift.storage.DamagedException;
import io.streamlift.storage.Identity;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;

/**
 * As {@code JournalReplay}, for a disk that is not trusted: it writes nothing, keeps what it can instead of failing, and says
 * what damage hides. Where a replica misses a change, its log so far and the writes that follow are separate copies,
 * unless those are seen to continue it. {@link RecoveryPlan} joins them as it would the copies of two disks.
 */
public final class Salvage {
    /** Half of what one request may carry. */
    public static final int PART_BYTES = 512 << 10;

    /** Gives consecutive chunks from a position on, or none if that is damaged. */
    public interface History {
        List<Chunk> read(StreamName stream, long from, long toExclusive, int maxBytes);
    }

    /** Is given consecutive parts of a stream. */
    public interface Reader {
        void take(Run part, CopyNotes notes);
    }

    /**
     * One unbroken log.
     *
     * @param hasHistory whether the sealed chunks are known to be this log's
     * @param isCertain whether its commit point is true; see {@link ReplicaState#certainlyCommitted}
     */
    private record Remnant(int epoch, StreamLog log, boolean hasHistory, boolean isCertain) {}

    private record OnDisk(LongFunction<Run> events, CopyNotes notes, boolean isUnfinished)
            implements RecoveryPlan.Source {
        @Override
        public Run read(long from) {
            return events.apply(from);
        }
    }

    private final Function<StreamName, byte @Nullable []> sealed;
    private final Function<StreamName, byte @Nullable []> older;
    private final History history;
    private final ToLongBiFunction<StreamName, Long> nextBoundary;
    private final Map<StreamName, Trail> replayed = new HashMap<>();
    private int journalBreaks;
    private UUID token = CopyNotes.NO_TOKEN;

    /**
     * @param sealed gives a stream's sealed state, and may throw {@link DamagedException}
     * @param older gives the newest state that is intact, for when that has happened
     * @param nextBoundary gives the next position worth reading after a damaged one, or {@link Long#MAX_VALUE}
     */
    public Salvage(
            Function<StreamName, byte @Nullable []> sealed,
            Function<StreamName, byte @Nullable []> older,
            History history,
            ToLongBiFunction<StreamName, Long> nextBoundary) {
        this.sealed = sealed;
        this.older = older;
        this.history = history;
        this.nextBoundary = nextBoundary;
    }

    /** Reads whose directory it is, which says by whose clock its events were timed. */
    public void identify(Supplier<@Nullable Identity> read) {
        try {
            Identity identity = read.get();
            token = identity == null ? CopyNotes.NO_TOKEN : identity.token();
        } catch (DamagedException e) {
            token = CopyNotes.NO_TOKEN;
        }
    }

    /** Takes the journal's next batch. */
    public void replay(byte[] batch) {
        WireReader in = new WireReader(batch);
        while (in.hasMore()) {
            replayed.computeIfAbsent(StreamName.read(in), Trail::new).take(in.varlong(), Change.read(in));
        }
    }

    /** Notes that batches may be missing here. */
    public void journalIsBroken() {
        journalBreaks++;
    }

    /**
     * What the disk holds of the stream, oldest first: one copy unless it is damaged, and none if it certainly has
     * nothing. It reads all the events. Once replay is over, any thread may ask.
     */
    public <T> List<Copy<T>> copiesOf(StreamName stream, T holder, int partBytes) {
        Trail trail = trailOf(stream);
        List<Remnant> remnants = trail.remnants();
        List<Copy<T>> copies = new ArrayList<>();
        for (int i = 0; i < remnants.size(); i++) {
            Remnant remnant = remnants.get(i);
            StreamLog log = remnant.log;
            Hidden hidden = i == remnants.size() - 1 ? trail.hidden() : Hidden.NOTHING;
            if (hidden != Hidden.NOTHING || !log.last().equals(Point.START)) {
                CopyNotes notes =
                        trail.state == null ? CopyNotes.NONE : CopyNotes.of(NodeList.NOBODY, token, trail.state);
                RecoveryPlan.Source source =
                        new OnDisk(from -> read(stream, remnant, from, partBytes), notes, trail.isUnfinished());
                copies.add(new Copy<>(
                        holder,
                        remnant.epoch,
                        log.floor(),
                        log.last(),
                        remnant.isCertain ? log.committed() : Point.START,
                        source.stretches(log.floor(), log.last()),
                        hidden,
                        source));
            }
        }
        return copies;
    }

    /**
     * The sync nodes of a move that this disk had not seen the joint mark of. If it is the disk of one of them, its copy may
     * lack any part of the stream. At factor 1 there are none, since there the copy itself shows that.
     */
    public NodeList syncNodesOf(StreamName stream) {
        ReplicaState state = trailOf(stream).state;
        if (state == null || RecoveryPlan.endsInJointBallot(state.log().last(), state.copyEpoch())) {
            return NodeList.EMPTY;
        }
        NodeList quorum = state.record().quorum();
        return quorum.size() == 1 ? NodeList.EMPTY : state.record().next().filter(node -> !quorum.contains(node));
    }

    /** The streams that the journal names. Some may never have been sealed. */
    public List<StreamName> journalled() {
        return List.copyOf(replayed.keySet());
    }

    /** The replica as of the journal's end, or null if damage hides it. */
    public @Nullable ReplicaState stateOf(StreamName stream) {
        return trailOf(stream).state;
    }

    /** The latest record that can be read, which is {@link StreamRecord#NONE} if there is none. Damage may hide a later one. */
    public StreamRecord lastKnownRecord(StreamName stream) {
        Trail trail = trailOf(stream);
        return trail.state != null ? trail.state.record() : trail.record;
    }

    /** Whether damage may hide a change of the replica, such as a deletion. */
    public boolean mayHideChanges(StreamName stream) {
        Trail trail = trailOf(stream);
        return trail.state == null || trail.hidden() != Hidden.NOTHING;
    }

    /**
     * Adds events that a witness holds for this disk, if they continue its log, as the node would at its next start. They may have been
     * acknowledged, if the disk is a copy from just before. It is the last step of the replay.
     */
    public void takeBack(StreamRun witnessed) {
        ReplicaState state = stateOf(witnessed.stream());
        if (state != null && witnessed.continues(state)) {
            StreamLog log = state.log();
            requireNonNull(replayed.computeIfAbsent(witnessed.stream(), Trail::new).state)
                    .apply(new Change.Write(new LogSlice(log.last(), List.of(witnessed.run()), log.committed())));
        }
    }

    private Trail trailOf(StreamName stream) {
        return replayed.containsKey(stream) ? replayed.get(stream) : new Trail(stream);
    }

    private Run read(StreamName stream, Remnant remnant, long from, int partBytes) {
        // P11: a commit is not journalled, so any of them may have been answered.
        LoggedErasures erasures = remnant.log.erasures();
        long sealedEnd = remnant.log.memoryStart();
        if (from >= sealedEnd) {
            return erasures.mask(remnant.log.wholeAppends(from, partBytes));
        }
        return remnant.hasHistory
                ? erasures.mask(readHistory(stream, from, sealedEnd, partBytes))
                : Run.mark(Ballot.NONE, sealedEnd);
    }

    private Run readHistory(StreamName stream, long from, long toExclusive, int partBytes) {
        List<Run> runs = history.read(stream, from, toExclusive, partBytes).stream()
                .filter(chunk -> chunk.endPosition() > from)
                .map(chunk -> Run.of(chunk).from(from))
                .toList();
        return runs.isEmpty()
                ? Run.mark(Ballot.NONE, Math.min(toExclusive, nextBoundary.applyAsLong(stream, from)))
                : Runs.joinFirst(runs, partBytes);
    }

    /** Follows one replica through the journal. */
    private final class Trail {
        private final StreamName stream;

        /** Null once a change is missing. From then on only the log is followed, in the remnants. */
        private @Nullable ReplicaState state;

        private final List<Remnant> remnants = new ArrayList<>(0);
        private Hidden hidden = Hidden.NOTHING;
        private long version;

        /** The latest that was seen, once the state is null. */
        private StreamRecord record = StreamRecord.NONE;

        private int epoch;
        private int breaksBeforeLastChange;

        Trail(StreamName stream) {
            this.stream = stream;
            try {
                state = ReplicaState.of(stream, sealed.apply(stream));
            } catch (DamagedException | MalformedException | UncheckedIOException e) {
                hidden = Hidden.STATE;
                addOlderState();
                remnants.add(rebuiltFromChunks());
            }
        }

        List<Remnant> remnants() {
            return state == null ? remnants : List.of(remnantOf(state));
        }

        /** This needs no identity, which may be damaged. */
        boolean isUnfinished() {
            if (state == null || RecoveryPlan.endsInJointBallot(state.log().last(), state.copyEpoch())) {
                return false;
            }
            return state.hasLeft() || state.isSyncNodeOfSoleMember();
        }

        Hidden hidden() {
            return hidden == Hidden.NOTHING && breaksBeforeLastChange < journalBreaks ? Hidden.LAST_CHANGES : hidden;
        }

        void take(long changeVersion, Change change) {
            breaksBeforeLastChange = journalBreaks;
            if (state == null && changeVersion == 1) {
                // The journal holds the replica from its first change on.
                state = ReplicaState.of(stream, null);
                hidden = Hidden.NOTHING;
                remnants.clear();
            }
            if (state != null) {
                if (changeVersion == state.version() + 1) {
                    state.apply(change);
                }
                if (changeVersion <= state.version()) {
                    return;
                }
                remnants.add(remnantOf(state));
                epoch = state.record().epoch();
                record = state.record();
                state = null;
            }
            if (changeVersion != version + 1 && hidden == Hidden.NOTHING) {
                hidden = Hidden.LAST_CHANGES;
            }
            version = changeVersion;
            follow(change);
        }

        /** A change that sets the log's end shows where that was, whatever came before. */
        private void follow(Change change) {
            StreamLog log = remnants.getLast().log;
            if (change instanceof Change.Learn(var newer)) {
                // The log so far keeps its epoch: the missing change may have dropped it.
                learn(newer);
            } else if (change instanceof Change.Leave leave) {
                learn(leave.record());
            } else if (change instanceof Change.Free) {
                remnants.clear();
                add(new StreamLog(), false, false);
            } else if (change instanceof Change.Drop drop) {
                learn(drop.record());
                remnants.clear();
                add(new StreamLog(), false, false);
            } else if (change instanceof Change.Skip(var end, var lastTimeMillis)) {
                add(log.skippedTo(end, lastTimeMillis), true, true);
            } else if (change instanceof Change.Write(var slice)) {
                write(log, slice);
            }
        }

        private void learn(StreamRecord newer) {
            epoch = Math.max(epoch, newer.epoch());
            record = newer.epoch() > record.epoch() ? newer : record;
        }

        private void write(StreamLog log, LogSlice slice) {
            if (slice.gap() > 0) {
                add(log.restartedWith(slice), false, true);
            } else if (!log.committed().isAfter(slice.after()) && log.holds(slice.after())) {
                Remnant continued = remnants.removeLast();
                log.write(slice);
                add(log, continued.hasHistory, continued.isCertain);
            } else {
                StreamLog later = log.floor() <= slice.after().position() ? log : new StreamLog();
                later = later.skippedTo(slice.after(), 0);
                later.write(slice);
                add(later, false, true);
            }
        }

        private void add(StreamLog log, boolean hasHistory, boolean isCertain) {
            remnants.add(new Remnant(Math.max(epoch, log.last().ballot().epoch()), log, hasHistory, isCertain));
            hidden = Hidden.NOTHING;
        }

        /** A small stream has all its events in its state. The chunks may be from after a drop, so they are kept apart. */
        private void addOlderState() {
            try {
                ReplicaState intact = ReplicaState.of(stream, older.apply(stream));
                Remnant old = remnantOf(intact);
                record = intact.record();
                remnants.add(new Remnant(old.epoch, old.log, false, old.isCertain));
                epoch = old.epoch;
            } catch (MalformedException e) {
                // It was the newest after all, which passes its checksum and does not decode.
            }
        }

        /** Chunks hold only committed events, and name their ballots, so the last that is intact is the end of a log. */
        private Remnant rebuiltFromChunks() {
            Point end = Point.START;
            for (long position = 0; position < Long.MAX_VALUE; ) {
                Run run = readHistory(stream, position, Long.MAX_VALUE, PART_BYTES);
                end = run.events().count() > 0 ? run.end() : end;
                position = run.endPosition();
            }
            return new Remnant(Math.max(epoch, end.ballot().epoch()), new StreamLog().skippedTo(end, 0), true, true);
        }

        private static Remnant remnantOf(ReplicaState state) {
            boolean isCertain = state.certainlyCommitted().equals(state.log().committed());
            return new Remnant(state.copyEpoch(), state.log(), true, isCertain);
        }
    }
}
