package io.streamlift.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DirectChunksTest {
    private final EmbeddedChannel channel = new EmbeddedChannel(HttpPort.newCodec());
    private final StringBuilder wire = new StringBuilder();
    private final Socket socket = new Socket();
    private final DirectChunks chunks = new DirectChunks(channel, socket);

    @Test
    void whateverPartOfAChunkTheSocketTakesTheRestFollowsUnchanged() {
        Random random = new Random(1);
        StringBuilder expected = new StringBuilder();
        for (int round = 0; round < 500; round++) {
            String first = "a".repeat(round == 0 ? DirectChunks.MAX_BYTES - 1 : random.nextInt(300));
            int bytes = first.length() + 1;
            String chunk = Integer.toHexString(bytes) + "\r\n" + first + "b\r\n";
            expected.append(chunk);
            socket.roomBytes = random.nextInt(2 * chunk.length());

            var rest = chunks.write(List.of(SseText.ascii(first), SseText.ascii("b")), bytes);

            assertThat(rest == null).isEqualTo(socket.roomBytes >= chunk.length());
            for (ByteBuf sent; (sent = channel.readOutbound()) != null; sent.release()) {
                wire.append(sent.toString(US_ASCII));
            }
        }
        assertThat(wire).hasToString(expected.toString());
    }

    @Test
    void aBrokenSocketFailsTheWrite() {
        socket.close();

        assertThat(requireNonNull(chunks.write(List.of(SseText.ascii("a")), 1)).cause())
                .isInstanceOf(IOException.class);
    }

    private final class Socket implements WritableByteChannel {
        int roomBytes;
        private boolean open = true;

        @Override
        public int write(ByteBuffer bytes) throws IOException {
            if (!open) {
                throw new IOException("broken");
            }
            byte[] taken = new byte[Math.min(roomBytes, bytes.remaining())];
            bytes.get(taken);
            wire.append(new String(taken, US_ASCII));
            return taken.length;
        }

        @Override
        public boolean isOpen() {
            return open;
        }

        @Override
        public void close() {
            open = false;
        }
    }
}
