package io.streamlift.server;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.BitSet;

/** The system calls for a thread's policy and cores, which the JDK lacks. Nothing here needs a privilege. */
final class LinuxScheduler {
    static final int NORMAL = 0;

    /** Has the same share of a core, but does not take it from a running thread when it wakes. */
    static final int BATCH = 3;

    private static final int ATTRIBUTES_BYTES = 48;
    private static final int POLICY_OFFSET = 4;
    private static final int NICENESS_OFFSET = 16;
    private static final int SLICE_OFFSET = 24;
    private static final int MASK_BYTES = 1024;

    /** The C library has had functions for these only since 2025, so they are called by number. */
    @SuppressWarnings("restricted")
    private static final MethodHandle SYSCALL = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
                    FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                    Linker.Option.firstVariadicArg(1));

    private LinuxScheduler() {}

    /**
     * Leaves a thread alone if it has ended, if the kernel refuses, or if the operator has given it another kind of policy.
     *
     * @param leastNiceness a thread that is nicer stays so
     * @param sliceNanos 0 for the kernel's default
     */
    static void set(int thread, int policy, int leastNiceness, long sliceNanos) {
        long setCall = numberOf(314, 274);
        long getCall = setCall + 1;
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            boolean found = call(getCall, thread, attributes.address(), ATTRIBUTES_BYTES) == 0;
            int present = attributes.get(JAVA_INT, POLICY_OFFSET);
            if (found && (present == NORMAL || present == BATCH)) {
                int niceness = attributes.get(JAVA_INT, NICENESS_OFFSET);
                attributes.set(JAVA_INT, POLICY_OFFSET, policy);
                attributes.set(
                        JAVA_INT, NICENESS_OFFSET, leastNiceness == 0 ? niceness : Math.max(niceness, leastNiceness));
                attributes.set(JAVA_LONG, SLICE_OFFSET, sliceNanos);
                call(setCall, thread, attributes.address(), 0);
            }
        }
    }

    /** Those on which the thread may run. Empty if it has ended. */
    static BitSet coresOf(int thread) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocate(MASK_BYTES, Long.BYTES);
            call(numberOf(204, 123), thread, MASK_BYTES, mask.address());
            return BitSet.valueOf(mask.toArray(JAVA_LONG));
        }
    }

    static void setCores(int thread, BitSet cores) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocateFrom(JAVA_LONG, cores.toLongArray());
            call(numberOf(203, 122), thread, mask.byteSize(), mask.address());
        }
    }

    private static long numberOf(long onAmd64, long onAarch64) {
        return switch (System.getProperty("os.arch")) {
            case "amd64" -> onAmd64;
            case "aarch64" -> onAarch64;
            default -> throw new UnsupportedOperationException("this kind of processor is not known");
        };
    }

    private static long call(long number, long thread, long second, long third) {
        try {
            return (long) SYSCALL.invokeExact(number, thread, second, third, 0L);
        } catch (Throwable impossible) {
            throw new IllegalStateException(impossible);
        }
    }
}
