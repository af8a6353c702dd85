package io.streamlift.cli.stream;

import io.streamlift.cli.session.Session;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.Identity;
import io.streamlift.storage.disk.SetAsideDirectory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The recovery that a node makes by itself when its volume is back. A start without the volume has retired the old id, so the node has
 * joined anew and set its files aside. Nothing is given up by recovering those of its streams at factor 1 or 2 of which a copy is
 * {@linkplain CopyFinder.Found#hasAllAcknowledged shown to be whole}. Anything else is left to the operator.
 */
public final class ReturnedDisk {
    private static final Logger LOG = LoggerFactory.getLogger(ReturnedDisk.class);

    /** Recovered at once. Each holds a few parts of half a MiB, outside the node's budgets. */
    private static final int PAGE_STREAMS = 8;

    private static final Duration FIRST_PAUSE = Duration.ofSeconds(1);
    private static final Duration LONGEST_PAUSE = Duration.ofMinutes(1);

    private final Session session;
    private final Path path;

    private ReturnedDisk(Session session, Path path) {
        this.session = session;
        this.path = path;
    }

    /** Blocks until the directory that was last set aside has nothing more to give. */
    public static void recoverFrom(Path dataDirectory, Supplier<StreamliftClient> client) {
        List<Path> setAside = SetAsideDirectory.listIn(dataDirectory);
        if (setAside.isEmpty()) {
            return;
        }
        ReturnedDisk disk = new ReturnedDisk(new Session(client.get()), setAside.getLast());
        for (long pauseNanos = FIRST_PAUSE.toNanos();
                !disk.isFinishedAfterAttempt();
                pauseNanos = Math.min(2 * pauseNanos, LONGEST_PAUSE.toNanos())) {
            LockSupport.parkNanos(pauseNanos);
        }
    }

    private boolean isFinishedAfterAttempt() {
        try {
            return !SetAsideDirectory.holdsStore(path) || attempt();
        } catch (RuntimeException e) {
            boolean isFinal = !(e instanceof StreamliftException failure) || failure.code() == ErrorCode.INVALID;
            if (isFinal) {
                LOG.info("{} is left for `streamlift stream recover`: {}", path, e.getMessage());
            } else {
                LOG.warn("The recovery from {} will be tried again: {}", path, e.toString());
            }
            return isFinal;
        }
    }

    private boolean attempt() {
        Identity identity = SetAsideDirectory.identityOf(path);
        if (identity == null) {
            return true;
        }
        // Reading the journal takes time and memory, so all else is checked first.
        requireWhole(identity, Long.MAX_VALUE);
        ClusterStatus status = session.status();
        ClusterStatus.NodeStatus old = status.nodes().get(identity.node() - 1);
        if (status.lost() == 0 || old.replicas() == 0) {
            return true;
        }
        try (OldDirectory directory = new OldDirectory(path, status.cluster(), LOG::warn)) {
            requireWhole(identity, directory.journalEnd());
            var finder = new CopyFinder(session, status, List.of(directory), LOG::warn);
            // That fails only while a witness is out of reach.
            return finder.hasAllOf(identity.node()) && recoverAll(identity.node(), status, finder);
        }
    }

    private void requireWhole(Identity identity, long journalEnd) {
        var disk = new DiskWatermark(identity.node(), identity.boot(), journalEnd);
        session.ask(new AdminRequest.CheckReturnedDisk(disk), RegistryReply.Done.class);
    }

    /** Says whether none is left. */
    private boolean recoverAll(int oldId, ClusterStatus status, CopyFinder finder) {
        var recoverer =
                new StreamRecoverer(session, status, finder, RecoveryPolicy.WHOLE, new ExpiryCheck(), null, true);
        long recovered = 0;
        long left = 0;
        long doubtful = 0;
        StreamName after = null;
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            do {
                var page = session.ask(
                        new AdminRequest.ListStreamsOn(oldId, after, PAGE_STREAMS), RegistryReply.Streams.class);
                List<StreamEntry> lost = page.streams().stream()
                        .filter(stream -> stream.record().factor() <= 2
                                && status.needsRecovery(stream.record().quorum()))
                        .toList();
                List<CompletableFuture<RecoveryResult>> begun = lost.stream()
                        .filter(stream ->
                                finder.mayComeToHaveAll(stream.record().quorum()))
                        .map(stream -> CompletableFuture.supplyAsync(() -> recover(stream, recoverer), threads)
                                .exceptionally(failure -> RecoveryResult.brokeOff(stream, failure)))
                        .toList();
                doubtful += lost.size() - begun.size();
                for (CompletableFuture<RecoveryResult> each : begun) {
                    RecoveryResult result = each.join();
                    if (result.recovered()) {
                        recovered++;
                    } else if (left++ == 0) {
                        LOG.warn("{}", result.line(true));
                    }
                }
                after = page.resumeAfter();
            } while (after != null);
        }
        LOG.info("Recovered {} streams whole from {}, and {} are left", recovered, path, left + doubtful);
        if (left == 0 && doubtful > 0) {
            throw new IllegalStateException("nothing shows that it has the last events of " + doubtful + " streams");
        }
        return left == 0;
    }

    private static RecoveryResult recover(StreamEntry stream, StreamRecoverer recoverer) {
        StreamRecoverer.Attempt attempt = recoverer.recover(stream);
        RecoveryResult result = attempt.result();
        return attempt.waitMillis() > 0 ? RecoveryResult.staysLost(stream, result.note(), result.replicas()) : result;
    }
}
