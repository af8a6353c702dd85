package io.streamlift.registry.table;

import io.streamlift.protocol.registry.Selection;
import io.streamlift.protocol.stream.StreamName;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The stream names from one key up to another. */
public record NameRange(byte[] from, byte[] toExclusive) {
    public static final NameRange ALL = new NameRange(Keys.LOWEST, Keys.HIGHEST);

    public static NameRange of(Selection selection) {
        byte[] prefix = selection.prefix().getBytes(StandardCharsets.UTF_8);
        StreamName from = selection.from();
        StreamName to = selection.toExclusive();
        return new NameRange(prefix, Keys.concat(prefix, Keys.HIGHEST))
                .intersect(
                        new NameRange(from == null ? Keys.LOWEST : from.utf8(), to == null ? Keys.HIGHEST : to.utf8()));
    }

    public NameRange intersect(NameRange other) {
        return new NameRange(
                Arrays.compareUnsigned(from, other.from) >= 0 ? from : other.from,
                Arrays.compareUnsigned(toExclusive, other.toExclusive) <= 0 ? toExclusive : other.toExclusive);
    }

    public static NameRange ofPrefix(String prefix) {
        return of(Selection.ofPrefix(prefix));
    }

    /** The part from a name on, or all of it for none. */
    public NameRange startingAt(@Nullable StreamName name) {
        return name == null ? this : intersect(new NameRange(name.utf8(), Keys.HIGHEST));
    }

    /** The part above a name, or all of it for none. */
    public NameRange after(@Nullable StreamName name) {
        return intersect(new NameRange(Keys.after(name), Keys.HIGHEST));
    }

    public boolean isEmpty() {
        return Arrays.compareUnsigned(from, toExclusive) >= 0;
    }

    public boolean contains(StreamName name) {
        boolean isUnbounded = toExclusive.length == 1 && toExclusive[0] == Keys.HIGHEST[0];
        return (from.length == 0 || Arrays.compareUnsigned(from, name.utf8()) <= 0)
                && (isUnbounded || Arrays.compareUnsigned(name.utf8(), toExclusive) < 0);
    }

    public boolean covers(NameRange other) {
        return Arrays.compareUnsigned(from, other.from) <= 0
                && Arrays.compareUnsigned(other.toExclusive, toExclusive) <= 0;
    }
}
