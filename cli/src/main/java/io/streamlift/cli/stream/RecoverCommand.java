package io.streamlift.cli.stream;

import io.streamlift.cli.session.Output;
import io.streamlift.cli.session.Session;
import io.streamlift.cli.session.Target;
import io.streamlift.cli.stream.RecoveryPolicy.OnDamage;
import io.streamlift.cli.stream.RecoveryPolicy.OnHidden;
import io.streamlift.cli.stream.StreamRecoverer.Attempt;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.ClusterStatus;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.StreamCondition;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.server.inspect.ReplicaReport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "recover",
        header = "Bring lost streams back from their best surviving copies, accepting loss.",
        description = "Copies rank as in an election. Acknowledged events that no copy knows of are gone, and their"
                + " positions will be used again."
                + " It also takes streams that wait for the disk of a node that was retired by force."
                + " A stream comes back on one node, and repair grows it to the factor that it had."
                + " If the ids of its deleted events are lost, the command waits until four minutes after the loss."
                + " Without --accept-data-loss this only"
                + " shows the copies. Exits 1 if any of the streams is still lost.",
        footer = {
            "%nAfter a node has set its disk aside, on that machine:",
            "  streamlift stream recover --all --from-dir /var/lib/streamlift/set-aside-1 --accept-data-loss"
        })
final class RecoverCommand implements Callable<Integer> {
    /** Recovered at once, so that they share flushes. */
    private static final int PAGE_STREAMS = 64;

    @Parameters(paramLabel = "STREAM", arity = "0..1")
    @Nullable
    String name;

    // Saves naming each stream. Off, because a recovery cannot be undone. Turn it on when a lost disk has taken many.
    // The gain was not measured. See journal/salvage.md.
    @Option(names = "--all", description = "Every stream that is lost, or waits for a retired node's disk.")
    boolean all;

    // Carries the recovery out. Off, because it cannot be undone and may give up acknowledged events, so the default
    // only shows the plan. Turn it on once you have read that, and the lost disks will not return. The gain was not
    // measured. See journal/salvage.md.
    @Option(names = "--accept-data-loss", description = "Do it.")
    boolean accepted;

    @Option(
            names = "--from-dir",
            paramLabel = "DIR",
            description =
                    "Also look for copies in this set-aside-N, or node/ of a retired node. It is only read, and events keep their positions, ids and times. May be repeated.")
    List<Path> paths = new ArrayList<>();

    @Option(
            names = "--empty-on",
            paramLabel = "NODE",
            description =
                    "If no copy survives: start the stream again, empty, on this node. If a move had copied part of it, go on with that.")
    @Nullable
    String emptyOn;

    // Lets a recovery go on where nothing survives. Off, because a disk that turns up later could no longer be used.
    // Turn it on once none will. See journal/recovering-streams.md.
    @Option(names = "--allow-empty", description = "As --empty-on, but spread such streams over the nodes.")
    boolean allowEmpty;

    @Option(
            names = "--on-damage",
            paramLabel = "CHOICE",
            description = "If damage hides events that no other copy has: KEEP_EVENTS keeps those before the hole, and"
                    + " uses the later positions again; KEEP_POSITIONS keeps those after it, and goes on at the end;"
                    + " KEEP_LATEST does the same even if that end is not known. Default: the stream stays lost.")
    @Nullable
    OnDamage onDamage;

    // It has no default, since either choice can be wrong and nothing that survives says which. Give SHOW if the copy
    // is known to be whole, and HIDE if no hidden event may be seen again. See journal/bugs/count-after-a-recovery.md.
    @Option(
            names = "--on-count",
            paramLabel = "CHOICE",
            description = "If the stream keeps only its last so many events, those that are lost may have hidden those"
                    + " that survive: SHOW shows these again; HIDE deletes them. Default: the stream stays lost.")
    @Nullable
    OnHidden onCount;

    // It has no default, since only times of day say that the events had expired, and those may be wrong. Give HIDE if
    // the clocks were right. See journal/bugs/expired-event-returns-after-a-recovery.md.
    @Option(
            names = "--on-age",
            paramLabel = "CHOICE",
            description = "If events are past the stream's age limit by their times, but their copy counts them as much"
                    + " younger: SHOW shows these again; HIDE deletes them. Default: the stream stays lost.")
    @Nullable
    OnHidden onAge;

    @Mixin
    Target target;

    @Mixin
    Output output;

    private final List<OldDirectory> directories = new ArrayList<>();

    /** The streams that it is too early to recover, and when the first of them is due. */
    private final List<StreamEntry> early = new ArrayList<>();

    private final ExpiryCheck expiry = new ExpiryCheck();

    private long firstDueNanos;
    private boolean complete = true;
    private boolean anyRecovered;

