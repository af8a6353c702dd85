package io.streamlift.storage;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.ByteView;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One shard's access to the disk. Only the shard's loop calls it, nothing blocks, and callbacks come later on that
 * loop. A failed write or flush, or damage to anything but chunks, stops the node instead of calling back.
 */
public interface ShardStorage {
    /**
     * Adds a batch to the journal, whole or not at all. Callbacks come in order, once the batch is flushed, with a
     * journal position at or after its end. A shard's batches are numbered from 0 in the order of these calls.
     * The batch must not change until its callback.
     */
    void journal(ByteView batch, LongConsumer durable);

    default void journal(byte[] batch, LongConsumer durable) {
        journal(ByteView.of(batch), durable);
    }

    /**
     * False once the disk is so full that the rest is needed to spill, to free deleted history, and to restart.
     *
     * @param backlogBytes what the shard has taken, and the journal has yet to flush
     */
    boolean hasRoomForAppends(long backlogBytes);

    /** The same for events that a leader has already taken, which are let in for a little longer. */
    boolean hasRoomForReplication(long backlogBytes);

    /** Whether spills or merges are falling behind, and will soon write in bursts that appends notice. Background work should slow down. */
    boolean isBehind();

    /**
     * Applies the seals, each atomically and in order, but not before every batch journalled so far is durable.
     * Reads begun after the callback see them.
     *
     * @param sealedBatches with these seals, the shard's batches numbered below this are no longer needed for recovery
     */
    void seal(List<Seal> seals, long sealedBatches, Runnable applied);

    /**
     * Calls back once every seal that this shard has made so far would survive a power cut, which takes about half a
     * second. This is for seals that hold what was never journalled. Calls that wait together share the work.
     */
    void afterSealsDurable(Runnable durable);

    /** The same, but without bringing the next spill forward. That may take a quarter of a minute. */
    void afterNextSpill(Runnable durable);

    /**
     * Stores another node's statement, and calls back once it or a later one is durable, with the highest serial that its loop has stated.
     * The write may wait for the next {@link #journal} or {@link #submitWitnessed}, so that one flush serves all.
     * It may never call back, if the disk is full or far behind.
     */
    void witness(WitnessStatement statement, LongConsumer durable);

    /** Begins to write what {@link #witness} was given. */
    void submitWitnessed();

    /**
     * Fetches sealed states, in order. Null stands for a stream that has none, and an empty array for a state of more
     * than {@link SealedState#SMALL_BYTES}, which is left for {@link #loadLarge}.
     */
    void load(List<StreamName> streams, Consumer<List<byte @Nullable []>> loaded);

    /**
     * Gives a sealed state at once, or null if the stream has none. An empty array means that this would have had to wait, or that the
     * state is large or damaged. It is then left for {@link #load}.
     */
    byte @Nullable [] loadIfCached(StreamName stream);

    /** Fetches the states of the first streams, whatever their size, until it has {@link SealedState#PAGE_BYTES}. */
    void loadLarge(List<StreamName> streams, Consumer<List<byte @Nullable []>> loaded);

    /** As {@link #loadLarge}, but in the background, and much quicker for names that rise and lie close together. */
    void loadRising(List<StreamName> streams, Consumer<List<byte @Nullable []>> loaded);

    /**
     * Fetches consecutive whole chunks that overlap the positions {@code from} up to {@code toExclusive}, all of which
     * have been sealed. It starts at the low end, or at the high end if {@code backward}, and stops once it has
     * {@code maxBytes}. The list is in rising order either way. It stops short of a chunk that is missing or fails its
     * checksum, so an empty list means damage at the starting end (or that the copy was dropped meanwhile). It also
     * stops where mended chunks overlap the old ones; the next read then starts with a chunk that straddles the seam. Events that a sealed erasure names come erased.
     *
     * @param background whether the read may wait behind those that a client is waiting for
     */
    void readHistory(
            StreamName stream,
            long from,
            long toExclusive,
            boolean backward,
            int maxBytes,
            boolean background,
            Consumer<List<Chunk>> read);

    /**
     * Fetches the ids of consecutive whole chunks that overlap a sealed range, from the high end down, reading payloads
     * only of small chunks. It stops after a chunk that begins before {@code sinceMillis}, once it has {@code maxIds},
     * or short of damage, as {@link #readHistory} does. Chunks that have been mended may overlap.
     */
    void readIds(
            StreamName stream,
            long from,
            long toExclusive,
            long sinceMillis,
            int maxIds,
            Consumer<List<SealedIds>> read);

    /**
     * Checks a sealed range against its checksums, in the background and a piece at a time. Gives the first position
     * that cannot be read, or {@code toExclusive} if all can.
     */
    void verifyHistory(StreamName stream, long from, long toExclusive, LongConsumer intactEnd);

    /** Gives the next position worth reading after one that is damaged, or {@link Long#MAX_VALUE} if there is none. */
    void nextChunkBoundary(StreamName stream, long position, Consumer<Long> next);

    /**
     * Starts checking all shards' sealed data, slowly and for good; one shard calls this, once. Damaged history is
     * reported again and again, ever more seldom, until it is mended or deleted. A damaged state stops the node.
     */
    void scrub(Consumer<DamagedRange> found);

    /**
     * Takes out of every file all that the seals applied so far, by any shard, have erased, truncated, dropped or replaced, and all that has
     * been journalled. One shard calls this, and not again before it is done. It waits while the disk is too full.
     *
     * @param floorOf gives the first position that a replica keeps. It is called on a worker
     * @param coversMillis what {@link NodeStorage#wipedBeforeMillis} is to give if this succeeds, or 0 to leave that as it is
     * @param done told whether it has succeeded. It has not if damage keeps a table from being rewritten
     */
    void wipe(ToLongFunction<SealedState> floorOf, long coversMillis, Consumer<Boolean> done);

    /** Lowers what {@link NodeStorage#wipedBeforeMillis} is to give, also after the wipe under way. Only the shard that wipes calls this. */
    void takeBackWipe(long coversMillis);

    /** As {@link #takeBackWipe}, for any shard. Nothing that it journals or seals from now on reaches the disk before that is durable. */
    void takeBackWipeFirst(long coversMillis);

    /** Lists a page of all shards' sealed states in name order. {@link SealedState#resumeAfter} says if there are more. */
    void scanStates(@Nullable StreamName after, int limit, Consumer<List<SealedState>> scanned);

    /** As {@link #scanStates}, but only of replicas whose last seal was unsettled, and without visiting the others. */
    void scanUnsettled(@Nullable StreamName after, int limit, Consumer<List<SealedState>> scanned);
}
