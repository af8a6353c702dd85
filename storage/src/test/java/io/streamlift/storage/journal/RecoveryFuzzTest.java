package io.streamlift.storage.journal;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.streamlift.protocol.wire.ByteView;
import io.streamlift.storage.DamagedException;
import io.streamlift.storage.Samples;
import io.streamlift.storage.memory.MemoryFolder;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RecoveryFuzzTest {
    private static final Geometry GEOMETRY = new Geometry(64, 256, 512, 2, Long.MAX_VALUE);

    /** Tries the bytes as a segment, and again with a valid header, so that they reach the parser of pieces. */
    @FuzzTest
    void anyBytesReplayOrAreDamage(byte[] bytes) {
        byte[] segment = Arrays.copyOf(bytes, GEOMETRY.segmentBytes());
        recover(segment);
        Frames.putHeader(segment, Math.clamp(bytes.length, Frames.HEADER_BYTES, GEOMETRY.frameBytes()), 1, 0);
        recover(segment);
    }

    @Test
    void mutatedFramesReplayOrAreDamage() {
        byte[] frame = new byte[256];
        int size = Frames.putPiece(frame, Frames.HEADER_BYTES, ByteView.of(new byte[9]), 4, 5);
        size = Frames.putPiece(frame, size, ByteView.of(new byte[3]), 0, 3);
        size = Frames.putPiece(frame, size, ByteView.of(new byte[9]), 0, 2);
        Frames.putHeader(frame, size, 1, 0);
        Random random = new Random(1);
        for (int i = 0; i < 3000; i++) {
            anyBytesReplayOrAreDamage(Samples.mutated(Arrays.copyOf(frame, size), random));
        }
    }

    private static void recover(byte[] segment) {
        MemoryFolder folder = new MemoryFolder();
        folder.replace(Segments.name(0), segment);
        try {
            Recovery.scan(folder, GEOMETRY, 1, 0)
                    .replay(batch -> assertThat(batch.length).isLessThan(segment.length));
        } catch (DamagedException e) {
            assertThat(e).hasMessageContaining("piece");
        }
    }
}
