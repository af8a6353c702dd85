package io.streamlift.node.recovery;

import io.streamlift.node.log.ReplicaState;
import io.streamlift.protocol.access.TokenInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.rebuild.Inventory;
import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.DamagedException;
import io.streamlift.storage.Identity;
import io.streamlift.storage.SealedState;
import io.streamlift.storage.WitnessStatement;
import io.streamlift.storage.disk.SetAsideDirectory;
import java.util.ArrayDeque;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Lists what a stopped node's directory holds, for the rebuild of a registry. It reads the replicas' states, and no history. */
public final class InventoryReader {
    private static final int STATES_IN_PAGE = 4_096;

    private final SetAsideDirectory files;
    private final Salvage salvage;
    private final Inventory head;

    /** Replays the journal in memory. Throws {@link IllegalArgumentException} if the directory cannot have an inventory. */
    public InventoryReader(SetAsideDirectory files, List<TokenInfo> revokedTokens) {
        this.files = files;
        Identity identity = files.identity();
        if (identity == null || identity.cluster() == null || identity.facts() == null) {
            throw new IllegalArgumentException(
                    "no node has run on this directory since `cluster finalize` raised the cluster to"
                            + " version 4. Use `streamlift backup salvage` instead");
        }
        salvage = new Salvage(
                files.states()::load, files.states()::loadOlder, files::readHistory, files::nextChunkBoundary);
        OptionalLong durableEnd = files.durableEnd();
        long journalEnd = files.replay(salvage::replay, _ -> {});
        List<WitnessStatement> statements = files.witnessed();
        head = new Inventory(
                identity.token(),
                identity.cluster(),
                new DiskWatermark(identity.node(), identity.boot(), journalEnd),
                durableEnd.orElse(0),
                files.clockMillis(identity),
                identity.facts(),
                identity.vacated(),
                files.heard(),
                statements.stream().map(WitnessStatement::reached).toList(),
                NodeList.of(statements.stream()
                        .filter(WitnessStatement::hasEvents)
                        .mapToInt(statement -> statement.disk().node())
                        .distinct()
                        .toArray()),
                durableEnd.isEmpty() || !files.hasAllTables(),
                revokedTokens);
    }

    public Inventory head() {
        return head;
    }

    /** Gives the entries in name order. Throws {@link DamagedException} if damage hides names. */
    public void forEach(Consumer<Inventory.Entry> action) {
        Queue<StreamName> journalled =
                new ArrayDeque<>(salvage.journalled().stream().sorted().toList());
        BiConsumer<StreamName, byte @Nullable []> visit = (stream, stored) -> {
            while (!journalled.isEmpty() && journalled.element().compareTo(stream) < 0) {
                action.accept(salvaged(journalled.remove()));
            }
            if (stream.equals(journalled.peek())) {
                action.accept(salvaged(journalled.remove()));
            } else {
                action.accept(stored == null ? salvaged(stream) : entryOf(ReplicaState.of(stream, stored)));
            }
        };
        StreamName after = null;
        do {
            after = visitPage(after, visit);
        } while (after != null);
        journalled.forEach(stream -> action.accept(salvaged(stream)));
    }

    /** Returns the name to go on after, or null at the end. A page with damage is visited by its names alone. */
    private @Nullable StreamName visitPage(
            @Nullable StreamName after, BiConsumer<StreamName, byte @Nullable []> visit) {
        List<SealedState> page;
        try {
            page = files.states().scan(after, STATES_IN_PAGE);
        } catch (DamagedException e) {
            List<StreamName> names = files.states().names(after, STATES_IN_PAGE);
            names.forEach(stream -> visit.accept(stream, null));
            return names.size() == STATES_IN_PAGE ? names.getLast() : null;
        }
        page.forEach(each -> visit.accept(each.stream(), each.state()));
        return SealedState.resumeAfter(page, STATES_IN_PAGE);
    }

    private Inventory.Entry salvaged(StreamName stream) {
        ReplicaState state = salvage.stateOf(stream);
        return state == null
                ? new Inventory.Entry(stream, salvage.lastKnownRecord(stream), true, false, true, false, 0)
                : entryOf(state);
    }

    private Inventory.Entry entryOf(ReplicaState state) {
        StreamRecord record = state.record();
        return new Inventory.Entry(
                state.stream(),
                record,
                state.hasLeft() || record.lists(head.node()),
                state.promised().joint() && state.promised().epoch() == record.epoch(),
                false,
                state.waitsFor().contains(head.node()),
                state.owedFactor());
    }
}
