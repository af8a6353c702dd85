package io.streamlift.kurrent;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.UnsafeByteOperations;
import io.streamlift.kurrent.grpc.Call;
import io.streamlift.kurrent.schema.ReadAnswer;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.StoredEvent;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EventFramesTest {
    private final Random random = new Random(1);

    @Test
    void theBytesAreThoseOfTheGeneratedClasses() {
        for (int round = 0; round < 500; round++) {
            Source source = new Source(
                    "unused", GrpcFuzzTest.name("\u00e9".repeat(1 + random.nextInt(127))), random.nextBoolean());
            List<StoredEvent> events =
                    Stream.generate(this::event).limit(random.nextInt(5)).toList();

            assertThat(source.frames(events))
                    .isEqualTo(Call.frame(
                            events.stream().map(event -> answer(source, event)).toList()));
        }
    }

    private StoredEvent event() {
        Event event = new Event(
                new UUID(number(), number()),
                "\u00fc".repeat(random.nextInt(3) * 40),
                bytes(),
                bytes(),
                random.nextBoolean());
        return new StoredEvent(number() >>> 1, number() >>> 20, event);
    }

    /** Of every length as a varint, and often 0. */
    private long number() {
        return random.nextInt(5) == 0 ? 0 : random.nextLong() >> random.nextInt(Long.SIZE);
    }

    private byte[] bytes() {
        byte[] bytes = new byte[random.nextInt(1 << random.nextInt(17))];
        random.nextBytes(bytes);
        return bytes;
    }

    private static ReadAnswer answer(Source source, StoredEvent stored) {
        Event event = stored.event();
        return ReadAnswer.newBuilder()
                .setFound(ReadAnswer.Found.newBuilder()
                        .setGlobalPosition(0)
                        .setEvent(ReadAnswer.Stored.newBuilder()
                                .setId(Wire.id(event.id(), source.idsAsText()))
                                .setStream(source.name())
                                .setPosition(stored.position())
                                .putProperties(Wire.TYPE, event.type())
                                .putProperties(Wire.CONTENT_TYPE, event.json() ? Wire.JSON : "application/octet-stream")
                                .putProperties("created", Long.toString(stored.timeMillis() * Wire.TICKS_A_MILLISECOND))
                                .setMetadata(UnsafeByteOperations.unsafeWrap(event.metadata()))
                                .setData(UnsafeByteOperations.unsafeWrap(event.data()))))
                .build();
    }
}
