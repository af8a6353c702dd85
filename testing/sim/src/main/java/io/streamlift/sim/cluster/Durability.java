package io.streamlift.sim.cluster;

import io.streamlift.node.log.LogSlice;
import io.streamlift.node.log.Run;
import io.streamlift.node.peer.StreamMessage;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.sim.world.Dice;
import io.streamlift.sim.world.Violation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/**
 * P1 from the inside. Whatever a node shows a client must, at that very step, be flushed on a majority of the registry's
 * present quorum; so must all that was shown before, at the step of a promotion. That catches an early acknowledgement
 * or an early promotion even if no crash follows.
 *
 * <p>Each look runs a recovery on a copy of each disk, so random runs look only now and then, and less as disks fill.
 */
final class Durability {
    private static final double ANSWER_SAMPLE = 0.03;
    private static final double PROMOTION_SAMPLE = 0.5;
    private static final long BUDGET_BYTES = 16 << 20;

    private final SimulatedCluster cluster;
    private final Dice dice;
    private boolean thorough;
    private long examinedBytes;

    Durability(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.dice = cluster.world().forkDice();
    }

    /** Looks at every chance, until the budget is spent. */
    void beThorough() {
        thorough = true;
    }

    /** A node is sending a client word that these events, from that position on, are in the stream. */
    void shown(SimStream stream, long firstPosition, EventBlock events) {
        if (events.count() > 0 && shouldLook(ANSWER_SAMPLE)) {
            requireOnMajority(stream, firstPosition + events.count() - 1, Autopsy.lastId(events), new HashMap<>());
        }
    }

    void promoted(SimStream stream) {
        if (shouldLook(PROMOTION_SAMPLE)) {
            requireKnownEnd(stream, new HashMap<>());
        }
    }

    /** Examines every disk whole: each committed event must be the one that clients were shown at its position. */
    void requireAll() {
        Map<Integer, Autopsy> autopsies = new HashMap<>();
        for (SimStream stream : cluster.streams()) {
            requireKnownEnd(stream, autopsies);
            stream.record().quorum().stream()
                    .filter(node -> !cluster.excuses().isHarmed(node))
                    .forEach(node -> requireAgreement(stream, node, autopsy(node, autopsies)));
        }
    }

    /** A node is sending another a message. Where a piece of the log ends, the other's copy may end for good. */
    void sent(SimNode target, StreamMessage message) {
        LogSlice slice = switch (message.body()) {
            case StreamMessage.Replicate replicate -> replicate.slice();
            case StreamMessage.Fetched fetched -> fetched.slice();
            default -> null;
        };
        if (slice == null) {
            return;
        }
        for (Run run : slice.runs()) {
            if (run.events().count() > 0) {
                UUID last = Autopsy.lastId(run.events());
                cluster.stream(message.stream()).history().mayEndWith(last, () -> run + ", sent to " + target + ",");
            }
        }
    }

    /** Neither the log on that disk, as recovery finds it, nor its committed part may end inside an append. */
    static void requireWholeAppends(SimStream stream, int node, Autopsy disk) {
        for (long end : new long[] {disk.committedEnd(stream.name()), disk.end(stream.name())}) {
            if (end > disk.floor(stream.name())) {
                disk.ids(stream.name(), end - 1, end)
                        .forEach(id -> stream.history().mayEndWith(id, () -> "node " + node + "'s log to " + end));
            }
        }
    }

    /** P8's other half. Says which replica still stores events that have been gone for long enough, if any does. */
    Optional<String> unreclaimed() {
        Map<Integer, Autopsy> autopsies = new HashMap<>();
        for (SimStream stream : cluster.streams()) {
            long gone = stream.history().keeping().reclaimableBelow();
            if (gone == 0 || stream.needsRecovery()) {
                continue;
            }
            NodeList sound =
                    stream.record().quorum().filter(node -> !cluster.excuses().isHarmed(node));
            int hoarder = sound.first(node -> autopsy(node, autopsies).floor(stream.name()) < gone
                    || autopsy(node, autopsies).hasChunkBelow(stream.name(), gone));
            if (hoarder != NodeList.NOBODY) {
                return Optional.of("%s: node %d still stores events below %d; its floor is %d"
                        .formatted(
                                stream,
                                hoarder,
                                gone,
                                autopsy(hoarder, autopsies).floor(stream.name())));
            }
            cluster.count("space_checks");
        }
        return Optional.empty();
    }

