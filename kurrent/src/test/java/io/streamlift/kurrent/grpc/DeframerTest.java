package io.streamlift.kurrent.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.streamlift.protocol.budget.Budget;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DeframerTest {
    private static final int MESSAGE_BYTES = 64 << 10;
    private static final int PART_BYTES = 1 << 10;

    private final Budget memory = new Budget(16 * MESSAGE_BYTES);
    private int finished;

    @Test
    void messagesStillFinishWhenMoreAreArrivingThanFit() throws InvalidProtocolBufferException {
        List<Sender> senders = Stream.generate(Sender::new).limit(32).toList();

        for (int round = 0; round < 10 * MESSAGE_BYTES / PART_BYTES; round++) {
            for (Sender sender : senders) {
                sender.sendPart();
            }
        }

        assertThat(finished).as("of the 160 that there is memory and time for").isGreaterThan(40);
    }

    /** Sends one message after another, and starts again when it is evicted. */
    private final class Sender implements Receiver {
        private final ByteBuf message =
                Unpooled.buffer().writeByte(0).writeInt(MESSAGE_BYTES).writeZero(MESSAGE_BYTES);
        private Budget.Share share = memory.open(() -> {});
        private Deframer deframer = new Deframer(share);

        void sendPart() throws InvalidProtocolBufferException {
            if (share.isClosed() || !message.isReadable()) {
                share.close();
                share = memory.open(() -> {});
                deframer = new Deframer(share);
                message.readerIndex(0);
            }
            deframer.take(message.readSlice(Math.min(PART_BYTES, message.readableBytes())), this);
        }

        @Override
        public int maxMessageBytes() {
            return MESSAGE_BYTES;
        }

        @Override
        public void message(byte[] encoded) {
            finished++;
        }

        @Override
        public void sentAll() {}
    }
}
