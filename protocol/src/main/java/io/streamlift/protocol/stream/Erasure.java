package io.streamlift.protocol.stream;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * The event that erases others of its stream (P11). Its data is {@code {"positions":[17,20]}}, in rising order and with no blanks. Anyone
 * may append an event that looks so. It erases only if it also has the mark of {@link EventBlock}, which needs the right to erase.
 */
public final class Erasure {
    public static final String TYPE = "$erased";
    public static final int MAX_POSITIONS = 10_000;

    private static final String OPENING = "{\"positions\":[";
    private static final String CLOSING = "]}";
    static final long[] NONE = {};

    private Erasure() {}

    /** Takes the positions in any order. Throws {@link IllegalArgumentException} for none, too many or one that no event can have. */
    public static Event of(UUID id, long... positions) {
        long[] rising = LongStream.of(positions).sorted().distinct().toArray();
        if (rising.length == 0 || rising.length > MAX_POSITIONS) {
            throw new IllegalArgumentException(
                    "an erasure takes 1 to " + MAX_POSITIONS + " positions, and this one has " + rising.length);
        }
        if (rising[0] < 0) {
            throw new IllegalArgumentException("positions count from 0");
        }
        return new Event(id, TYPE, new byte[0], textOf(rising).getBytes(StandardCharsets.US_ASCII), true);
    }

    /** The positions that the event lists, or none unless {@link #of} would give exactly that event. */
    public static long[] positionsIn(Event event) {
        String text = new String(event.data(), StandardCharsets.US_ASCII);
        if (!event.type().equals(TYPE)
                || event.metadata().length > 0
                || !text.startsWith(OPENING)
                || !text.endsWith(CLOSING)) {
            return NONE;
        }
        try {
            long[] positions = Arrays.stream(text.substring(OPENING.length(), text.length() - CLOSING.length())
                            .split(",", -1))
                    .mapToLong(Long::parseLong)
                    .toArray();
            return Arrays.equals(of(event.id(), positions).data(), event.data()) ? positions : NONE;
        } catch (IllegalArgumentException notAList) {
            return NONE;
        }
    }

    private static String textOf(long[] rising) {
        return LongStream.of(rising).mapToObj(Long::toString).collect(Collectors.joining(",", OPENING, CLOSING));
    }
}
