package io.streamlift.feed.core;

import io.streamlift.client.core.Tail;
import io.streamlift.feed.core.GroupCheckpoint.Cursor;
import io.streamlift.feed.item.FeedItem;
import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.LastEvent;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.feed.Notice;
import io.streamlift.protocol.stream.StoredEvent;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Follows one partition for as long as a worker holds its lease. It takes in no more notices than it has room for. */
final class PartitionReader {
    private static final int BYTES_OF_ALL_WINDOWS = 1 << 20;
    private static final int MAX_WINDOW_BYTES = 256 << 10;

    /** The most heap that a byte of a window takes, which is when each event has one notice. */
    private static final int HEAP_PER_WINDOW_BYTE = 6;

    private static final long TAIL_TIMEOUT_MILLIS = 30_000;
    private static final long REOPEN_MILLIS = 1_000;

    /** The epoch in which a partition begins. Its tail names that, so that it takes no notice of a restore that came before. */
    static final int FIRST_EPOCH = 1;

    private final Driver driver;
    private final StreamName stream;
    private final int index;
    private final int windowBytes;
    private final long incarnation;
    private final String prefix;
    private final byte[] prefixUtf8;
    private final Handler handler;
    private final Tenure tenure;
    private final Deliveries deliveries;

    /** What the tail has delivered, and the cursor has yet to pass. */
    private final ArrayDeque<Arrival> arrived = new ArrayDeque<>();

    private Cursor cursor;

    /** What is left of the event at the cursor, once a part has been taken in. */
    private @Nullable WireReader notices;

    private @Nullable Tail tail;
    private long reopenMillis = Long.MIN_VALUE;
    private int toldVouches;
    private boolean tellingOfVouch;
    private boolean tellingOfGap;

    /** With no event, it says where the tail goes on. The tail is given the credit back once the event has been taken in. */
    private record Arrival(long position, @Nullable StoredEvent event, int creditBytes) {}

    PartitionReader(WorkerContext worker, int index, long incarnation, GroupCheckpoint checkpoint, Tenure tenure) {
        this.incarnation = incarnation;
        this.tenure = tenure;
        driver = worker.driver();
        this.index = index;
        handler = worker.handler();
        stream = worker.feed().partition(index);
        windowBytes = windowBytes(worker.feed());
        prefix = checkpoint.prefix();
        prefixUtf8 = prefix.getBytes(StandardCharsets.UTF_8);
        cursor = checkpoint.cursor();
        toldVouches = checkpoint.vouches();
        deliveries = new Deliveries(worker, tenure, this::takeIn);
        checkpoint.unfinished().forEach(notice -> deliveries.add(notice, checkpoint.oldestMillis(), 0));
    }

    /** The most that it holds of its partition's events. A delivery may overrun the window by one. */
    static long maxArrivedBytes(FeedSetting feed) {
        return (long) HEAP_PER_WINDOW_BYTE * windowBytes(feed) + NoticeEvents.FULL_BYTES;
    }

    private static int windowBytes(FeedSetting feed) {
        return Math.min(MAX_WINDOW_BYTES, BYTES_OF_ALL_WINDOWS / feed.partitions());
    }

    boolean isIdle() {
        return deliveries.isIdle();
    }

    boolean hasHandled(long end, long storedMillis) {
        return cursor.position() >= end && deliveries.oldestMillis() > storedMillis;
    }

    void forgetFinished() {
        deliveries.forgetFinished();
    }

    GroupCheckpoint checkpoint() {
        List<Notice> unfinished = deliveries.unfinished();
        return new GroupCheckpoint(incarnation, prefix, cursor, unfinished, deliveries.oldestMillis(), toldVouches);
    }

    /** Tells the group of them, unless it has been told. */
    void noteVouches(int vouches) {
        if (vouches > toldVouches && !tellingOfVouch) {
            tellingOfVouch = true;
            tenure.hand(new FeedItem.Vouched(vouches), () -> {
                toldVouches = vouches;
                tellingOfVouch = false;
            });
        }
    }

    void heed(Lease lease) {
        tenure.tick(lease.safeUntilMillis(), lease.isAskedFor());
    }

