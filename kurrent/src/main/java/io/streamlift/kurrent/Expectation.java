package io.streamlift.kurrent;

import io.streamlift.client.Kept;
import io.streamlift.client.StreamliftClient;
import io.streamlift.kurrent.schema.AppendAnswer;
import io.streamlift.kurrent.schema.BatchAnswer;
import io.streamlift.kurrent.schema.Target;
import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.Request;
import java.util.Map;
import java.util.TreeMap;

/**
 * The state in which a writer expects a stream. KurrentDB names the position of the last event, where Streamlift names
 * the next, and this is the one place that adds or takes the 1.
 *
 * @param nextPosition as {@link StreamliftClient#append} takes it: 0 for no stream, "any" or "exists"
 */
record Expectation(long nextPosition) {
    static Expectation of(Target target) {
        return switch (target.getExpectedCase()) {
            case LAST_POSITION -> after(target.getLastPosition());
            case NO_STREAM -> new Expectation(0);
            case ANYTHING -> new Expectation(StreamliftClient.ANY_POSITION);
            case SOME_EVENT -> new Expectation(StreamliftClient.STREAM_EXISTS);
            case EXPECTED_NOT_SET -> throw Problem.malformed("a write must say what it expects of the stream");
        };
    }

    /** Clients give an empty stream the last position -1, and send that back. No other negative may pass for "any". */
    private static Expectation after(long lastPosition) {
        if (lastPosition < -1 || lastPosition >= Limits.MAX_POSITION) {
            throw Problem.malformed("no stream can end at " + Long.toUnsignedString(lastPosition));
        }
        return new Expectation(lastPosition + 1);
    }

    boolean someEvent() {
        return nextPosition == StreamliftClient.STREAM_EXISTS;
    }

    boolean isPosition() {
        return nextPosition != StreamliftClient.ANY_POSITION && !someEvent();
    }

    boolean isMetBy(Kept kept) {
        return Request.isAsExpected(nextPosition, kept.retention(), kept.nextPosition())
                || (nextPosition == 0 && !Streams.exists(kept));
    }

    /** In KurrentDB's form, which the Python client parses. It does not look at the trailers. */
    String asText(String stream, long actualNext) {
        return "The change failed due to WrongExpectedVersion. Stream: " + stream + ", Expected version: " + version()
                + ", Actual version: " + (actualNext - 1);
    }

    /** Here to expect no stream is -1, and some event -4. */
    private long version() {
        return someEvent() ? -4 : nextPosition - 1;
    }

    Map<String, String> asTrailers(String stream, long actualNext) {
        Map<String, String> trailers = new TreeMap<>(Map.of(
                "exception",
                "wrong-expected-version",
                "stream-name",
                stream,
                "expected-version",
                Long.toString(version())));
        if (actualNext > 0) {
            trailers.put("actual-version", Long.toString(actualNext - 1));
        }
        return trailers;
    }

    AppendAnswer.Conflict asConflict(long actualNext) {
        AppendAnswer.Conflict.Builder conflict = AppendAnswer.Conflict.newBuilder();
        if (actualNext == 0) {
            conflict.setNoStream(Wire.NOTHING);
        } else {
            conflict.setLastPosition(actualNext - 1);
        }
        if (someEvent()) {
            conflict.setExpectedSomeEvent(Wire.NOTHING);
        } else if (nextPosition == 0) {
            conflict.setExpectedNoStream(Wire.NOTHING);
        } else {
            conflict.setExpectedLastPosition(nextPosition - 1);
        }
        return conflict.build();
    }

    /** The same facts under other field numbers. */
    BatchAnswer.Conflict asBatchConflict(long actualNext) {
        BatchAnswer.Conflict.Builder conflict = BatchAnswer.Conflict.newBuilder();
        if (actualNext == 0) {
            conflict.setNoStream(Wire.NOTHING);
        } else {
            conflict.setLastPosition(actualNext - 1);
        }
        if (someEvent()) {
            conflict.setExpectedSomeEvent(Wire.NOTHING);
        } else if (nextPosition == 0) {
            conflict.setExpectedNoStream(Wire.NOTHING);
        } else {
            conflict.setExpectedLastPosition(nextPosition - 1);
        }
        return conflict.build();
    }
}
