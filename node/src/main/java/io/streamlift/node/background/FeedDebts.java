package io.streamlift.node.background;

import io.streamlift.node.log.Announced;
import io.streamlift.node.log.ReplicaState;
import io.streamlift.node.loop.Countdown;
import io.streamlift.node.row.RowTable;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.feed.Notice;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.SealedState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One shard's part of an audit of the feed. It watches replicas that owed a notice, until the feed has what they held at that time. */
public final class FeedDebts {
    /** With more, the audit waits for these before it lists others. */
    private static final int MAX_DEBTS = 4_096;

    /** A notice takes one collection to be stored, and another to be confirmed. */
    private static final long CHECK_MILLIS = 250;

    private static final int CHECKS_PER_PROMPT = 4;

    private record Debt(StreamRecord record, long end) {
        boolean isPaidBy(Announced announced) {
            return announced.position() >= end && announced.covers(record);
        }
    }

    private final BackgroundContext shard;
    private final FeedSource source;
    private final Map<StreamName, Debt> debts = new LinkedHashMap<>();

    public FeedDebts(BackgroundContext shard, FeedSource source) {
        this.shard = shard;
        this.source = source;
    }

    /** Runs the task once there is room for more. */
    public void add(List<SealedState> states, Runnable done) {
        for (SealedState sealed : states) {
            ReplicaState state = ReplicaState.of(sealed.stream(), sealed.state());
            if (source.isOwedBy(state)) {
                debts.put(
                        state.stream(),
                        new Debt(state.record(), state.log().last().position()));
            }
        }
        if (debts.size() < MAX_DEBTS) {
            done.run();
        } else {
            oncePaid(done);
        }
    }

    public void oncePaid(Runnable done) {
        check(1, done);
    }

    private void check(int round, Runnable done) {
        Runnable one = Countdown.of(debts.size(), () -> {
            if (debts.isEmpty()) {
                done.run();
            } else {
                shard.host.schedule(CHECK_MILLIS, () -> check(round + 1, done));
            }
        });
        boolean prompts = round % CHECKS_PER_PROMPT == 0;
        new LinkedHashMap<>(debts).forEach((stream, debt) -> check(stream, debt, prompts, one));
    }

    private void check(StreamName stream, Debt debt, boolean prompts, Runnable done) {
        // A row is not unfolded for a debt that the next collections will pay.
        int row = shard.rows.peek(stream);
        Notice next = row == RowTable.NONE ? null : shard.rows.noticeOf(row, stream);
        if (next != null && (next.from() >= debt.end || !prompts)) {
            if (next.from() >= debt.end) {
                debts.remove(stream);
            }
            done.run();
            return;
        }
        shard.cache.with(stream, replica -> {
            ReplicaState state = replica.state();
            if (!source.isOwedBy(state) || debt.isPaidBy(state.announced())) {
                debts.remove(stream);
                done.run();
            } else if (prompts) {
                source.prompt(state, done);
            } else {
                done.run();
            }
        });
    }
}
