package io.streamlift.backup.mirror;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Asks every node of the source up to which moment the feed has all that was acknowledged. Nodes give ages by their own timers, which are
 * counted back from when they were asked, so no two clocks need agree.
 *
 * <p>Once a node has dropped news, any replica may be the only one that has it. The moment then stays at the earliest of all the nodes'
 * audits, until each has made one that began after the drop. A node that does not answer holds it too, until it is retired.
 */
final class SourceNodes {
    /** A node is named once it is this far behind. */
    private static final long NAMED_MILLIS = 5_000;

    private static final int MAX_NAMED = 10;

    private record Answer(NodeInfo node, Response response, long answeredMillis) {}

    private final MirrorContext context;
    private final Set<Integer> toAudit = new HashSet<>();
    private @Nullable ClusterView view;
    private long provenMillis;
    private String holdUp = "";

    SourceNodes(MirrorContext context) {
        this.context = context;
        provenMillis = context.nowMillis();
    }

    /** Whether the nodes know the question. Until then an answer shows only that they are alive. */
    boolean canTell() {
        return context.sourceVersion().isFifth();
    }

    /** Which nodes have kept the moment from advancing for some time, and how; or empty. */
    String holdUp() {
        return context.nowMillis() - provenMillis < NAMED_MILLIS ? "" : holdUp;
    }

    /** Gives the moment, unless the answers show none. */
    CompletableFuture<OptionalLong> ask() {
        ClusterView known = view;
        if (known == null) {
            return fetchView(NodeList.NOBODY);
        }
        long askedMillis = context.nowMillis();
        List<CompletableFuture<Answer>> answers = known.nodes().stream()
                .filter(node -> !known.isRetired(node.id()))
                .map(node -> ask(node, known.version()))
                .toList();
        return CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
                .thenCompose(_ -> judge(
                        known, answers.stream().map(CompletableFuture::join).toList(), askedMillis));
    }

    private CompletableFuture<Answer> ask(NodeInfo node, long viewVersion) {
        boolean canTell = canTell();
        boolean audit = toAudit.contains(node.id());
        return context.source()
                .askNode(
                        node.id(),
                        id -> canTell
                                ? new Request.AskFeedLag(id, context.feed(), audit)
                                : new Request.FetchView(id, viewVersion))
                .thenApply(response -> new Answer(node, response, context.nowMillis()));
    }

    private CompletableFuture<OptionalLong> judge(ClusterView known, List<Answer> answers, long askedMillis) {
        Answer newest = null;
        for (Answer each : answers) {
            newest = newest == null || viewVersionOf(each) > viewVersionOf(newest) ? each : newest;
        }
        if (newest != null && viewVersionOf(newest) > known.version()) {
            return fetchView(newest.node.id());
        }
        List<Answer> silent =
                answers.stream().filter(each -> viewVersionOf(each) < 0).toList();
        if (!silent.isEmpty()) {
            holdUp = "these nodes of the source do not answer: " + namesOf(silent);
        }
        // Only a node that has the view has counted the retirements in it.
        if (!silent.isEmpty() || newest == null || viewVersionOf(newest) < known.version()) {
            return silent.size() == answers.size() ? fetchView(NodeList.NOBODY) : completedFuture(OptionalLong.empty());
        }
        long millis = momentOf(answers, askedMillis);
        provenMillis = Math.max(provenMillis, millis);
        return completedFuture(OptionalLong.of(millis));
    }

    private long momentOf(List<Answer> answers, long askedMillis) {
        long droppedMillis = Long.MIN_VALUE;
        for (Answer each : answers) {
            if (each.response instanceof Response.FeedLag lag) {
                droppedMillis = Math.max(droppedMillis, each.answeredMillis - lag.droppedMillis());
            }
        }
        long offeredMillis = askedMillis;
        long auditedMillis = askedMillis;
        List<Answer> late = new ArrayList<>();
        toAudit.clear();
        for (Answer each : answers) {
            if (each.response instanceof Response.FeedLag lag) {
                offeredMillis = Math.min(offeredMillis, askedMillis - lag.offeredMillis());
                auditedMillis = Math.min(auditedMillis, askedMillis - lag.auditedMillis());
                if (askedMillis - lag.auditedMillis() <= droppedMillis) {
                    toAudit.add(each.node.id());
                }
                if (toAudit.contains(each.node.id()) || lag.offeredMillis() >= NAMED_MILLIS) {
                    late.add(each);
                }
            }
        }
        holdUp = late.isEmpty() ? "" : "the source's feed may lack news of these nodes: " + namesOf(late);
        return toAudit.isEmpty() ? offeredMillis : auditedMillis;
    }

    private CompletableFuture<OptionalLong> fetchView(int node) {
        return context.source().askNode(node, Request.FetchView::new).thenApply(answer -> {
            if (answer instanceof Response.View fetched
                    && (view == null || fetched.view().version() > view.version())) {
                view = fetched.view();
            }
            return OptionalLong.empty();
        });
    }

    /** Negative if the node gave no answer. */
    private static long viewVersionOf(Answer answer) {
        return switch (answer.response) {
            case Response.FeedLag lag -> lag.viewVersion();
            case Response.View whole -> whole.view().version();
            case Response.ViewChanged changed -> changed.change().version();
            default -> -1;
        };
    }

    private static String namesOf(List<Answer> answers) {
        return answers.stream().limit(MAX_NAMED).map(each -> each.node.name()).collect(Collectors.joining(", "))
                + (answers.size() > MAX_NAMED ? ", and " + (answers.size() - MAX_NAMED) + " more" : "");
    }
}
