package io.streamlift.feed.core;

import io.streamlift.feed.item.FeedItem;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One worker of one incarnation of a consumer group. Each partition has a {@link Lease} for the group. A worker takes every lease that is
 * free, and now and then asks for one of a worker that has two more than itself, so the workers come to share the partitions with no
 * coordinator.
 */
public final class GroupWorker {
    /** Long enough for every lease to have been read again. */
    private static final long BALANCE_MILLIS = 3_000;

    private static final long SETTING_CHECK_MILLIS = 5_000;
    private static final long JOIN_AGAIN_MILLIS = 100;

    /**
     * Which group it works for.
     *
     * @param prefix of the streams that the group follows. It never changes
     * @param fromStart whether a group that is new begins with the oldest notice that is kept, and not with the next
     * @param window about how many streams a worker that has every partition may be reading or handling at once
     * @param incarnation the only one that it may work for, or {@link #ANY}
     */
    public record Group(String name, String prefix, boolean fromStart, int window, long incarnation) {
        /** It joins the group of that name, and creates one if there is none. */
        public static final long ANY = 0;

        public Group(String name, String prefix, boolean fromStart, int window) {
            this(name, prefix, fromStart, window, ANY);
        }

        boolean mayCreate() {
            return incarnation == ANY;
        }
    }

    private final Driver driver;
    private final FeedSetting feed;
    private final Group group;
    private final Handler application;
    private final Handler handler;
    private final long self;
    private final GroupJoin join;
    private final GroupStreams streams;
    private final WorkerMemory memory;
    private final WorkerContext context;
    private final VouchWatch vouches = new VouchWatch();
    private final ArrayDeque<Runnable> afterClosing = new ArrayDeque<>();

    /** None until it has joined the group. */
    private List<Share> shares = List.of();

    private long incarnation;
    private int releasing;
    private long balanceDueMillis;
    private long joinDueMillis = Long.MIN_VALUE;
    private long settingDueMillis = Long.MIN_VALUE;
    private boolean takesAll;
    private boolean exists;
    private boolean stopped;
    private boolean broken;

    /** A group that this worker makes is not told of the first {@code vouchesSoFar}, unless it begins from the start. */
    public GroupWorker(Driver host, FeedSetting feed, int vouchesSoFar, Group group, Room room, Handler application) {
        driver = host.guardedBy(this::runGuarded);
        this.application = application;
        this.feed = feed;
        this.group = group;
        handler = new Handler() {
            @Override
            public void handle(FeedItem item, Receipt receipt) {
                application.handle(item, receipt);
            }

            @Override
            public void groupExists() {
                application.groupExists();
            }

            @Override
            public void failed(Response.Failure failure) {
                if (!stopped) {
                    close(() -> {});
                    application.failed(failure);
                }
            }
        };
        memory = new WorkerMemory(room, group.window());
        int maxSteps = Math.max(1, group.window() / feed.partitions());
        NoticeHandler notices = application instanceof NoticeHandler own ? own : null;
        context = new WorkerContext(
                driver, feed, handler, notices, maxSteps, vouches, new Pacer(driver), new ReadWindow(), memory);
        join = new GroupJoin(driver, feed, group, vouchesSoFar, notices != null);
        streams = new GroupStreams(driver, feed, group.name());
        self = driver.newOwner();
    }

    /** The memory that a worker of that feed may use without asking its {@link Room}. */
    public static long leastBytes(FeedSetting feed) {
        return WorkerMemory.FIRST_BYTES + feed.partitions() * PartitionReader.maxArrivedBytes(feed);
    }

    public void tick() {
        runGuarded(this::advance);
    }

    private void advance() {
        if (!stopped && driver.nowMillis() >= joinDueMillis) {
            attemptJoin();
        }
        if (memory.tick()) {
            shares.forEach(Share::forgetFinished);
        }
        if (!stopped && !exists && !shares.isEmpty() && shares.stream().allMatch(share -> share.lease.hasLooked())) {
            exists = true;
            balanceDueMillis = driver.nowMillis() + BALANCE_MILLIS;
            handler.groupExists();
        }
        for (int i = 0; i < shares.size() && !stopped; i++) {
            shares.get(i).tick(exists);
        }
        if (!stopped && exists && driver.nowMillis() >= balanceDueMillis) {
            balanceDueMillis = driver.nowMillis() + BALANCE_MILLIS;
            balance();
            checkRecord();
        }
        if (!stopped && driver.nowMillis() >= settingDueMillis) {
            settingDueMillis = driver.nowMillis() + SETTING_CHECK_MILLIS;
            long question = vouches.ask();
            driver.client()
                    .administer(
                            new AdminRequest.GetFeed(),
                            StreamEnd.TIMEOUT_MILLIS,
                            driver.guarded(answer -> takeSetting(question, answer)));
        }
    }

