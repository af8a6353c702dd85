package io.streamlift.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.wire.ByteView;
import io.streamlift.protocol.wire.FrameReader;
import io.streamlift.protocol.wire.Frames;
import io.streamlift.protocol.wire.MalformedException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.provider.MethodSource;

/** A node cuts bytes into the same frames as a client does, however they are split on their way. */
class FrameAssemblerFuzzTest {
    private static final String MALFORMED = "malformed";

    static List<byte[]> frames() {
        ByteBuf two = Unpooled.copiedBuffer(Frames.wrap(new byte[] {1, 2, 3}), Frames.wrap(new byte[40]));
        return List.of(two.array());
    }

    @MethodSource("frames")
    @FuzzTest
    void anyBytes(byte[] bytes) {
        for (int step : new int[] {1, 7, Integer.MAX_VALUE}) {
            assertThat(assembled(bytes, step)).isEqualTo(read(bytes));
        }
    }

    private static List<String> assembled(byte[] bytes, int step) {
        FrameAssembler assembler = new FrameAssembler(Limits.MAX_FRAME_BYTES);
        List<String> frames = new ArrayList<>();
        try {
            for (ByteBuf all = Unpooled.wrappedBuffer(bytes); all.isReadable(); ) {
                for (ByteBuf part = all.readSlice(Math.min(step, all.readableBytes())); part.isReadable(); ) {
                    Optional.ofNullable(assembler.next(part))
                            .map(ByteView::copy)
                            .map(HexFormat.of()::formatHex)
                            .ifPresent(frames::add);
                }
            }
        } catch (MalformedException expected) {
            frames.add(MALFORMED);
        }
        return frames;
    }

    private static List<String> read(byte[] bytes) {
        FrameReader reader = new FrameReader();
        List<String> frames = new ArrayList<>();
        try {
            for (ByteBuffer all = ByteBuffer.wrap(bytes); all.hasRemaining(); ) {
                Optional.ofNullable(reader.next(all, Limits.MAX_FRAME_BYTES))
                        .map(HexFormat.of()::formatHex)
                        .ifPresent(frames::add);
            }
        } catch (MalformedException expected) {
            frames.add(MALFORMED);
        }
        return frames;
    }
}
