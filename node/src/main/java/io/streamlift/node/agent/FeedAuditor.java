package io.streamlift.node.agent;

import io.streamlift.node.outbox.FeedOutbox;
import io.streamlift.node.replica.ShardContext;
import io.streamlift.node.shard.Shards;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.storage.SealedState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells a mirror how far the feed is known to have this node's news (P12).
 *
 * <p>The outboxes speak for what the node has committed as a leader in this boot. They cannot speak for what they have dropped, nor for
 * the last events of a leader that has died, which only its followers have. An <i>audit</i> covers those. It seals every replica, lists
 * those that owe a notice, and ends once the feed has all that they held.
 */
final class FeedAuditor {
    private static final int PAGE = 128;

    /** An audit seals everything, so it must not follow the last at once. */
    private static final long PAUSE_MILLIS = 1_000;

    private final Shards shards;
    private final ShardContext home;

    /** That of the audit which ended last. */
    private FeedSetting auditedFeed = FeedSetting.NEVER;

    private long auditedMillis;
    private long dueMillis = Long.MIN_VALUE;
    private boolean auditing;
    private long retiredNodes = -1;
    private long retiredMillis;

    FeedAuditor(Shards shards) {
        this.shards = shards;
        home = shards.home();
    }

    /** It is called on the first loop, and answers there. */
    void answer(Request.AskFeedLag question, Consumer<Response> answer) {
        FeedSetting feed = home.membership.feed();
        if (!feed.isOn() || !feed.equals(question.feed())) {
            answer.accept(new Response.Failure(question.id(), ErrorCode.REFUSED, "it does not know that feed"));
            return;
        }
        if (question.audit() && !auditing && home.nowMillis() >= dueMillis) {
            audit(feed);
        }
        ClusterView view = home.membership.view();
        noteRetirements(view);
        List<FeedOutbox.Ages> all = new ArrayList<>();
        shards.ask(
                (shard, done) -> {
                    FeedOutbox.Ages ages =
                            shard.context().feedOutbox.ages(shard.context().nowMillis());
                    home.host.execute(() -> all.add(ages));
                    done.run();
                },
                () -> {
                    long offeredMillis = 0;
                    long droppedMillis = home.nowMillis() - retiredMillis;
                    for (FeedOutbox.Ages ages : all) {
                        offeredMillis = Math.max(offeredMillis, ages.offeredMillis());
                        droppedMillis = Math.min(droppedMillis, ages.droppedMillis());
                    }
                    long ageMillis =
                            auditedFeed.equals(feed) ? home.nowMillis() - auditedMillis : Response.FeedLag.NEVER;
                    answer.accept(new Response.FeedLag(
                            question.id(), view.version(), offeredMillis, droppedMillis, ageMillis));
                });
    }

    /** A retired node never says what it had yet to offer. The first question counts too, and so stands for this node's start. */
    private void noteRetirements(ClusterView view) {
        long count =
                view.nodes().stream().filter(node -> view.isRetired(node.id())).count();
        if (count != retiredNodes) {
            retiredNodes = count;
            retiredMillis = home.nowMillis();
        }
    }

    private void audit(FeedSetting feed) {
        auditing = true;
        long begunMillis = home.nowMillis();
        Runnable finish = () -> {
            auditing = false;
            auditedFeed = feed;
            auditedMillis = begunMillis;
            dueMillis = home.nowMillis() + PAUSE_MILLIS;
        };
        shards.ask(
                (shard, done) -> shard.context().sealer.sealAll(done),
                () -> page(
                        null,
                        () -> shards.ask((shard, paid) -> shard.feedDebts().oncePaid(paid), finish)));
    }

    private void page(@Nullable StreamName after, Runnable listed) {
        home.storage.scanUnsettled(
                after,
                PAGE,
                states -> shards.share(
                        states,
                        SealedState::stream,
                        (shard, share, done) -> shard.feedDebts().add(share, done),
                        () -> {
                            StreamName resumeAfter = SealedState.resumeAfter(states, PAGE);
                            if (resumeAfter == null) {
                                listed.run();
                            } else {
                                page(resumeAfter, listed);
                            }
                        }));
    }
}