    private boolean shouldLook(double sample) {
        double budgetLeft = 1 - (double) examinedBytes / BUDGET_BYTES;
        return thorough ? examinedBytes < 16 * BUDGET_BYTES : dice.chance(sample * budgetLeft);
    }

    private void requireKnownEnd(SimStream stream, Map<Integer, Autopsy> autopsies) {
        long last = stream.history().knownEnd() - 1;
        UUID id = stream.history().idAt(last);
        if (id != null) {
            requireOnMajority(stream, last, id, autopsies);
        }
    }

    private void requireOnMajority(SimStream stream, long position, UUID id, Map<Integer, Autopsy> autopsies) {
        NodeList quorum = stream.record().quorum();
        NodeList holders = quorum.filter(node -> cluster.excuses().isHarmed(node)
                || autopsy(node, autopsies)
                        .ids(stream.name(), position, position + 1)
                        .contains(id));
        quorum.stream()
                .filter(node -> !cluster.excuses().isHarmed(node))
                .forEach(node -> requireWholeAppends(stream, node, autopsy(node, autopsies)));
        cluster.count("durability_checks");
        if (!quorum.majority(holders::contains)
                && (holders.isEmpty() || !awaitsFirstMark(stream, autopsies))
                && stream.history().isChecked(position)
                && !stream.history().keeping().mayBeGoneBelow(position + 1, 0)) {
            throw new Violation(
                    "P1",
                    "%s: event %d was shown to a client, but of the quorum %s it is durable only on %s"
                            .formatted(stream, position, quorum, holders));
        }
    }

    /**
     * After an exclusion, every member that stayed is needed until a majority has a mark of that epoch, so one holder is enough. The registry
     * must know of that.
     */
    private boolean awaitsFirstMark(SimStream stream, Map<Integer, Autopsy> autopsies) {
        int epoch = cluster.exclusions().lastEpochOf(stream);
        SimRegistry registry = cluster.registry();
        return epoch > 0
                && (!registry.hasFifthVersion()
                        || registry.lastExclusionOf(stream).awaitsMark())
                && !stream.record()
                        .quorum()
                        .majority(node -> autopsy(node, autopsies)
                                        .last(stream.name())
                                        .ballot()
                                        .epoch()
                                >= epoch);
    }

    private static void requireAgreement(SimStream stream, int node, Autopsy disk) {
        requireWholeAppends(stream, node, disk);
        long end = disk.committedEnd(stream.name());
        long floor = disk.floor(stream.name());
        if (!stream.history().keeping().mayBeGoneBelow(floor, Long.MAX_VALUE)) {
            throw new Violation("P1", "%s: node %d has let go of all below %d".formatted(stream, node, floor));
        }
        List<UUID> ids = disk.ids(stream.name(), floor, end);
        if (floor + ids.size() < end) {
            throw new Violation(
                    "P1", "%s: node %d lacks its committed event %d".formatted(stream, node, floor + ids.size()));
        }
        for (long position = floor; position < end; position++) {
            UUID id = stream.history().idAt(position);
            if (id != null && !id.equals(ids.get((int) (position - floor)))) {
                throw new Violation(
                        "P2", "%s: node %d committed another event at %d".formatted(stream, node, position));
            }
        }
    }

    private Autopsy autopsy(int node, Map<Integer, Autopsy> autopsies) {
        return autopsies.computeIfAbsent(node, _ -> {
            SimDisk disk = cluster.machineOf(node).disk();
            examinedBytes += disk.usedBytes();
            return disk.autopsy();
        });
    }
}
