package io.streamlift.protocol.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.ClientCodec;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.registry.RegistryCodec;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.RegistryRequest;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.wire.FrameReader;
import io.streamlift.protocol.wire.Frames;
import io.streamlift.protocol.wire.Hello;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** A decoder of bytes that nobody trusts, with its encoder. Every other decoder in the module is reached through one. */
record Codec<T>(Class<T> type, Function<byte[], List<T>> decoder, Function<T, byte[]> encoder) {
    static final List<Codec<?>> ALL = List.of(
            new Codec<>(
                    Request.class,
                    bytes -> ClientCodec.decodeRequests(
                            bytes, rejected -> ClientCodec.encodeResponses(List.of(rejected))),
                    request -> ClientCodec.encodeRequests(List.of(request))),
            new Codec<>(
                    Response.class,
                    ClientCodec::decodeResponses,
                    response -> ClientCodec.encodeResponses(List.of(response))),
            new Codec<>(Hello.class, bytes -> List.of(Hello.decode(bytes)), Hello::encode),
            new Codec<>(Hello.Reply.class, bytes -> List.of(Hello.Reply.decode(bytes)), Hello.Reply::encode),
            new Codec<>(byte[].class, Codec::readFrames, Frames::wrap),
            of(RegistryRequest.class, RegistryCodec::readRequest, RegistryCodec::writeRequest),
            of(RegistryReply.class, RegistryCodec::readReply, RegistryCodec::writeReply),
            of(EventBlock.class, Codec::readEvents, EventBlock::write));

    byte[] encode(Object message) {
        return encoder.apply(type.cast(message));
    }

    /**
     * Returns whether the bytes decode. Throws if decoding fails in any way but {@link MalformedException}, or gives
     * a message that cannot be passed on unchanged, as a node passes an operator's request to the registry.
     */
    boolean survives(byte[] bytes) {
        List<T> messages;
        try {
            messages = decoder.apply(bytes);
        } catch (MalformedException expected) {
            return false;
        }
        for (T message : messages) {
            byte[] encoded = encoder.apply(message);
            if (!Arrays.equals(encoder.apply(decoder.apply(encoded).get(0)), encoded)) {
                throw new AssertionError(message + " changes on its way through the codec");
            }
        }
        return true;
    }

    @Override
    public String toString() {
        return type.getSimpleName();
    }

    private static <T> Codec<T> of(Class<T> type, Function<WireReader, T> reader, BiConsumer<T, WireWriter> writer) {
        return new Codec<>(type, bytes -> List.of(reader.apply(new WireReader(bytes))), message -> {
            WireWriter out = new WireWriter();
            writer.accept(message, out);
            return out.toByteArray();
        });
    }

    private static EventBlock readEvents(WireReader in) {
        EventBlock block = EventBlock.read(in);
        assertThat(block.toEvents(0)).hasSize(block.count());
        return block;
    }

    private static List<byte[]> readFrames(byte[] bytes) {
        FrameReader reader = new FrameReader();
        ByteBuffer input = ByteBuffer.wrap(bytes);
        List<byte[]> payloads = new ArrayList<>();
        while (input.hasRemaining()) {
            Optional.ofNullable(reader.next(input, Limits.MAX_FRAME_BYTES)).ifPresent(payloads::add);
        }
        return payloads;
    }
}
