package io.streamlift.feed.core;

import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.feed.Notice;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Carries notices from the nodes to the feed's partitions. It asks each node separately, stores what it is given, and only then confirms
 * each notice to all the nodes of its stream, in its next requests. It asks a node for no more while that node's last notices are unstored,
 * unless they wait for a partition that has stalled.
 *
 * <p>It keeps nothing that matters, since the nodes offer again whatever was not confirmed. So two collectors at once are safe, and the
 * lease only saves work.
 */
public final class Collector {
    static final long PERIOD_MILLIS = 250;

    private static final long VIEW_PERIOD_MILLIS = 2_000;
    private static final long NODE_TIMEOUT_MILLIS = 2_000;
    private static final long APPEND_TIMEOUT_MILLIS = 10_000;

    /** At most 300 bytes each, which keeps an append within its limit. */
    private static final int NOTICES_PER_APPEND = 10_000;

    /** A partition that has stored nothing for this long holds up no other. */
    private static final long STALLED_MILLIS = 1_000;

    /** Of all partitions that have stalled. Further notices for those are dropped, and the nodes' sweeps offer them again. */
    private static final int MAX_STALLED_NOTICES = 20_000;

    private static final class Source {
        final int node;
        final Map<StreamName, Notice.Confirmation> toConfirm = new LinkedHashMap<>();
        boolean asked;
        int unstored;

        Source(int node) {
            this.node = node;
        }
    }

    private record Taken(Notice.Offer offer, Source source) {}

    private static final class Partition {
        final StreamName stream;
        final ArrayDeque<Taken> unstored = new ArrayDeque<>();
        boolean appending;

        /** When it last stored notices, or was given one while it had none. */
        long progressMillis;

        /** While so, none of its notices counts among the unstored of a source. */
        boolean stalled;

        Partition(StreamName stream) {
            this.stream = stream;
        }
    }

    private final Driver driver;
    private final FeedSetting feed;
    private final Lease lease;
    private final Map<Integer, Source> sources = new TreeMap<>();
    private final List<Partition> partitions;
    private long dueMillis = Long.MIN_VALUE;
    private long viewDueMillis = Long.MIN_VALUE;
    private int stalledNotices;
    private boolean collecting;

    public Collector(Driver driver, FeedSetting feed) {
        this.driver = driver;
        this.feed = feed;
        partitions = IntStream.range(0, feed.partitions())
                .mapToObj(index -> new Partition(feed.partition(index)))
                .toList();
        lease = new Lease(driver, feed.collectorLease(), driver.newOwner(), new Lease.Holder() {
            @Override
            public void acquired(byte[] checkpoint) {
                collecting = true;
            }

            @Override
            public byte[] checkpoint() {
                return new byte[0];
            }

            @Override
            public void lost() {
                collecting = false;
            }

            @Override
            public void failed(Response.Failure failure) {
                // Several collectors are better than none.
                collecting = true;
            }
        });
    }

    public void tick() {
        lease.tick();
        if (lease.isFree()) {
            lease.take(new byte[0]);
        }
        // Most nodes have answered by the tick after they were asked, so their notices share an append.
        partitions.forEach(this::store);
        partitions.forEach(this::noteStall);
        ClusterView view = driver.client().knownView();
        long now = driver.nowMillis();
        if (!collecting || view == null || now < dueMillis) {
            return;
        }
        dueMillis = now + PERIOD_MILLIS;
        if (now >= viewDueMillis) {
            viewDueMillis = now + VIEW_PERIOD_MILLIS;
            driver.client()
                    .askNode(
                            NodeList.NOBODY,
                            id -> new Request.FetchView(id, view.version()),
                            NODE_TIMEOUT_MILLIS,
                            ignored -> {});
        }
        for (NodeInfo node : view.nodes()) {
            if (node.state() == NodeInfo.State.RETIRED) {
                sources.remove(node.id());
            } else {
                ask(sources.computeIfAbsent(node.id(), Source::new));
            }
        }
    }

    /** Frees the lease, so that another collector need not wait for it. The owner calls {@link #tick} no more. */
    public void close(Runnable done) {
        lease.release(done);
    }

    private void ask(Source source) {
        if (source.asked || source.unstored > 0) {
            return;
        }
        source.asked = true;
        List<Notice.Confirmation> confirmed = List.copyOf(source.toConfirm.values());
        source.toConfirm.clear();
        driver.client()
                .askNode(
                        source.node,
                        id -> new Request.Collect(id, feed.id(), confirmed),
                        NODE_TIMEOUT_MILLIS,
                        answer -> {
                            source.asked = false;
                            if (answer instanceof Response.Collected collected) {
                                collected.offers().forEach(offer -> take(offer, source));
                            }
                        });
    }

    private void take(Notice.Offer offer, Source source) {
        if (offer.notice().isEmpty()) {
            confirm(offer);
            return;
        }
        Partition partition = partitions.get(feed.partitionOf(offer.notice().stream()));
        if (partition.unstored.isEmpty()) {
            partition.progressMillis = driver.nowMillis();
        }
        if (!partition.stalled) {
            source.unstored++;
            partition.unstored.add(new Taken(offer, source));
        } else if (stalledNotices < MAX_STALLED_NOTICES) {
            stalledNotices++;
            partition.unstored.add(new Taken(offer, source));
        }
    }

    private void noteStall(Partition partition) {
        if (!partition.unstored.isEmpty() && driver.nowMillis() - partition.progressMillis >= STALLED_MILLIS) {
            setStalled(partition, true);
        }
    }

    private void setStalled(Partition partition, boolean stalled) {
        if (partition.stalled != stalled) {
            partition.stalled = stalled;
            stalledNotices += stalled ? partition.unstored.size() : -partition.unstored.size();
            partition.unstored.forEach(taken -> taken.source().unstored += stalled ? -1 : 1);
        }
    }

    private void store(Partition partition) {
        if (partition.appending || partition.unstored.isEmpty()) {
            return;
        }
        partition.appending = true;
        List<Notice> notices = partition.unstored.stream()
                .limit(NOTICES_PER_APPEND)
                .map(taken -> taken.offer().notice())
                .toList();
        EventBlock events = NoticeEvents.encode(notices, driver);
        driver.client().append(partition.stream, Request.ANY_POSITION, events, APPEND_TIMEOUT_MILLIS, answer -> {
            partition.appending = false;
            if (!(answer instanceof Response.Appended)) {
                return;
            }
            setStalled(partition, false);
            partition.progressMillis = driver.nowMillis();
            for (int i = 0; i < notices.size(); i++) {
                Taken stored = partition.unstored.remove();
                stored.source().unstored--;
                confirm(stored.offer());
            }
        });
    }

    /** A confirmation that finds no room is dropped, and the node's sweep asks for another. */
    private void confirm(Notice.Offer offer) {
        offer.nodes().stream().forEach(node -> {
            Source source = sources.get(node);
            if (source != null && source.toConfirm.size() < Request.Collect.MAX_CONFIRMED) {
                source.toConfirm.merge(offer.notice().stream(), offer.confirmation(), Collector::later);
            }
        });
    }

    private static Notice.Confirmation later(Notice.Confirmation waiting, Notice.Confirmation newer) {
        int order = Comparator.comparingInt(Notice::recoveryEpoch)
                .thenComparingLong(Notice::toExclusive)
                .thenComparingLong(Notice::firstKept)
                .compare(waiting.notice(), newer.notice());
        return order > 0 ? waiting : newer;
    }
}
