package io.streamlift.feed.core;

import io.streamlift.client.core.RetentionChange;
import io.streamlift.feed.item.FeedItem;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.wire.MalformedException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One worker of a consumer group. Each partition has a {@link Lease} for the group. A worker takes every lease that is free, and now and
 * then one from a worker that has two more than itself, so the workers come to share the partitions with no coordinator.
 */
public final class GroupWorker {
    /** Long enough for every lease to have been read again. */
    private static final long BALANCE_MILLIS = 3_000;

    private static final long SETTING_CHECK_MILLIS = 5_000;
    private static final long TIMEOUT_MILLIS = 3_000;

    /**
     * Which group it works for.
     *
     * @param prefix of the streams that the group follows. It never changes
     * @param fromStart whether a group that is new begins with the oldest notice that is kept, and not with the next
     * @param window about how many streams a worker that has every partition may be reading or handling at once
     */
    public record Group(String name, String prefix, boolean fromStart, int window) {}

    private final Driver driver;
    private final FeedSetting feed;
    private final Group group;
    private final Handler handler;
    private final long self;
    private final int vouchesAtStart;
    private final List<Share> shares;
    private final WorkerMemory memory;
    private final WorkerContext context;
    private final VouchWatch vouches = new VouchWatch();
    private final ArrayDeque<Runnable> afterClosing = new ArrayDeque<>();
    private int releasing;
    private long balanceDueMillis;
    private long settingDueMillis = Long.MIN_VALUE;
    private boolean exists;
    private boolean stopped;

