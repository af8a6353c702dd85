package io.streamlift.kurrent;

import com.google.protobuf.InvalidProtocolBufferException;
import io.streamlift.kurrent.grpc.Call;
import io.streamlift.kurrent.grpc.CallException;
import io.streamlift.kurrent.grpc.Receiver;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Keeps a call's messages until the gateway has admitted it, and then passes them to its method. */
final class Admission implements Receiver {
    private static final int MESSAGE_OVERHEAD_BYTES = 64;

    private record Early(byte[] message, long arrivedNanos) {}

    private final Call call;
    private final int maxMessageBytes;
    private final Queue<Early> early = new ArrayDeque<>(2);
    private boolean sentAll;
    private @Nullable Receiver method;

    /** {@code start} is given what the gateway has decided, on the call's thread. */
    <T> Admission(Call call, int maxMessageBytes, CompletableFuture<T> decision, Function<T, Receiver> start) {
        this.call = call;
        this.maxMessageBytes = maxMessageBytes;
        Problem.orElse(call, decision, decided -> handOver(start.apply(decided)));
    }

    @Override
    public int maxMessageBytes() {
        return maxMessageBytes;
    }

    @Override
    public void message(byte[] encoded) throws InvalidProtocolBufferException {
        if (method != null) {
            method.message(encoded);
        } else {
            early.add(new Early(encoded, call.arrivedNanos()));
            call.hold(MESSAGE_OVERHEAD_BYTES + encoded.length);
        }
    }

    @Override
    public void sentAll() {
        sentAll = true;
        if (method != null) {
            method.sentAll();
        }
    }

    private void handOver(Receiver started) {
        try {
            while (!early.isEmpty() && !call.hasEnded()) {
                Early next = early.remove();
                call.release(MESSAGE_OVERHEAD_BYTES + next.message().length);
                call.setArrivedNanos(next.arrivedNanos());
                started.message(next.message());
            }
        } catch (InvalidProtocolBufferException e) {
            throw CallException.of(e);
        }
        method = started;
        if (sentAll && !call.hasEnded()) {
            started.sentAll();
        }
    }
}