    /** That of the group, once it exists. */
    public long incarnation() {
        return incarnation;
    }

    /** How many partitions it holds now. */
    public int partitionsHeld() {
        return (int) shares.stream().filter(share -> share.lease.isHeld()).count();
    }

    /** Makes one attempt to take each partition, for a new worker that knows that the group's others have ended. */
    public void takeAll() {
        takesAll = true;
    }

    /** Whether this worker has handled all notices of the partition before that position, of which the last was stored at that time. */
    public boolean hasHandled(int partition, long end, long storedMillis) {
        return !shares.isEmpty() && shares.get(partition).hasHandled(end, storedMillis);
    }

    /** Hands over nothing more. It saves each checkpoint and frees each lease once the application has finished that partition's items. */
    public void close(Runnable done) {
        afterClosing.add(done);
        if (!stopped) {
            stopped = true;
            releasing = shares.size();
            for (Share share : shares) {
                runGuarded(() -> share.close(() -> {
                    releasing--;
                    runIfClosed();
                }));
            }
        }
        runIfClosed();
    }

    /** A worker that is closing waits for the application no longer. */
    public void releaseNow() {
        runGuarded(() -> shares.forEach(Share::release));
    }

    /**
     * A worker goes by what its group's token has written, on a thread that serves other callers too, and in a node a thread that dies ends
     * the process. So a throw ends only this worker. It may have left its progress half changed, so that is not saved.
     */
    private void runGuarded(Runnable task) {
        if (broken) {
            return;
        }
        try {
            task.run();
        } catch (RuntimeException e) {
            broken = true;
            stopped = true;
            shares.forEach(Share::abandon);
            releasing = 0;
            application.broke(e);
            runIfClosed();
        }
    }

    private void attemptJoin() {
        joinDueMillis = Long.MAX_VALUE;
        join.attempt().whenDone(this::joined, failure -> {
            joinDueMillis = driver.nowMillis() + JOIN_AGAIN_MILLIS;
            failUnlessPassing(failure);
        });
    }

    private void joined(long found) {
        if (stopped) {
            return;
        }
        incarnation = found;
        shares = IntStream.range(0, feed.partitions())
                .mapToObj(index -> new Share(context, group, found, self, index, this::isAtWork))
                .toList();
        if (takesAll) {
            shares.forEach(share -> share.lease.steal());
        }
    }

    /** The leases nearly always show a deletion first, but one that fails halfway may have reached none of them. */
    private void checkRecord() {
        streams.head().whenDone(this::takeRecord, this::failUnlessPassing);
    }

    private void takeRecord(GroupStreams.Head head) {
        if (head.fault() != null) {
            handler.failed(head.fault());
        } else if (head.record() != null && !head.record().isLiveAs(incarnation)) {
            handler.failed(Failures.deleted(group.name()));
        }
    }

    private void failUnlessPassing(Response.Failure failure) {
        if (!Failures.mayPass(failure)) {
            handler.failed(failure);
        }
    }

    private boolean isAtWork() {
        return shares.stream().anyMatch(Share::isAtWork);
    }

    private void takeSetting(long question, Response answer) {
        vouches.ended(question);
        if (answer instanceof Response.Administered administered
                && administered.reply() instanceof RegistryReply.Feed present) {
            if (present.setting().id() == feed.id()) {
                vouches.answered(question, present.vouches());
            } else {
                handler.failed(Failures.of(ErrorCode.DELETED, "the feed has been disabled"));
            }
        }
    }

    private void runIfClosed() {
        while (releasing == 0 && !afterClosing.isEmpty()) {
            afterClosing.remove().run();
        }
    }

    private void balance() {
        Map<Long, List<Share>> byOwner = shares.stream()
                .collect(Collectors.groupingBy(share -> share.lease.nextOwner(), TreeMap::new, Collectors.toList()));
        int own = byOwner.getOrDefault(self, List.of()).size();
        byOwner.remove(LeaseEvent.NOBODY);
        byOwner.values().stream()
                .max(Comparator.comparingInt(List::size))
                .filter(most -> most.size() >= own + 2)
                .ifPresent(
                        most -> most.get(driver.random().nextInt(most.size())).takeFromOwner());
    }
}
