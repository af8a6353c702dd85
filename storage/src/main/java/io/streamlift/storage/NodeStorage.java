package io.streamlift.storage;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's data directory. The blocking methods are for start-up, in the order given, before any shard exists; each
 * throws {@link DamagedException} if what it needs fails its checksum.
 */
public interface NodeStorage {
    /** Who the directory belongs to, or null if it is blank. Data with no identity beside it is damage. */
    @Nullable
    Identity identity();

    /**
     * Whether the directory, which must have an identity, is still in an earlier release's format. The next {@link #save} raises that,
     * after which that release refuses the directory. It must come before any other write.
     */
    boolean hasEarlierFormat();

    /**
     * Replaces the identity, atomically and durably. May also be called while shards run.
     *
     * @throws NoRoomException if the disk is full, which leaves the identity as it was
     */
    void save(Identity identity);

    /**
     * Hands over every batch that may not be sealed yet, oldest first, makes them all durable, and returns the position
     * at which the journal ends. A torn tail is left out. Each call starts from what is on the disk.
     */
    long replay(Consumer<byte[]> batches);

    /** A replica's sealed state, or null if there is none. */
    byte @Nullable [] loadNow(StreamName stream);

    void sealNow(List<Seal> seals);

    /** Says that everything replayed has been sealed: the journal may be recycled once those seals are durable. */
    void finishReplay();

    /**
     * The token under which a new directory asks to join: the one noted earlier, or else a fresh one, which is noted
     * durably. The note lies beside the directory, so that nothing in that has to change before the join is granted.
     */
    UUID joinToken(Supplier<UUID> fresh);

    /** Deletes that note, if there is one. */
    void forgetJoinToken();

    /** Moves everything out of the way, deleting nothing, and leaves a blank directory. */
    void setAside();

    /** How many directories that has left, and the operator has yet to delete. May also be called while shards run. */
    int countSetAside();

    /** The most that shards have been given to {@link ShardStorage#witness} of each node. May also be called while they run. */
    List<DiskWatermark> witnessed();

    /** The latest statements that have events. May also be called while shards run. */
    List<WitnessStatement> heldEvents();

    /** The nodes whose events those are. */
    default NodeList holdsEventsOf() {
        return NodeList.of(heldEvents().stream()
                .mapToInt(statement -> statement.disk().node())
                .distinct()
                .toArray());
    }

    /** What earlier processes have given to {@link #saveHeard}. */
    Map<Integer, Heard> heard();

    /** Keeps what has been heard of each peer, if it can. One loop calls it while shards run. It blocks only if the file must be made anew. */
    void saveHeard(Map<Integer, Heard> peers);

    /** What the last {@link ShardStorage#wipe} of an earlier process covered, or 0. */
    long wipedBeforeMillis();

    /** Opens one shard's access. Its callbacks run on {@code loop}. */
    ShardStorage openShard(Executor loop);

    /** Bytes that the directory takes. Cheap, approximate, and callable from any thread. */
    long usedBytes();

    /** Bytes left on its disk. Cheap, approximate, and callable from any thread. */
    long freeBytes();

    /** The size of its disk, which may hold other files too. Cheap, and callable from any thread. */
    long sizeBytes();
}
