package io.streamlift.storage.table;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** Compresses blocks with Zstandard. Any thread may call. */
public final class Zstd {
    /** Level 3 takes three times as long, for 3% less. See journal/compressed-blocks.md. */
    private static final int LEVEL = 1;

    /**
     * The contexts that are not in use. Only closing one frees its native memory, so none may belong to a thread, which may be one of
     * millions of virtual ones. There are never more than have been in use at once.
     */
    private static final Queue<ZstdCompressCtx> COMPRESSORS = new ConcurrentLinkedQueue<>();

    private static final Queue<ZstdDecompressCtx> DECOMPRESSORS = new ConcurrentLinkedQueue<>();

    static {
        loadLibrary();
    }

    @SuppressWarnings("restricted") // The launcher enables native access.
    private static void loadLibrary() {
        try {
            // An installation has the library unpacked, since the temporary directory may be full, or mounted noexec.
            System.loadLibrary("zstd-jni-" + System.getProperty("os.arch"));
            Native.assumeLoaded();
        } catch (UnsatisfiedLinkError notUnpacked) {
            Native.load();
        }
    }

    private Zstd() {}

    /** Loads the native library, so that a node which lacks it fails at its start and not at its first spill. */
    public static void load() {}

    /** The most that so many bytes can become. */
    static int bound(int length) {
        return (int) com.github.luben.zstd.Zstd.compressBound(length);
    }

    /** Writes to the start of an array that has room for the {@link #bound}, and returns the size. */
    static int compress(byte[] block, int length, byte[] into) {
        ZstdCompressCtx context =
                Objects.requireNonNullElseGet(COMPRESSORS.poll(), () -> new ZstdCompressCtx().setLevel(LEVEL));
        try {
            return context.compressByteArray(into, 0, into.length, block, 0, length);
        } finally {
            COMPRESSORS.add(context);
        }
    }

    /** Null unless the bytes are a block of just that size. */
    public static byte @Nullable [] decompress(byte[] bytes, int at, int length, int blockBytes) {
        byte[] block = new byte[blockBytes];
        ZstdDecompressCtx context = Objects.requireNonNullElseGet(DECOMPRESSORS.poll(), ZstdDecompressCtx::new);
        try {
            return context.decompressByteArray(block, 0, blockBytes, bytes, at, length) == blockBytes ? block : null;
        } catch (ZstdException malformed) {
            return null;
        } finally {
            DECOMPRESSORS.add(context);
        }
    }
}
