package io.streamlift.server.memory;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The file in memory that holds ZGC's heap on Linux. The collector commits it in granules of 2 MiB, the lowest free ones first.
 *
 * <p>Nothing here can change a byte of the heap, whatever the collector does meanwhile. The file is opened only for reading, and
 * each advice to the kernel keeps the contents of its pages. An advice that the kernel does not know or cannot follow does nothing.
 */
final class HeapFile {
    static final long GRANULE_BYTES = 2 << 20;

    private static final String NAME = "/memfd:java_heap (deleted)";
    private static final Pattern MAPPING = Pattern.compile("(\\p{XDigit}+)-(\\p{XDigit}+) rw-s (\\p{XDigit}+)");
    private static final int MADV_DONTNEED = 4;
    private static final int MADV_PAGEOUT = 21;

    /** A safepoint may have to wait while this much is read. */
    private static final long READ_BYTES = 128 << 10;

    @SuppressWarnings("restricted")
    private static final MethodHandle MADVISE = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("madvise"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

    private final MemorySegment view;

    private HeapFile(MemorySegment view) {
        this.view = view;
    }

    /** Empty under another collector, and if the heap is in explicit huge pages. */
    static Optional<HeapFile> open() throws IOException {
        try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
            for (Path descriptor : descriptors) {
                if (isHeap(descriptor)) {
                    try (FileChannel file = FileChannel.open(descriptor)) {
                        return Optional.of(
                                new HeapFile(file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), Arena.global())));
                    }
                }
            }
        }
        return Optional.empty();
    }

    private static boolean isHeap(Path descriptor) throws IOException {
        try {
            return Files.readSymbolicLink(descriptor).toString().equals(NAME);
        } catch (NoSuchFileException closed) {
            return false;
        }
    }

    int granules() {
        return (int) (view.byteSize() / GRANULE_BYTES);
    }

    /** The granules that the collector has committed. */
    BitSet committed() throws IOException {
        BitSet granules = new BitSet();
        for (String line : Files.readAllLines(Path.of("/proc/self/maps"), StandardCharsets.ISO_8859_1)) {
            if (line.endsWith(NAME)) {
                Matcher mapping = MAPPING.matcher(line);
                if (mapping.lookingAt()) {
                    long address = Long.parseLong(mapping.group(1), 16);
                    long bytes = Long.parseLong(mapping.group(2), 16) - address;
                    int first = (int) (Long.parseLong(mapping.group(3), 16) / GRANULE_BYTES);
                    granules.set(first, first + (int) (bytes / GRANULE_BYTES));
                }
            }
        }
        return granules;
    }

    /** Has the kernel allocate the granule's pages, by reading them. Advice to that end would block the collector's {@code mmap}. */
    void reserve(int granule) {
        for (long offset = 0; offset < GRANULE_BYTES; offset += READ_BYTES) {
            view.asSlice(granule * GRANULE_BYTES + offset, READ_BYTES).load();
        }
    }

    /** Frees those of a reserved granule's pages that nobody has written to. */
    void release(int granule) {
        advise(view.address() + granule * GRANULE_BYTES, MADV_PAGEOUT);
    }

    /** Leaves a reserved granule's pages to the collector, so that they do not count twice as resident. */
    void handOver(int granule) {
        advise(view.address() + granule * GRANULE_BYTES, MADV_DONTNEED);
    }

    private static void advise(long address, int advice) {
        try {
            var _ = (int) MADVISE.invokeExact(address, GRANULE_BYTES, advice);
        } catch (Throwable impossible) {
            throw new IllegalStateException(impossible);
        }
    }
}
