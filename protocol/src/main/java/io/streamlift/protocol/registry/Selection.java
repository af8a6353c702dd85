package io.streamlift.protocol.registry;

import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The streams that meet all of these conditions.
 *
 * @param prefix what their names begin with; empty for any name
 * @param from the lowest name, or null
 * @param toExclusive the name above the highest, or null
 * @param node the name of a node in their quorum, or null
 */
public record Selection(
        String prefix,
        @Nullable StreamName from,
        @Nullable StreamName toExclusive,
        @Nullable String node) {
    public static final Selection EVERYTHING = new Selection("", null, null, null);

    public static Selection ofPrefix(String prefix) {
        return new Selection(prefix, null, null, null);
    }

    public static Selection ofRange(@Nullable StreamName from, @Nullable StreamName toExclusive) {
        return new Selection("", from, toExclusive, null);
    }

    public static Selection ofNode(String node) {
        return new Selection("", null, null, node);
    }

    /** Such as {@code chat/* on n1}, or {@code all}. */
    public String inWords() {
        String text = (prefix.isEmpty() ? "" : " " + prefix + "*")
                + (from == null ? "" : " from " + from)
                + (toExclusive == null ? "" : " before " + toExclusive)
                + (node == null ? "" : " on " + node);
        return text.isEmpty() ? "all" : text.strip();
    }

    static Selection read(WireReader in) {
        return new Selection(
                in.string(), Optionals.readName(in), Optionals.readName(in), in.bool() ? in.string() : null);
    }

    void write(WireWriter out) {
        out.string(prefix);
        Optionals.writeName(from, out);
        Optionals.writeName(toExclusive, out);
        Optionals.write(node, out, (name, to) -> to.string(name));
    }
}
