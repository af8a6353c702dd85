package io.streamlift.node.replica;

import io.streamlift.node.clock.AgeClock;
import io.streamlift.node.host.Host;
import io.streamlift.node.log.Births;
import io.streamlift.node.log.LogSlice;
import io.streamlift.node.log.Run;
import io.streamlift.storage.ShardStorage;
import java.util.concurrent.atomic.AtomicLong;

/**
 * P11: the events that are copied in though they may have been deleted or erased, perhaps before the node's last wipe. All that is known
 * of that is that it followed their append, so the time of the wipe must go back by their age. Any loop may take the ages.
 */
public final class GoneEvents {
    public static final long NONE = -1;

    private final Host host;
    private final AgeClock clock;
    private final ShardStorage storage;
    private final AtomicLong deletedAgeMillis = new AtomicLong(NONE);
    private final AtomicLong erasedAgeMillis = new AtomicLong(NONE);

    GoneEvents(Host host, AgeClock clock, ShardStorage storage) {
        this.host = host;
        this.clock = clock;
        this.storage = storage;
    }

    /** The greatest age since the last call of an event that the replica itself knows to be deleted, or that a recovery has brought. */
    public long takeAgeOfDeleted() {
        return deletedAgeMillis.getAndSet(NONE);
    }

    /** The same for an event whose erasure the replica may have yet to hear of. */
    public long takeAgeOfErased() {
        return erasedAgeMillis.getAndSet(NONE);
    }

    void noteDeleted(Run run, Births ages) {
        note(deletedAgeMillis, run, ages);
    }

    void noteErased(LogSlice slice, Births ages) {
        slice.runs().forEach(run -> note(erasedAgeMillis, run, ages));
    }

    private void note(AtomicLong greatestMillis, Run run, Births ages) {
        if (run.events().count() > 0) {
            long stamp = run.events().timeMillis(0);
            long ageMillis = Math.max(-ages.of(run.firstPosition(), stamp), host.wallMillis() - stamp);
            greatestMillis.accumulateAndGet(Math.max(0, ageMillis), Math::max);
            // The node may be killed before its wiper has taken the age.
            long nowMillis = Math.min(host.wallMillis(), clock.registryWallMillis());
            storage.takeBackWipeFirst(nowMillis - ageMillis - Births.MOST_SLACK_MILLIS);
        }
    }
}
