package io.streamlift.storage.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.Set;

/** The system calls on files that the JDK lacks. Each gives a negative number if it fails. Only for use where {@link #IS_PRESENT}. */
final class Linux {
    static final boolean IS_PRESENT = System.getProperty("os.name").equals("Linux")
            && Set.of("amd64", "aarch64").contains(System.getProperty("os.arch"))
            && Linker.nativeLinker().defaultLookup().find("preadv2").isPresent();

    static final int ADVISE_RANDOM = 1;
    static final int ADVISE_WILL_NEED = 3;
    static final int AWAIT_EARLIER_THEN_WRITE = 1 | 2;

    private static final int READ_ONLY_CLOSE_ON_EXEC = 0x80000;
    private static final int WRITE_ONLY_CLOSE_ON_EXEC = READ_ONLY_CLOSE_ON_EXEC | 1;
    private static final int READ_NO_WAIT = 8;

    /** Linking takes a tenth of a second, so it is left until the first call. */
    private static final class Calls {
        static final MethodHandle OPEN = link("open", JAVA_INT, ADDRESS, JAVA_INT);
        static final MethodHandle CLOSE = link("close", JAVA_INT, JAVA_INT);
        static final MethodHandle READ = link("preadv2", JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT, JAVA_LONG, JAVA_INT);
        static final MethodHandle ADVISE = link("posix_fadvise", JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
        static final MethodHandle ALLOCATE = link("fallocate", JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG);
        static final MethodHandle WRITE_BACK =
                link("sync_file_range", JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);

        @SuppressWarnings("restricted") // The launcher enables native access.
        private static MethodHandle link(String name, MemoryLayout result, MemoryLayout... arguments) {
            Linker linker = Linker.nativeLinker();
            return linker.downcallHandle(
                    linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(result, arguments));
        }
    }

    private Linux() {}

    static int openToRead(Path path) {
        return open(path, READ_ONLY_CLOSE_ON_EXEC);
    }

    /** Gives a file that exists at least that size, and room for all of it. */
    static int allocate(Path path, long size) {
        int descriptor = open(path, WRITE_ONLY_CLOSE_ON_EXEC);
        if (descriptor < 0) {
            return descriptor;
        }
        try {
            return (int) Calls.ALLOCATE.invokeExact(descriptor, 0, 0L, size);
        } catch (Throwable impossible) {
            throw new IllegalStateException(impossible);
        } finally {
            close(descriptor);
        }
    }

    private static int open(Path path, int flags) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment name = arena.allocateFrom(path.toAbsolutePath().toString());
            return (int) Calls.OPEN.invokeExact(name, flags);
        } catch (Throwable impossible) {
            throw new IllegalStateException(impossible);
        }
    }

    static void close(int descriptor) {
        try {
            var _ = (int) Calls.CLOSE.invokeExact(descriptor);
        } catch (Throwable impossible) {
            throw new IllegalStateException(impossible);
        }
    }

    /** Reads into the buffer that one {@code iovec} describes. Unless it may {@code wait}, it reads only what the page cache has. */
    static long read(int descriptor, MemorySegment vector, long offset, boolean wait) {
        int flags = wait ? 0 : READ_NO_WAIT;
        try {
            return (long) Calls.READ.invokeExact(descriptor, vector, 1, offset, flags);
        } catch (Throwable impossible) {
            throw new IllegalStateException(impossible);
        }
    }

    static void advise(int descriptor, long offset, long length, int advice) {
        try {
            var _ = (int) Calls.ADVISE.invokeExact(descriptor, offset, length, advice);
        } catch (Throwable impossible) {
            throw new IllegalStateException(impossible);
        }
    }

    /** For the whole file. With no flags it does nothing, and so only shows whether the kernel allows it. */
    static int writeBack(int descriptor, int flags) {
        try {
            return (int) Calls.WRITE_BACK.invokeExact(descriptor, 0L, 0L, flags);
        } catch (Throwable impossible) {
            throw new IllegalStateException(impossible);
        }
    }
}
