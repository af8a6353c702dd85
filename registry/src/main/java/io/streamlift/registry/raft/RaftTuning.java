package io.streamlift.registry.raft;

import io.streamlift.registry.command.Pipeline;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Where Ratis's defaults are changed, and why. */
final class RaftTuning {
    static final int SNAPSHOT_CHUNK_BYTES = 2 << 20;

    /** A leader that is given a larger entry for its log steps down. {@link Proposer} stays below it. */
    static final int MAX_ENTRY_BYTES = 4 << 20;

    private RaftTuning() {}

    /** {@code slowness} multiplies the timeouts by which members give up on each other. */
    static RaftProperties properties(Path directory, long snapshotEntries, int slowness) {
        RaftProperties properties = new RaftProperties();
        RaftServerConfigKeys.setStorageDir(properties, List.of(directory.toFile()));

        RaftConfigKeys.Rpc.setType(properties, new TransportType());

        // With the default 150 to 300 ms and a saturated disk, a start could go 20 s without a leader.
        Rpc.setTimeoutMin(properties, millis((long) ElectionTimeouts.USUAL_MILLIS * slowness));
        Rpc.setTimeoutMax(properties, millis(2L * ElectionTimeouts.USUAL_MILLIS * slowness));
        Rpc.setFirstElectionTimeoutMin(properties, millis(200L * slowness));
        Rpc.setFirstElectionTimeoutMax(properties, millis(800L * slowness));

        // A follower that oversleeps by more than this starts no election, and a starved one always does.
        properties.setTimeDuration(RaftServerConfigKeys.SLEEP_DEVIATION_THRESHOLD_KEY, millis(300L * slowness));
        // By default a server closes itself after a pause of a minute, and a deposed leader stands aside for 10 s.
        RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(3650, TimeUnit.DAYS));
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, millis(1500L * slowness));

        // The transport already hands over one message at a time.
        Log.setAppendEntriesComposeEnabled(properties, false);
        Log.Appender.setBufferByteLimit(properties, SizeInBytes.valueOf(MAX_ENTRY_BYTES));
        Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf(SNAPSHOT_CHUNK_BYTES));
        RaftServerConfigKeys.setStagingCatchupGap(properties, 2 * Pipeline.STRAGGLING);
        RaftServerConfigKeys.setStagingTimeout(properties, millis(3000L * slowness));

        // Requests are idempotent and Ratis never sees a retry, so its cache would only hold on to replies.
        RaftServerConfigKeys.RetryCache.setExpiryTime(properties, millis(1000));

        // Recording each commit in the log would double the flushes. The leader's next message tells it anyway.
        Log.setLogMetadataEnabled(properties, false);

        // A torn last entry must not stop a start. A log cut short is an old log, which no restart trusts.
        Log.setCorruptionPolicy(properties, Log.CorruptionPolicy.WARN_AND_RETURN);
        Log.setSegmentSizeMax(properties, SizeInBytes.valueOf("16MB"));
        Log.setSegmentCacheNumMax(properties, 3);

        // Ratis is made to ask for a snapshot all the time, and is handed one whenever the background has one ready.
        RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(properties, true);
        RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(properties, 1);

        // By default one dead member would keep the whole log from being purged.
        Log.setPurgeUptoSnapshotIndex(properties, true);
        Log.setPurgePreservationLogNum(properties, snapshotEntries / 4);
        Log.setPurgeGap(properties, 1);
        return properties;
    }

    private static TimeDuration millis(long millis) {
        return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
    }
}
