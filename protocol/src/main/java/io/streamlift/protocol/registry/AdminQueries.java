package io.streamlift.protocol.registry;

import java.util.Set;

/** The admin requests that only read the registry. It answers them without its log, and one that gets no answer has had no effect. */
public final class AdminQueries {
    private static final Set<Class<? extends AdminRequest>> KINDS = Set.of(
            AdminRequest.GetVersions.class,
            AdminRequest.GetFeed.class,
            AdminRequest.GetLineage.class,
            AdminRequest.GetChosenSettings.class,
            AdminRequest.CountVouches.class,
            AdminRequest.GetWaveAppends.class,
            AdminRequest.CountSavedCopies.class,
            AdminRequest.ListMaintenance.class,
            AdminRequest.Describe.class,
            AdminRequest.GetMetadata.class,
            AdminRequest.Status.class,
            AdminRequest.CountUnreachable.class,
            AdminRequest.GetActivity.class,
            AdminRequest.DryRun.class,
            AdminRequest.GetRecoveryWait.class,
            AdminRequest.GetLastExclusion.class,
            AdminRequest.GetWitnessedPosition.class,
            AdminRequest.GetAgeClock.class,
            AdminRequest.GetLastWord.class,
            AdminRequest.CheckReturnedDisk.class,
            AdminRequest.ListAwaitingReset.class,
            AdminRequest.GetWave.class,
            AdminRequest.ListWaves.class,
            AdminRequest.CountMoves.class,
            AdminRequest.CountPastMoves.class,
            AdminRequest.CheckRestart.class,
            AdminRequest.ListStreams.class,
            AdminRequest.ListByPrefix.class,
            AdminRequest.FindMetadata.class,
            AdminRequest.GetBackupFacts.class,
            AdminRequest.ListStreamsOn.class,
            AdminRequest.ListPending.class,
            AdminRequest.ListTokens.class,
            AdminRequest.ListRetentionDefaults.class,
            AdminRequest.ListFactorDefaults.class,
            AdminRequest.ListAudit.class,
            AdminRequest.ListBackups.class,
            AdminRequest.ListCertificates.class,
            AdminRequest.Explain.class,
            AdminRequest.ListNearlyFull.class);

    private AdminQueries() {}

    public static boolean contains(AdminRequest request) {
        return KINDS.contains(request.getClass());
    }

    /** Whether the request changes nothing that its sender could be in doubt about. A probe is logged, but only has nodes report sooner. */
    public static boolean onlyAsks(AdminRequest request) {
        AdminRequest plain = request.unwrapped();
        return contains(plain) || plain instanceof AdminRequest.ProbePeers;
    }
}
