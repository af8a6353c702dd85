package io.streamlift.kurrent;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.streamlift.kurrent.grpc.PlainCaller;
import io.streamlift.kurrent.schema.AppendPart;
import io.streamlift.kurrent.schema.BatchPart;
import io.streamlift.kurrent.schema.Name;
import io.streamlift.kurrent.schema.NewEvent;
import io.streamlift.kurrent.schema.ReadRequest;
import io.streamlift.kurrent.schema.Target;
import io.streamlift.kurrent.schema.Time;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** The calls that a stock client makes first, for a node's warm-up. They expect a stream that has one event. */
public final class SampleCalls {
    private static final Name STREAM =
            Name.newBuilder().setUtf8(ByteString.copyFromUtf8("sample")).build();

    /** A subscription is confirmed, gets the event, and has caught up. */
    private static final int SUBSCRIPTIONS_MESSAGES = 3;

    private final PlainCaller caller;
    private final List<String> failed = new ArrayList<>();

    private SampleCalls(PlainCaller caller) {
        this.caller = caller;
    }

    /** Makes them on a new connection, and returns the paths of those that got too few messages. */
    public static List<String> make(Socket connection) throws IOException {
        SampleCalls calls = new SampleCalls(new PlainCaller(connection));
        calls.call(KurrentApi.GOSSIP, 1, Wire.NOTHING);
        calls.call(KurrentApi.FEATURES, 1, Wire.NOTHING);
        calls.append(Target.newBuilder().setAnything(Wire.NOTHING));
        calls.append(Target.newBuilder().setLastPosition(0));
        calls.append(Target.newBuilder().setLastPosition(5));
        calls.read(ReadRequest.Query.newBuilder().setCount(1), 1);
        calls.read(ReadRequest.Query.newBuilder().setSubscribe(Wire.NOTHING), SUBSCRIPTIONS_MESSAGES);
        return calls.failed;
    }

    private void append(Target.Builder target) throws IOException {
        target.setStream(STREAM).setAnswerWithin(Time.newBuilder().setSeconds(10));
        NewEvent event = NewEvent.newBuilder()
                .setId(Wire.id(new UUID(1, 2), true))
                .putProperties(Wire.TYPE, "sample")
                .putProperties(Wire.CONTENT_TYPE, Wire.JSON)
                .setData(ByteString.copyFromUtf8("{}"))
                .build();
        call(
                KurrentApi.STREAMS + "Append",
                1,
                AppendPart.newBuilder().setTarget(target).build(),
                AppendPart.newBuilder().setEvent(event).build());
        call(
                KurrentApi.STREAMS + "BatchAppend",
                1,
                BatchPart.newBuilder()
                        .setAppend(Wire.id(new UUID(1, 3), false))
                        .setTarget(target)
                        .addEvents(event)
                        .setLast(true)
                        .build());
    }

    private void read(ReadRequest.Query.Builder query, int messages) throws IOException {
        query.setStream(ReadRequest.Start.newBuilder().setStream(STREAM).setBeginning(Wire.NOTHING))
                .setIds(ReadRequest.IdForm.newBuilder().setText(Wire.NOTHING))
                .setControl(ReadRequest.Control.newBuilder().setCompatibility(1));
        call(
                KurrentApi.STREAMS + "Read",
                messages,
                ReadRequest.newBuilder().setQuery(query).build());
    }

    private void call(String path, int awaitedMessages, MessageLite... request) throws IOException {
        if (!caller.call(path, List.of(request), awaitedMessages)) {
            failed.add(path);
        }
    }
}
