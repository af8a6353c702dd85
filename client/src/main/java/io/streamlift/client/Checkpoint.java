package io.streamlift.client;

import io.streamlift.protocol.client.LastEvent;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.stream.StoredEvent;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How far a subscriber has come in a stream. Store its {@link #toString}, and give it to {@link StreamliftClient#resume(String, Checkpoint,
 * boolean, SubscriptionListener)}. The same text is the id of a server-sent event, so either API resumes from the other's.
 *
 * <p>A forced recovery or a restore may give a position to another event. So a checkpoint names its last event, and a subscription that
 * resumes from it ends as lost exactly if the stream has another event there, or ends before it. If that position has been deleted
 * since, or there is no last event, the epoch decides.
 *
 * @param nextPosition that of the first event which the subscriber has yet to handle
 * @param recoveryEpoch that of the stream's last recovery at the time, 1 if it had had none, 0 if that is not known, or -1 if the
 *     stream had yet to reach the position
 * @param lastEvent the event just before {@code nextPosition}, if that is known. It is {@link LastEvent#DELETED} if that had gone
 */
public record Checkpoint(
        long nextPosition, int recoveryEpoch, @Nullable LastEvent lastEvent) {
    private static final Pattern TEXT = Pattern.compile("([-+]?[0-9]+)(?:@0*([1-9][0-9]*))?(?:~([-_0-9A-Za-z]{32}))?");
    private static final int EVENT_BYTES = 3 * Long.BYTES;
    private static final int AWAITED = -1;
    private static final String AWAITED_SIGN = "+";

    public Checkpoint {
        if (nextPosition < (lastEvent == null ? 0 : 1)
                || recoveryEpoch < (lastEvent == null && nextPosition > 0 ? AWAITED : 0)
                || recoveryEpoch == Request.Subscribe.UNCHECKED) {
            throw new IllegalArgumentException("a checkpoint's position or epoch is out of range");
        }
    }

    /** For an event that a read has returned. One that a subscription has delivered takes {@link EventBatch#checkpointAfter}. */
    public static Checkpoint after(StoredEvent event) {
        return after(event, 0);
    }

    /** Of a subscriber that waits for a position beyond the stream's end. A shorter stream has lost nothing that it had. */
    public static Checkpoint awaiting(long position) {
        return new Checkpoint(position, AWAITED, null);
    }

    public boolean isAwaited() {
        return recoveryEpoch == AWAITED;
    }

    static Checkpoint after(StoredEvent event, int recoveryEpoch) {
        return new Checkpoint(event.position() + 1, recoveryEpoch, LastEvent.of(event));
    }

    /**
     * Reads what {@link #toString} gave, or the bare position of the last event that was handled.
     *
     * @throws IllegalArgumentException if it is neither
     */
    public static Checkpoint parse(String text) {
        Matcher parts = TEXT.matcher(text.strip());
        if (!parts.matches()) {
            throw new IllegalArgumentException(
                    "a checkpoint is a position, which @EPOCH and ~EVENT may follow, just as it was given");
        }
        if (parts.group().equals(parts.group(1)) && parts.group().startsWith(AWAITED_SIGN)) {
            return awaiting(Long.parseLong(parts.group(1)) + 1);
        }
        return new Checkpoint(
                Long.parseLong(parts.group(1)) + 1,
                parts.group(2) == null ? 0 : Integer.parseInt(parts.group(2)),
                parts.group(3) == null ? null : decode(parts.group(3)));
    }

    /** Such as {@code 41@1~...}, which has the last event's position. It is ASCII, and has at most 63 characters. */
    @Override
    public String toString() {
        return (isAwaited() ? AWAITED_SIGN : "")
                + (nextPosition - 1)
                + (recoveryEpoch <= 0 ? "" : "@" + recoveryEpoch)
                + (lastEvent == null ? "" : "~" + encode(lastEvent));
    }

    private static String encode(LastEvent event) {
        ByteBuffer bytes = ByteBuffer.allocate(EVENT_BYTES)
                .putLong(event.idHigh())
                .putLong(event.idLow())
                .putLong(event.timeMillis());
        return Base64.getUrlEncoder().encodeToString(bytes.array());
    }

    private static LastEvent decode(String text) {
        ByteBuffer bytes = ByteBuffer.wrap(Base64.getUrlDecoder().decode(text));
        return new LastEvent(bytes.getLong(), bytes.getLong(), bytes.getLong());
    }
}
