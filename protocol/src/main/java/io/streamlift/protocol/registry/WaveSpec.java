package io.streamlift.protocol.registry;

import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.List;

/**
 * What an operator wants of a wave.
 *
 * @param factor the factor to reach; 0, which keeps each stream's own, only in a drain or a rebalance
 * @param onto the names of the only nodes that the streams may end up on, or empty for any
 * @param capBytesPerSecond the most that each node may copy for it, or 0 for no cap
 * @param paced false to copy with no regard for foreground latency
 * @param finishInMillis how long after its start it should end, even if appends notice that, or 0 to leave it to the pacing
 * @param delegate the id of the token that started it, or 0 if that was an admin of the whole cluster. A node sets it
 * @param existingOnly whether it leaves the factor of new streams as it is. See {@link #setsDefault}
 */
public record WaveSpec(
        Selection selection,
        int factor,
        List<String> onto,
        long capBytesPerSecond,
        boolean paced,
        long finishInMillis,
        long delegate,
        boolean existingOnly) {
    private static final int PACED = 1;
    private static final int HAS_DEADLINE = 2;
    private static final int HAS_DELEGATE = 4;
    private static final int EXISTING_ONLY = 8;

    public WaveSpec(
            Selection selection,
            int factor,
            List<String> onto,
            long capBytesPerSecond,
            boolean paced,
            long finishInMillis) {
        this(selection, factor, onto, capBytesPerSecond, paced, finishInMillis, 0, false);
    }

    public WaveSpec(Selection selection, int factor, List<String> onto, long capBytesPerSecond, boolean paced) {
        this(selection, factor, onto, capBytesPerSecond, paced, 0);
    }

    /** A paced wave with no cap, onto any nodes. */
    public static WaveSpec of(Selection selection, int factor) {
        return new WaveSpec(selection, factor, List.of(), 0, true);
    }

    public WaveSpec withOnto(List<String> nodes) {
        return new WaveSpec(
                selection,
                factor,
                List.copyOf(nodes),
                capBytesPerSecond,
                paced,
                finishInMillis,
                delegate,
                existingOnly);
    }

    public WaveSpec withCap(long bytesPerSecond) {
        return new WaveSpec(selection, factor, onto, bytesPerSecond, paced, finishInMillis, delegate, existingOnly);
    }

    public WaveSpec withFinishIn(long millis) {
        return new WaveSpec(selection, factor, onto, capBytesPerSecond, paced, millis, delegate, existingOnly);
    }

    public WaveSpec withDelegate(long token) {
        return new WaveSpec(selection, factor, onto, capBytesPerSecond, paced, finishInMillis, token, existingOnly);
    }

    public WaveSpec withExistingOnly(boolean leavesNewStreams) {
        return new WaveSpec(
                selection, factor, onto, capBytesPerSecond, paced, finishInMillis, delegate, leavesNewStreams);
    }

    /** Whether new streams under its prefix start at its factor once it has run to its end. It must select by a prefix alone, or select all. */
    public boolean setsDefault() {
        return !existingOnly && factor != 0 && selection.equals(Selection.ofPrefix(selection.prefix()));
    }

    public boolean isDelegated() {
        return delegate != 0;
    }

    // An operator's numbers travel at fixed width, so that a negative one reaches the registry and gets its sentence.
    public static WaveSpec read(WireReader in) {
        Selection selection = Selection.read(in);
        int factor = in.fixed32();
        List<String> onto = in.list(WireReader::string);
        long cap = in.fixed64();
        int flags = in.u8();
        return new WaveSpec(
                selection,
                factor,
                onto,
                cap,
                (flags & PACED) != 0,
                (flags & HAS_DEADLINE) != 0 ? in.fixed64() : 0,
                (flags & HAS_DELEGATE) != 0 ? in.fixed64() : 0,
                (flags & EXISTING_ONLY) != 0);
    }

    public void write(WireWriter out) {
        selection.write(out);
        out.fixed32(factor);
        out.list(onto, (name, to) -> to.string(name));
        out.fixed64(capBytesPerSecond);
        out.u8((paced ? PACED : 0)
                | (finishInMillis != 0 ? HAS_DEADLINE : 0)
                | (isDelegated() ? HAS_DELEGATE : 0)
                | (existingOnly ? EXISTING_ONLY : 0));
        if (finishInMillis != 0) {
            out.fixed64(finishInMillis);
        }
        if (isDelegated()) {
            out.fixed64(delegate);
        }
    }
}
