package io.streamlift.protocol.budget;

/**
 * Divides a node's heap into four parts: the core, storage, the events of tails, and what callers hold at the ports. Each method that
 * gives a {@link Budget} makes a new one within the last part. docs/reference/limits.md has the same table.
 */
public final class HeapPlan {
    private static final long MIB = 1 << 20;

    /** An HTTP or gRPC append is held by its port, and again by the node's own client on its way to the leader. */
    private static final int COPIES_OF_A_BODY = 2;

    private final long heapBytes;
    final BudgetPool ports;

    public HeapPlan(long heapBytes) {
        this.heapBytes = heapBytes;
        // Below a heap of about 160 MiB the parts cannot all hold their largest message and still fit.
        ports = new BudgetPool(
                Math.max(48 * MIB, heapBytes - coreBytes() - storageBytes() - storagePeakBytes() - tailEventBytes()));
    }

    public static HeapPlan ofThisProcess() {
        return new HeapPlan(Runtime.getRuntime().maxMemory());
    }

    public long coreBytes() {
        return heapBytes / 3;
    }

    /** Each event loop needs room in the core's part for a few of the largest appends. */
    public int mostLoops() {
        return (int) part(256 * MIB, 1, Integer.MAX_VALUE);
    }

    /** Of that many loops, those that an operator may have: about twice as many as {@link #mostLoops}, which leaves them no room to spare. */
    public int limitLoops(int wanted) {
        return (int) part(120 * MIB, 1, wanted);
    }

    /** Unless the operator gives it another size. */
    public long storageBytes() {
        return part(8, 16 * MIB, 384 * MIB);
    }

    /** What storage's buffers may take beyond that during a peak of writes: the rest of the eighth, in a large heap. */
    public long storagePeakBytes() {
        return part(8, 16 * MIB, 1280 * MIB) - storageBytes();
    }

    /** For events that wait for HTTP and gRPC readers. */
    public long tailEventBytes() {
        return part(8, 20 * MIB, 256 * MIB);
    }

    /** For the node's own client. The ports are charged for it, by {@link #COPIES_OF_A_BODY}. */
    public long ownClientBytes() {
        return part(4, 32 * MIB, 256 * MIB);
    }

    /** For frames that wait for peers. They are outside the heap, under a limit that is by default as large. */
    public long peerLinkBytes() {
        return heapBytes / 2;
    }

    /** The same for the history channel. */
    public long historyLinkBytes() {
        return heapBytes / 8;
    }

    public Budget nativeConnections(long most) {
        return ports.add(part(64 << 10, 1, most), 10 << 10);
    }

    /** Unfinished frames and unread answers. */
    public Budget nativeBytes() {
        return ports.add(heapBytes / 4, 1);
    }

    public Budget httpConnections(long most) {
        return ports.add(part(256 << 10, 1, most), 16 << 10);
    }

    /** The requests and answers of HTTP, or of gRPC. The least leaves room to pin the largest body. */
    public Budget bodyBytes() {
        return ports.add(part(8, 20 * MIB, 128 * MIB), COPIES_OF_A_BODY);
    }

    /** A call takes from 2.6 KB, if it is idle, to 4.4 KB for a subscription. See journal/bugs/unread-calls-fill-the-heap.md. */
    public Budget grpcCalls(long most) {
        return ports.add(part(10_000, 1, most), 4 << 10);
    }

    /** A tail is charged half as much again as it takes. */
    public Budget tailsInSets() {
        return ports.add(heapBytes, 2.0 / 3);
    }

    private long part(long divisor, long least, long most) {
        return Math.max(least, Math.min(heapBytes / divisor, most));
    }
}
