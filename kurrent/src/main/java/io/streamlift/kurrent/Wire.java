package io.streamlift.kurrent;

import io.streamlift.kurrent.schema.GlobalPosition;
import io.streamlift.kurrent.schema.Id;
import io.streamlift.kurrent.schema.Name;
import io.streamlift.kurrent.schema.NewEvent;
import io.streamlift.kurrent.schema.Nothing;
import io.streamlift.kurrent.schema.Target;
import io.streamlift.kurrent.schema.Time;
import io.streamlift.kurrent.schema.Written;
import io.streamlift.protocol.stream.Event;
import java.time.Instant;
import java.util.UUID;

/** Turns the schema's small values into Streamlift's, and back. */
final class Wire {
    static final Nothing NOTHING = Nothing.getDefaultInstance();
    static final GlobalPosition ZERO_POSITION = GlobalPosition.getDefaultInstance();
    static final String TYPE = "type";
    static final String CONTENT_TYPE = "content-type";
    static final String JSON = "application/json";

    /** KurrentDB's times are in .NET's ticks. */
    static final long TICKS_A_MILLISECOND = 10_000;

    private static final int ID_CHARACTERS = 36;

    private Wire() {}

    static String stream(Name name) {
        if (!name.getUtf8().isValidUtf8()) {
            throw Problem.malformed("the stream name is not UTF-8");
        }
        String given = name.getUtf8().toStringUtf8();
        boolean metadata = given.startsWith(Metadata.MARK);
        String stream = metadata ? given.substring(Metadata.MARK.length()) : given;
        if (stream.startsWith("$")) {
            // They would be ordinary, empty streams here, where a client expects what KurrentDB writes to them.
            throw Problem.unsupported("system streams such as " + stream);
        }
        if (stream.isEmpty() || Metadata.isKeptIn(stream)) {
            throw Problem.malformed("a stream's name must not be empty, or end in " + Metadata.MARK);
        }
        return metadata ? stream + Metadata.MARK : stream;
    }

    /** A copy to keep. The original may hold unknown fields, which take up to a hundred times their bytes. */
    static Name valuesOf(Name name) {
        return Name.newBuilder().setUtf8(name.getUtf8()).build();
    }

    static Id valuesOf(Id id) {
        return id.hasText() ? Id.newBuilder().setText(id.getText()).build() : id(id(id), false);
    }

    static Target valuesOf(Target target) {
        Target.Builder values = Target.newBuilder().setStream(valuesOf(target.getStream()));
        switch (target.getExpectedCase()) {
            case LAST_POSITION -> values.setLastPosition(target.getLastPosition());
            case NO_STREAM -> values.setNoStream(NOTHING);
            case ANYTHING -> values.setAnything(NOTHING);
            case SOME_EVENT -> values.setSomeEvent(NOTHING);
            case EXPECTED_NOT_SET -> {}
        }
        switch (target.getDeadlineCase()) {
            case ANSWER_BY -> values.setAnswerBy(valuesOf(target.getAnswerBy()));
            case ANSWER_WITHIN -> values.setAnswerWithin(valuesOf(target.getAnswerWithin()));
            case DEADLINE_NOT_SET -> {}
        }
        return values.build();
    }

    private static Time valuesOf(Time time) {
        return Time.newBuilder()
                .setSeconds(time.getSeconds())
                .setNanos(time.getNanos())
                .build();
    }

    static Event event(NewEvent event) {
        String type = event.getPropertiesOrDefault(TYPE, "");
        boolean json = event.getPropertiesOrDefault(CONTENT_TYPE, "").equals(JSON);
        return new Event(
                id(event.getId()),
                type,
                event.getMetadata().toByteArray(),
                event.getData().toByteArray(),
                json);
    }

    static UUID id(Id id) {
        if (id.hasHalves()) {
            return new UUID(id.getHalves().getHigh(), id.getHalves().getLow());
        }
        try {
            // Without the length, "1-2-3-4-5" would pass, and give one id two spellings.
            if (id.getText().length() == ID_CHARACTERS) {
                return UUID.fromString(id.getText());
            }
        } catch (IllegalArgumentException notHexadecimal) {
            throw Problem.malformed("an id must be a UUID: " + notHexadecimal.getMessage());
        }
        throw Problem.malformed("an id must be a UUID");
    }

    static Id id(UUID id, boolean asText) {
        return asText
                ? Id.newBuilder().setText(id.toString()).build()
                : Id.newBuilder()
                        .setHalves(Id.Halves.newBuilder()
                                .setHigh(id.getMostSignificantBits())
                                .setLow(id.getLeastSignificantBits()))
                        .build();
    }

    static Written written(long nextPosition) {
        Written.Builder written = Written.newBuilder().setGlobalPosition(ZERO_POSITION);
        return (nextPosition == 0 ? written.setNoStream(NOTHING) : written.setLastPosition(nextPosition - 1)).build();
    }

    static Time time(Instant instant) {
        return Time.newBuilder()
                .setSeconds(instant.getEpochSecond())
                .setNanos(instant.getNano())
                .build();
    }
}
