package io.streamlift.feed.core;

/**
 * A congestion window for one worker's reads. A page that comes after its timeout is thrown away and asked for again, so on a narrow link
 * too many reads at once would deliver nothing. The window grows while pages come promptly, and halves when one is late. Reads of small
 * pages take so little of it that they never wait.
 */
final class ReadWindow {
    /** A link of 10 Mbit/s carries this in about half of a read's timeout. */
    private static final long FIRST_BYTES = 2 << 20;

    private static final long PROMPT_MILLIS = 500;
    private static final long LATE_MILLIS = 1_500;

    /** One read that is under way. */
    record Read(long bytes, long begunMillis) {}

    private long limitBytes = FIRST_BYTES;
    private long usedBytes;

    /** The size of the largest recent page, which fades. */
    private long pageBytes = WorkerMemory.READ_BYTES;

    private long halvedMillis = Long.MIN_VALUE;

    /** Retries may hang for their whole timeout, so they leave half to the others. */
    boolean hasRoom(boolean forRetry) {
        return usedBytes < (forRetry ? limitBytes / 2 : limitBytes);
    }

    Read begin(long nowMillis) {
        usedBytes += pageBytes;
        return new Read(pageBytes, nowMillis);
    }

    /** A read that fails says nothing of the link, since its stream may be unavailable. */
    void failed(Read read) {
        usedBytes -= read.bytes();
    }

    void answered(Read read, int bytes, long nowMillis) {
        long tookMillis = nowMillis - read.begunMillis();
        boolean wasNearlyFull = usedBytes >= limitBytes / 2;
        if (tookMillis < PROMPT_MILLIS && wasNearlyFull) {
            limitBytes += bytes;
        } else if (tookMillis >= LATE_MILLIS && wasNearlyFull && read.begunMillis() > halvedMillis) {
            limitBytes = Math.max(WorkerMemory.READ_BYTES, limitBytes / 2);
            halvedMillis = nowMillis;
        }
        usedBytes -= read.bytes();
        pageBytes = Math.max(bytes, pageBytes - pageBytes / 8);
    }
}
