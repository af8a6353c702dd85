package io.streamlift.registry.rebuild;

import static io.streamlift.protocol.Invariants.check;

import io.streamlift.protocol.access.TokenInfo;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.Quorums;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.rebuild.Inventory;
import io.streamlift.protocol.rebuild.RegistryExport;
import io.streamlift.protocol.registry.RebuildStep;
import io.streamlift.protocol.stream.StreamMetadata;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a rebuild would make of some inventories and an export. Making it reads them all once and changes nothing, so whatever is wrong is
 * known before the first step. {@link #run} reads them again.
 */
public final class RebuildPlan {
    /** Lost streams are all counted, and this many are named. */
    private static final int MAX_NAMED = 20;

    private static final int NODES_IN_STEP = 64;

    /** With {@link #BYTES_BESIDE_NAME}, this keeps a step under the limit for a request, and its work to some tens of milliseconds. */
    private static final int STEP_BYTES = 384 << 10;

    /** What a stream counts as besides its name and its metadata, unless it has been recovered or restored. */
    private static final int BYTES_BESIDE_NAME = 128;

    private static final int BYTES_OF_RECOVERY = 384;

    /** Takes the steps to the registry. */
    public interface Sender {
        /** It may return before the step is made. */
        void send(RebuildStep step);

        /** Returns once all the steps so far have been made. */
        void await();
    }

    private final Roster roster;
    private final @Nullable Listing<RegistryExport, RegistryExport.Entry> export;
    private final FeedSetting feed;
    private final SlotVotes slots = new SlotVotes();
    private final SortedMap<Integer, String> obstacles;
    private final List<StreamName> firstLost = new ArrayList<>();
    private long feedKeepMillis = FeedSetting.DEFAULT_KEEP_MILLIS;
    private long streams;
    private long lost;
    private long awaitingReset;

    /**
     * Throws {@link IllegalArgumentException} if the listings do not belong together.
     *
     * @param without the ids of the nodes to retire, whether or not they have an inventory
     */
    public RebuildPlan(
            List<Listing<Inventory, Inventory.Entry>> inventories,
            @Nullable Listing<RegistryExport, RegistryExport.Entry> export,
            Set<Integer> without) {
        this.export = export;
        roster = new Roster(inventories, export == null ? null : export.head(), without);
        feed = roster.feed();
        new RecordMerge(roster, export)
                .forEach(
                        stream -> count(stream, false),
                        step -> count(
                                step.stream(),
                                !step.strandedWithout(this::isGone).isEmpty()));
        obstacles = roster.obstacles();
    }

    /** By id, why each of some nodes must be given another inventory or be left out. */
    public SortedMap<Integer, String> obstacles() {
        return obstacles;
    }

    /** The nodes that are left out, and may have held streams that nobody else knows of. */
    public List<String> givenUp() {
        return roster.givenUp();
    }

    /** Whether every acknowledged event and deletion is there, as long as there is no obstacle. */
    public boolean isWhole() {
        return lost == 0 && givenUp().isEmpty();
    }

    public long streams() {
        return streams;
    }

    /** How many streams will need a recovery, apart from those that are deleted for good. */
    public long lost() {
        return lost;
    }

    public List<StreamName> firstLost() {
        return firstLost;
    }

    public long awaitingReset() {
        return awaitingReset;
    }

    public FeedSetting feed() {
        return feed;
    }

    /**
     * The export's tokens, and those that any node knows to be revoked, so that no backup brings them back either. If the table has no
     * room for all, the revoked ones that the export lacks are left out.
     */
    public List<TokenInfo> tokens() {
        List<TokenInfo> exported = export == null ? List.of() : export.head().tokens();
        List<TokenInfo> all = TokenInfo.withRevocations(
                exported,
                roster.sources().stream()
                        .flatMap(each -> each.head().revokedTokens().stream())
                        .toList());
        Set<Long> exportedIds = exported.stream().map(TokenInfo::id).collect(Collectors.toSet());
        return all.stream()
                .sorted(Comparator.comparing(token -> !exportedIds.contains(token.id())))
                .limit(TokenInfo.MAX_IN_CLUSTER)
                .toList();
    }

    public List<NodeInfo> nodes() {
        return roster.nodes().stream().map(RebuildStep.Node::info).toList();
    }

    public void run(Sender sender) {
        check(obstacles.isEmpty(), "a rebuild has no obstacle");
        sender.send(new RebuildStep.Begin(roster.clusters(), feed));
        sender.await();
        roster.nodes().stream().gather(Gatherers.windowFixed(NODES_IN_STEP)).forEach(nodes -> {
            sender.send(new RebuildStep.Nodes(nodes));
            sender.await();
        });
        if (export != null) {
            sendSettings(export.head(), sender);
        }
        tokens().forEach(token -> sender.send(new RebuildStep.Token(token)));
        if (!givenUp().isEmpty()) {
            // A stream that only such a node knew would begin again at 0, and no subscriber may take it for the old
            // one.
            sender.send(new RebuildStep.RestoredPrefix(""));
        }
        sendStreams(sender);
        sender.await();
        sender.send(new RebuildStep.Open(streams, slots.quorums(), feedKeepMillis));
        sender.await();
    }

    private boolean isGone(int node) {
        return !roster.goesOn(node);
    }

    private void count(RebuildStep.Stream stream, boolean isStranded) {
        StreamRecord record = stream.record();
        streams++;
        roster.noteListed(record.nodes().stream().max().orElseThrow());
        awaitingReset += record.recovery().awaitsReset() ? 1 : 0;
        if ((isStranded || Quorums.isLost(record.quorum(), this::isGone))
                && !record.retention().deleted()
                && ++lost <= MAX_NAMED) {
            firstLost.add(stream.name());
        }
        slots.add(stream.name().slot(), record.quorum());
        if (FeedSetting.owns(stream.name())
                && IntStream.range(0, feed.partitions())
                        .mapToObj(feed::partition)
                        .anyMatch(stream.name()::equals)) {
            feedKeepMillis = record.retention().maxAgeMillis();
        }
    }

    private static void sendSettings(RegistryExport head, Sender sender) {
        sender.send(new RebuildStep.Settings(head.defaultFactor(), head.graceMillis()));
        head.defaults().forEach(limits -> sender.send(new RebuildStep.Default(limits)));
        head.factors().forEach(factor -> sender.send(new RebuildStep.Factor(factor)));
        head.restoredPrefixes().forEach(prefix -> sender.send(new RebuildStep.RestoredPrefix(prefix)));
    }

    private void sendStreams(Sender sender) {
        List<RebuildStep.Stream> batch = new ArrayList<>();
        int[] bytes = {0};
        Runnable flush = () -> {
            sender.send(new RebuildStep.Streams(List.copyOf(batch)));
            batch.clear();
            bytes[0] = 0;
        };
        Consumer<RebuildStep.Stream> gather = stream -> {
            batch.add(stream);
            bytes[0] += BYTES_BESIDE_NAME
                    + stream.name().utf8().length
                    + (stream.record().recovery().epoch() == 0 ? 0 : BYTES_OF_RECOVERY)
                    + (stream.metadata() == null
                            ? 0
                            : StreamMetadata.sizeOf(stream.metadata().event()));
            if (bytes[0] >= STEP_BYTES) {
                flush.run();
            }
        };
        new RecordMerge(roster, export).forEach(gather, sender::send);
        flush.run();
    }
}
