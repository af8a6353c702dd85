package io.streamlift.node.memory;

/** For tests of a holder's own bound. */
public final class AmpleMemory {
    private AmpleMemory() {}

    public static CoreMemory ofNode() {
        return new CoreMemory(1L << 40, 1);
    }

    public static ShardMemory ofShard() {
        return new ShardMemory(ofNode());
    }
}