    /** A group that this worker makes is not told of the first {@code vouchesSoFar}, unless it begins from the start. */
    public GroupWorker(Driver driver, FeedSetting feed, int vouchesSoFar, Group group, Room room, Handler application) {
        vouchesAtStart = group.fromStart() ? 0 : vouchesSoFar;
        this.driver = driver;
        this.feed = feed;
        this.group = group;
        handler = new Handler() {
            @Override
            public void handle(FeedItem item, Runnable handled) {
                application.handle(item, handled);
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
        context = new WorkerContext(driver, feed, handler, notices, maxSteps, vouches, new Pacer(driver), memory);
        self = driver.newOwner();
        shares = IntStream.range(0, feed.partitions()).mapToObj(Share::new).toList();
        balanceDueMillis = driver.nowMillis() + BALANCE_MILLIS;
    }

    /** The memory that a worker of that feed may use without asking its {@link Room}. */
    public static long leastBytes(FeedSetting feed) {
        return WorkerMemory.FIRST_BYTES + feed.partitions() * PartitionReader.maxArrivedBytes(feed);
    }

    public void tick() {
        if (memory.tick()) {
            shares.stream()
                    .map(share -> share.reader)
                    .filter(Objects::nonNull)
                    .forEach(PartitionReader::forgetFinished);
        }
        for (int i = 0; i < shares.size() && !stopped; i++) {
            shares.get(i).tick();
        }
        if (!stopped && !exists && shares.stream().allMatch(share -> share.existed)) {
            exists = true;
            handler.groupExists();
        }
        if (!stopped && exists && driver.nowMillis() >= balanceDueMillis) {
            balanceDueMillis = driver.nowMillis() + BALANCE_MILLIS;
            balance();
        }
        if (!stopped && driver.nowMillis() >= settingDueMillis) {
            settingDueMillis = driver.nowMillis() + SETTING_CHECK_MILLIS;
            long question = vouches.ask();
            driver.client()
                    .administer(new AdminRequest.GetFeed(), TIMEOUT_MILLIS, answer -> takeSetting(question, answer));
        }
    }

    /** How many partitions it holds now. */
    public int partitionsHeld() {
        return (int) shares.stream()
                .filter(share -> share.reader != null || share.awaitedBytes > 0)
                .count();
    }

    /** Makes one attempt to take each partition, for a worker that knows that the group's others have ended. */
    public void takeAll() {
        shares.forEach(share -> share.lease.steal());
    }

    /** Whether this worker has handled all notices of the partition before that position, of which the last was stored at that time. */
    public boolean hasHandled(int partition, long end, long storedMillis) {
        PartitionReader reader = shares.get(partition).reader;
        return reader != null && reader.hasHandled(end, storedMillis);
    }

    /** Hands over nothing more, and makes one attempt to save each checkpoint and free each lease. */
    public void close(Runnable done) {
        afterClosing.add(done);
        if (stopped) {
            runIfClosed();
            return;
        }
        stopped = true;
        releasing = shares.size();
        for (Share share : shares) {
            if (share.reader != null) {
                share.reader.stop();
            }
            share.lease.release(() -> {
                releasing--;
                runIfClosed();
            });
        }
    }

    private void takeSetting(long question, Response answer) {
        vouches.ended(question);
        if (answer instanceof Response.Administered administered
                && administered.reply() instanceof RegistryReply.Feed present) {
            if (present.setting().id() == feed.id()) {
                vouches.answered(question, present.vouches());
            } else {
                handler.failed(new Response.Failure(0, ErrorCode.DELETED, "the feed has been disabled"));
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
                .filter(share -> share.lease.owner() != self && share.lease.owner() != LeaseEvent.NOBODY)
                .collect(Collectors.groupingBy(share -> share.lease.owner(), TreeMap::new, Collectors.toList()));
        byOwner.values().stream()
                .max(Comparator.comparingInt(List::size))
                .filter(most -> most.size() >= partitionsHeld() + 2)
                .ifPresent(most ->
                        most.get(driver.random().nextInt(most.size())).lease.steal());
    }

    /** The group's lease of one partition, and the reader while this worker holds it. */
    private final class Share implements Lease.Holder {
        private final int index;
        private final Lease lease;
        private @Nullable PartitionReader reader;
        private boolean seekingStart;
        private boolean existed;

        /** While it holds the lease, and has no room yet to go on from its checkpoint: how much that needs. */
        private long awaitedBytes;

        /** How much of the lease's checkpoint is counted here. A reader counts its own. */
        private int countedBytes;

        Share(int index) {
            this.index = index;
            lease = new Lease(driver, feed.groupLease(group.name(), index), self, this);
        }

        void tick() {
            lease.tick();
            countCheckpoint();
            if (awaitedBytes > 0) {
                beginIfRoom();
            }
            if (lease.exists() && !existed) {
                existed = true;
                var unused = decode(lease.lastCheckpoint());
            }
            if (reader != null) {
                if (index == 0) {
                    reader.noteVouches(vouches.count());
                }
                reader.tick();
            } else if (lease.isNew() && existed) {
                handler.failed(new Response.Failure(
                        0, ErrorCode.DELETED, "the group '" + group.name() + "' has been deleted"));
            } else if (lease.isNew()) {
                create();
            } else if (lease.isFree()) {
                lease.take(lease.lastCheckpoint());
            }
        }

        private void create() {
            if (seekingStart) {
                return;
            }
            seekingStart = true;
            driver.client()
                    .retain(
                            feed.partition(index),
                            Request.ANY_POSITION,
                            RetentionChange.NONE,
                            TIMEOUT_MILLIS,
                            answer -> {
                                seekingStart = false;
                                if (answer instanceof Response.Retained kept && lease.isNew()) {
                                    long start = context.notices() == null ? kept.firstPosition() : 0;
                                    long cursor = group.fromStart() ? start : kept.nextPosition();
                                    lease.take(new GroupCheckpoint(
                                                    group.prefix(), cursor, List.of(), Long.MAX_VALUE, vouchesAtStart)
                                            .encode());
                                } else if (answer instanceof Response.Failure failure && !Failures.mayPass(failure)) {
                                    handler.failed(failure);
                                }
                            });
        }

        @Override
        public void acquired(byte[] bytes) {
            GroupCheckpoint checkpoint = decode(bytes);
            if (checkpoint != null) {
                awaitedBytes = checkpoint.heapBytes();
                beginIfRoom();
            }
        }

        /** The worker's other partitions make room as they go on. If none has anything to do, it overdraws. */
        private void beginIfRoom() {
            if (awaitedBytes == 0
                    || memory.hasRoomFor(awaitedBytes)
                    || shares.stream().noneMatch(Share::isAtWork)) {
                awaitedBytes = 0;
                reader = new PartitionReader(context, index, GroupCheckpoint.decode(lease.lastCheckpoint()));
            }
        }

        private boolean isAtWork() {
            return reader != null && !reader.isIdle();
        }

        private void countCheckpoint() {
            int bytes = reader == null ? lease.lastCheckpoint().length : 0;
            if (bytes > Tally.maxCheckpointBytes(feed.partitions())) {
                refuse("has a checkpoint that is larger than a worker would save");
            }
            memory.add(bytes - countedBytes);
            countedBytes = bytes;
        }

        private void refuse(String problem) {
            handler.failed(new Response.Failure(0, ErrorCode.INVALID, "the group '" + group.name() + "' " + problem));
        }

        /** Null if the worker has failed over it. */
        private @Nullable GroupCheckpoint decode(byte[] bytes) {
            String problem;
            try {
                GroupCheckpoint checkpoint = GroupCheckpoint.decode(bytes);
                if (checkpoint.prefix().equals(group.prefix())) {
                    return checkpoint;
                }
                problem = "follows the prefix '" + checkpoint.prefix() + "', not '" + group.prefix() + "'";
            } catch (MalformedException e) {
                problem = "has a checkpoint that cannot be read: " + e.getMessage();
            }
            refuse(problem);
            return null;
        }

        @Override
        public byte[] checkpoint() {
            return reader == null ? lease.lastCheckpoint() : reader.checkpoint().encode();
        }

        @Override
        public void lost() {
            awaitedBytes = 0;
            if (reader != null) {
                reader.stop();
                reader = null;
            }
        }

        @Override
        public void failed(Response.Failure failure) {
            handler.failed(failure);
        }
    }
}