    void tick() {
        if (tail == null && arrived.isEmpty() && !tenure.hasEnded() && driver.nowMillis() >= reopenMillis) {
            tail = driver.client()
                    .subscribe(
                            stream,
                            cursor.position(),
                            true,
                            FIRST_EPOCH,
                            cursor.last(),
                            false,
                            0,
                            windowBytes,
                            TAIL_TIMEOUT_MILLIS,
                            driver.guarded(this::heard));
        }
        deliveries.tick();
        takeIn();
    }

    /** Whether it has stopped, and the application has none of its items any more. */
    boolean isOver() {
        return tenure.isOver();
    }

    /** Gives back its memory. */
    void close() {
        stop();
        deliveries.close();
    }

    /** Hands over nothing more. What the application has begun still counts once it is handled. */
    void stop() {
        tenure.end();
        if (tail != null) {
            tail.cancel();
            tail = null;
        }
    }

    private void heard(Response response) {
        if (response instanceof Response.Delivery delivery) {
            List<StoredEvent> events = delivery.events().toEvents(delivery.firstPosition());
            for (int i = 0; i < events.size(); i++) {
                int credit = i == events.size() - 1 ? delivery.events().sizeBytes() : 0;
                arrived.add(new Arrival(events.get(i).position(), events.get(i), credit));
            }
        } else if (response instanceof Response.Subscribed subscribed) {
            arrived.add(new Arrival(subscribed.from(), null, 0));
        } else if (response instanceof Response.Failure failure) {
            tail = null;
            reopenMillis = driver.nowMillis() + REOPEN_MILLIS;
            if (!Failures.mayPass(failure)) {
                handler.failed(failure);
            }
        }
        takeIn();
    }

    private void takeIn() {
        if (tail != null && tail.recoveryEpoch() != 0) {
            // It may lack notices that were confirmed, even if the cursor is below its cut.
            handler.failed(new Response.Failure(
                    0, ErrorCode.LOST, stream + " has been recovered by force, and may have lost notices"));
        }
        while (!tenure.hasEnded() && !tellingOfGap && !arrived.isEmpty() && deliveries.hasRoom()) {
            long position = arrived.element().position();
            if (cursor.hasMissedNews(position)) {
                tellingOfGap = true;
                tenure.hand(new FeedItem.FellBehind(index), () -> {
                    cursor = Cursor.at(position);
                    tellingOfGap = false;
                });
            } else if (position > cursor.position()) {
                cursor = new Cursor(position, null, cursor.mayBeginBy(), false);
            } else {
                takeIn(arrived.element());
            }
        }
        deliveries.startSteps();
    }

    private void takeIn(Arrival arrival) {
        StoredEvent event = arrival.event();
        try {
            if (event != null && !takeInNotices(event)) {
                return;
            }
        } catch (MalformedException e) {
            handler.failed(new Response.Failure(
                    0, ErrorCode.INVALID, stream + " has " + e.getMessage() + " at " + cursor.position()));
            return;
        }
        arrived.remove();
        cursor = event == null ? cursor : new Cursor(event.position() + 1, LastEvent.of(event), 0, false);
        if (tail != null && arrival.creditBytes() > 0) {
            tail.consumed(arrival.creditBytes());
        }
    }

    /** Says whether there was room for all. A worker that has had to wait for room is behind, and so does not pace its reads. */
    private boolean takeInNotices(StoredEvent event) {
        boolean paced = notices == null;
        WireReader in = notices == null ? NoticeEvents.open(event.event()) : notices;
        while (in.hasMore() && deliveries.hasRoom()) {
            long delayMillis =
                    paced ? Pacer.delayMillis(in.position(), event.event().data().length) : 0;
            Notice notice = Notice.read(in);
            if (isWanted(notice)) {
                deliveries.add(notice, event.timeMillis(), delayMillis);
            }
        }
        notices = in.hasMore() ? in : null;
        return notices == null;
    }

    private boolean isWanted(Notice notice) {
        byte[] name = notice.stream().utf8();
        return name.length >= prefixUtf8.length
                && Arrays.equals(name, 0, prefixUtf8.length, prefixUtf8, 0, prefixUtf8.length);
    }
}