    @Override
    public Integer call() throws InterruptedException {
        if (all == (name != null)) {
            throw new IllegalArgumentException("name one stream, or give --all");
        }
        try (Session session = target.connect()) {
            ClusterStatus status = session.status();
            for (Path path : paths) {
                directories.add(new OldDirectory(path, session.clusterIds(), output::warn));
            }
            if (name == null) {
                recoverAll(session, status);
            } else {
                recoverOne(session, status, name);
            }
            while (!early.isEmpty()) {
                waitAndRecoverEarly(session);
            }
            return complete ? 0 : 1;
        } finally {
            directories.forEach(OldDirectory::close);
        }
    }

    private Function<StreamEntry, Attempt> recoverer(Session session, ClusterStatus status) {
        LateRecords late = new LateRecords(session, directories);
        StreamRecoverer recoverer = new StreamRecoverer(
                session,
                status,
                new CopyFinder(session, status, directories, output::warn),
                new RecoveryPolicy(allowEmpty || emptyOn != null, onDamage, onCount, onAge),
                expiry,
                emptyOn,
                accepted);
        return stream -> late.merge(stream, accepted)
                .map(recoverer::recover)
                .orElseGet(() -> new Attempt(
                        RecoveryResult.staysLost(
                                stream,
                                "a directory has deletions or limits that the rebuilt registry lacks, which it takes only after `streamlift cluster finalize`",
                                List.of()),
                        0));
    }

    private void recoverOne(Session session, ClusterStatus status, String stream) {
        StreamRecord record = session.client().blocking().describe(stream).record();
        if (!status.needsRecovery(record.quorum())) {
            throw new IllegalStateException(stream + " is not lost: a majority of its quorum is not retired");
        }
        recoverPage(recoverer(session, status), List.of(new StreamEntry(StreamName.of(stream), record)));
    }

    private void recoverAll(Session session, ClusterStatus status) {
        Function<StreamEntry, Attempt> recoverer = recoverer(session, status);
        recoverAll(session, recoverer, StreamCondition.LOST, _ -> true);
        if (status.nodes().stream().anyMatch(node -> !node.unvouched().isEmpty())) {
            recoverAll(session, recoverer, StreamCondition.WAITING, record -> status.needsRecovery(record.quorum()));
        }
    }

    private void recoverAll(
            Session session,
            Function<StreamEntry, Attempt> recoverer,
            StreamCondition condition,
            Predicate<StreamRecord> wanted) {
        StreamName after = null;
        do {
            var page = session.ask(
                    new AdminRequest.ListStreams(condition, after, PAGE_STREAMS), RegistryReply.Streams.class);
            recoverPage(
                    recoverer,
                    page.streams().stream()
                            .filter(stream -> wanted.test(stream.record()))
                            .toList());
            after = page.resumeAfter();
        } while (after != null);
    }

    private void waitAndRecoverEarly(Session session) throws InterruptedException {
        List<StreamEntry> streams = List.copyOf(early);
        early.clear();
        Duration wait =
                Duration.ofNanos(Math.max(0, firstDueNanos - System.nanoTime())).plusSeconds(1);
        output.warn(
                "Waiting " + wait.toSeconds() + " s to recover " + streams.size()
                        + " streams. The ids of their deleted events"
                        + " are lost, so until four minutes after the loss a retry could store those anew;"
                        + " or they would still show events that may have expired. It is safe to interrupt this, and run it again.");
        Thread.sleep(wait);
        Function<StreamEntry, Attempt> recoverer = recoverer(session, session.status());
        for (int from = 0; from < streams.size(); from += PAGE_STREAMS) {
            recoverPage(recoverer, streams.subList(from, Math.min(from + PAGE_STREAMS, streams.size())));
        }
    }

    private void recoverPage(Function<StreamEntry, Attempt> recoverer, List<StreamEntry> streams) {
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<CompletableFuture<Attempt>> begun = streams.stream()
                    .map(stream -> CompletableFuture.supplyAsync(() -> recoverer.apply(stream), threads)
                            .exceptionally(failure -> new Attempt(RecoveryResult.brokeOff(stream, failure), 0)))
                    .toList();
            for (int i = 0; i < streams.size(); i++) {
                Attempt attempt = begun.get(i).join();
                if (accepted && attempt.waitMillis() > 0) {
                    putOff(streams.get(i), attempt.waitMillis());
                } else {
                    report(attempt.result());
                }
            }
        }
    }

    private void putOff(StreamEntry stream, long millis) {
        long dueNanos = System.nanoTime() + Duration.ofMillis(millis).toNanos();
        if (early.isEmpty() || dueNanos - firstDueNanos < 0) {
            firstDueNanos = dueNanos;
        }
        early.add(stream);
    }

    private void report(RecoveryResult result) {
        if (result.recovered() && !anyRecovered) {
            anyRecovered = true;
            output.warn(
                    "Reset the subscribers of the recovered streams, and then run `streamlift stream confirm-reset --all`."
                            + " Until then, a tail that starts at a bare position beyond what was kept is told \"lost\".");
        }
        String copies =
                all ? "" : Output.table(ReplicaReport.HEADINGS, result.replicas(), ReplicaReport::cells) + "\n\n";
        output.print(result, copies + result.line(accepted));
        complete &= result.recovered();
    }
}
