package io.streamlift.backup;

import static io.streamlift.client.BlockingClient.await;

import io.streamlift.backup.format.BackupClocks;
import io.streamlift.backup.format.BackupDirectory;
import io.streamlift.backup.format.BackupException;
import io.streamlift.backup.format.EarlierStreams;
import io.streamlift.backup.format.Generation;
import io.streamlift.backup.format.GenerationWriter;
import io.streamlift.backup.format.Part;
import io.streamlift.backup.format.SegmentWriter;
import io.streamlift.backup.format.Source;
import io.streamlift.backup.run.Pacer;
import io.streamlift.backup.run.Progress;
import io.streamlift.backup.run.Workers;
import io.streamlift.client.Admin;
import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.GoodBackup;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.StreamEntry;
import io.streamlift.protocol.stream.StreamName;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Writes one generation of a backup. It lists the streams, and copies from each one's leader what earlier runs have not saved. A run
 * that was killed counts as an earlier one, so resuming needs nothing more.
 */
public final class Backup {
    private static final int STREAMS_IN_SEGMENT = 10_000;

    /** More than one, so that a long stream does not hold up the streams after it. */
    private static final int SEGMENTS_AT_ONCE = 4;

    private static final int STREAMS_AT_ONCE_IN_SEGMENT = 64;

    private final StreamliftClient client;
    private final Pacer pacer;
    private final Progress progress;

    /** The quorums on which a stream has run out of time. */
    private final Set<NodeList> silentQuorums = ConcurrentHashMap.newKeySet();

    public Backup(StreamliftClient client, Pacer pacer, Progress progress) {
        this.client = client.waitingForRoom();
        this.pacer = pacer;
        this.progress = progress;
    }

    /** With {@code full} it copies everything again, so that the generation needs no earlier one. */
    public Generation create(BackupDirectory directory, String prefix, Part part, boolean full) {
        long begunMillis = System.currentTimeMillis();
        try (GenerationWriter writer =
                directory.begin(part, new Source(await(client.view()).cluster(), prefix), full)) {
            long clusterMillis = clusterMillis(client);
            BackupClocks clocks = BackupClocks.of(System.currentTimeMillis(), clusterMillis);
            clocks.warning().ifPresent(progress::note);
            writer.setClocks(clocks);
            LongSupplier timeOfDay = laterOf(System::currentTimeMillis, clusterMillis);
            EarlierStreams earlier = writer.earlierStreams();
            AtomicInteger segments = new AtomicInteger();
            Workers.run(SEGMENTS_AT_ONCE, workers -> {
                Listing.under(client, prefix)
                        .filter(listed -> part.holds(listed.stream()))
                        .gather(Gatherers.windowFixed(AdminRequest.ListByPrefix.MAX_LIMIT))
                        .flatMap(listed -> prepare(listed, earlier, full, timeOfDay))
                        .gather(Gatherers.windowFixed(STREAMS_IN_SEGMENT))
                        .forEach(streams -> {
                            int number = segments.getAndIncrement();
                            workers.start(() -> writer.writeSegment(number, segment -> save(streams, segment)));
                        });
            });
            // Last, so that it knows of as many revocations as it can.
            writer.setSettings(SettingsBackup.read(client.admin(), prefix, writer.earlierSettings(), progress));
            Generation written = writer.finish(begunMillis, false, List.of());
            if (progress.counts().failed() == 0) {
                report(
                        client.admin(),
                        new GoodBackup(GoodBackup.Kind.STREAMS, prefix, begunMillis),
                        part,
                        progress::note);
            }
            return written;
        }
    }

    /** Tells the cluster, for its metrics. The backup is good whether or not that works. */
    public static void report(Admin admin, GoodBackup backup, Part part, Consumer<String> warn) {
        try {
            await(admin.reportBackup(backup, part.number(), part.count()));
        } catch (StreamliftException e) {
            warn.accept("All is saved, but the cluster's metrics may not show that: " + e.getMessage());
        }
    }

    private Stream<StreamBackup> prepare(
            List<StreamEntry> listed, EarlierStreams earlier, boolean full, LongSupplier timeOfDay) {
        List<StreamName> names = listed.stream().map(StreamEntry::stream).toList();
        Set<StreamName> withMetadata = await(client.admin().findMetadata(names));
        var facts = await(client.admin().send(new AdminRequest.GetBackupFacts(names), RegistryReply.BackupFacts.class));
        return IntStream.range(0, listed.size())
                .mapToObj(i -> new StreamBackup(
                        listed.get(i),
                        Math.max(
                                listed.get(i).record().factor(), facts.factors().get(i)),
                        withMetadata.contains(names.get(i)),
                        earlier.find(names.get(i)),
                        full,
                        timeOfDay));
    }

    /** The cluster's time of day. */
    static long clusterMillis(StreamliftClient client) {
        return await(client.admin().send(new AdminRequest.GetBackupFacts(List.of()), RegistryReply.BackupFacts.class))
                .wallMillis();
    }

    /** This machine's clock may be the slow one that stamped the events, and would then find their times right. */
    public static LongSupplier laterOf(LongSupplier ownClock, long registryMillis) {
        long slowMillis = Math.max(0, registryMillis - ownClock.getAsLong());
        return () -> ownClock.getAsLong() + slowMillis;
    }

    private void save(List<StreamBackup> streams, SegmentWriter segment) {
        ClusterView view = await(client.view());
        Workers.run(STREAMS_AT_ONCE_IN_SEGMENT, workers -> {
            streams.forEach(stream -> workers.start(() -> save(stream, segment, view)));
        });
    }

    private void save(StreamBackup stream, SegmentWriter segment, ClusterView view) {
        StreamName name = stream.listed().stream();
        NodeList quorum = stream.listed().record().quorum();
        segment.add(name, stream::saved);
        // A dead node may hold a million streams, and waiting out the deadline for each would take hours.
        if (!stream.listed().record().retention().deleted()
                && silentQuorums.contains(quorum)
                && !quorum.majority(view::isUp)) {
            fail(stream, segment, "its nodes are down");
            return;
        }
        try {
            stream.update(
                    new PacedStream(
                            client, name, pacer, stream.listed().record().epoch()),
                    segment,
                    progress);
            progress.streamEnded(name.toString(), stream.saved().shortfall());
        } catch (StreamliftException e) {
            if (e.code() == ErrorCode.DENIED) {
                throw e;
            }
            if (e.code() != ErrorCode.LOST) {
                silentQuorums.add(quorum);
            }
            fail(stream, segment, String.valueOf(e.getMessage()));
        } catch (BackupException e) {
            fail(stream, segment, String.valueOf(e.getMessage()));
        }
    }

    private void fail(StreamBackup stream, SegmentWriter segment, String reason) {
        stream.fail(reason, segment);
        progress.streamFailed(stream.listed().stream().toString(), reason);
    }
}
