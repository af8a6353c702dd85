package io.streamlift.node.leader;

import io.streamlift.node.dedup.RecentIds;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.replication.LeaderTerm;
import io.streamlift.node.row.RowTable;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Gives up a shard's streams when its node is told to stop. Those with many recent ids first have their {@link Heirs} get ready. */
public final class Shutdown {
    private static final long PATIENCE_MILLIS = 3_000;
    private static final long POLL_MILLIS = 20;

    private final LeaderContext shard;
    private final Leaders leaders;
    private final List<StreamName> withManyIds = new ArrayList<>();

    Shutdown(LeaderContext shard, Leaders leaders) {
        this.shard = shard;
        this.leaders = leaders;
    }

    /** Runs the task once every stream has an heir that is ready or none at all, or when the node has waited long enough. */
    public void prepare(Runnable ready) {
        for (Replica replica : shard.cache.all()) {
            if (areMany(ActiveStreams.idsOf(replica))) {
                withManyIds.add(replica.stream());
            }
        }
        for (int row = shard.rows.next(0); row != RowTable.NONE; row = shard.rows.next(row + 1)) {
            if (areMany(RowLeaders.idsOf(shard.rows.role(row)))) {
                withManyIds.add(shard.rows.stream(row));
            }
        }
        await(ready, shard.nowMillis() + PATIENCE_MILLIS);
    }

    /** Hands over every stream that is in use. */
    public void resignAll() {
        leaders.rows.unfoldAll();
        withManyIds.forEach(this::resume);
        for (Replica replica : shard.cache.all()) {
            Leader leader = Leaders.of(replica);
            if (leader != null
                    && !Handovers.toAny(leader, readySuccessor(leader))
                    && !Handovers.toAny(leader, successor(leader, _ -> true))) {
                leader.resign(NodeList.NOBODY);
            }
        }
    }

    private static boolean areMany(@Nullable RecentIds ids) {
        return ids != null && ids.areMany();
    }

    private void await(Runnable ready, long untilMillis) {
        boolean waits = false;
        for (StreamName stream : withManyIds) {
            Leader leader = resume(stream);
            waits |= leader != null
                    && readySuccessor(leader) == NodeList.NOBODY
                    && successor(leader, _ -> true) != NodeList.NOBODY;
        }
        if (waits && shard.nowMillis() < untilMillis) {
            shard.host.schedule(POLL_MILLIS, () -> await(ready, untilMillis));
        } else {
            ready.run();
        }
    }

    /** Even a hot stream's leader retires between two appends. */
    private @Nullable Leader resume(StreamName stream) {
        Replica replica = shard.cache.get(stream);
        return replica == null ? null : leaders.current(replica);
    }

    private int readySuccessor(Leader leader) {
        return successor(leader, member -> leaders.heirs.isReady(leader, member, Heirs.Need.PRESSING));
    }

    private static int successor(Leader leader, IntPredicate ready) {
        LeaderTerm term = leader.term();
        return term != null && (leader.onAgenda.isListed() || leader.hasTails())
                ? leader.record().quorum().first(member -> term.members().canSucceed(member) && ready.test(member))
                : NodeList.NOBODY;
    }
}
