package io.streamlift.server.http;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Numbers the items of one {@link SseWorker}, and keeps those that are unacknowledged. The worker's window bounds them. */
final class SentItems {
    private final NavigableMap<Long, CompletableFuture<Boolean>> unacknowledged = new TreeMap<>();
    private long sent;
    private long waitingSinceNanos;

    /** Gives the item's number. */
    long add(CompletableFuture<Boolean> acknowledged) {
        waitingSinceNanos = unacknowledged.isEmpty() ? System.nanoTime() : waitingSinceNanos;
        unacknowledged.put(++sent, acknowledged);
        return sent;
    }

    void acknowledge(long through, List<Long> also) {
        if (through > sent || also.stream().anyMatch(number -> number > sent)) {
            throw ApiException.malformed("this worker has sent only " + sent + " items");
        }
        while (!unacknowledged.isEmpty() && unacknowledged.firstKey() <= through) {
            acknowledge(unacknowledged.firstKey());
        }
        also.forEach(this::acknowledge);
    }

    int unacknowledged() {
        return unacknowledged.size();
    }

    /** For how long the oldest has been the oldest. Later ones do not count, or one that is stuck would keep its partition for ever. */
    long waitingNanos() {
        return unacknowledged.isEmpty() ? 0 : System.nanoTime() - waitingSinceNanos;
    }

    void abandon() {
        unacknowledged.values().forEach(item -> item.cancel(false));
        unacknowledged.clear();
    }

    private void acknowledge(long number) {
        CompletableFuture<Boolean> item = unacknowledged.remove(number);
        if (item != null) {
            waitingSinceNanos = unacknowledged.lowerKey(number) == null ? System.nanoTime() : waitingSinceNanos;
            item.complete(true);
        }
    }
}
