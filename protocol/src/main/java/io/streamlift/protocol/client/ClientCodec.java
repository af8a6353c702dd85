package io.streamlift.protocol.client;

import io.streamlift.protocol.wire.ByteView;
import io.streamlift.protocol.wire.Frames;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Requests and responses as bytes. A frame's payload is any number of messages, one after another, each a kind byte,
 * the id and then its fields. Decoding throws only {@link MalformedException}, which must end the connection.
 */
public final class ClientCodec {
    /** A frame is closed once it holds this much, which leaves room for the largest message below the limit. */
    private static final int FULL_FRAME_BYTES = 256 << 10;

    /** As many of the smallest as fill such a frame. Millions of them would take far more heap than their bytes. */
    private static final int MAX_REQUESTS_PER_FRAME = FULL_FRAME_BYTES / 2;

    private ClientCodec() {}

    /** Appends the requests to the buffer as whole frames, headers included, as many as they need. */
    public static void writeRequestFrames(List<Request> requests, WireWriter out) {
        writeFrames(requests, RequestCodec::write, out);
    }

    /** Appends the responses to the buffer as whole frames, headers included, as many as they need. */
    public static void writeResponseFrames(List<Response> responses, WireWriter out) {
        writeFrames(responses, ResponseCodec::write, out);
    }

    /** Appends one whole frame, of the responses from that index on, and returns the index of the first that it left. */
    public static int writeResponseFrame(List<Response> responses, int from, WireWriter out) {
        return writeFrame(responses, from, ResponseCodec::write, out);
    }

    /** One payload that holds them all, with no frame header. */
    public static byte[] encodeRequests(List<Request> requests) {
        WireWriter out = new WireWriter();
        requests.forEach(request -> RequestCodec.write(request, out));
        return out.toByteArray();
    }

    /** One payload that holds them all, with no frame header. */
    public static byte[] encodeResponses(List<Response> responses) {
        WireWriter out = new WireWriter();
        responses.forEach(response -> ResponseCodec.write(response, out));
        return out.toByteArray();
    }

    /**
     * Decodes a payload, and keeps no reference to it. What it returns is within {@link Limits}: names are valid, an
     * append has events and none too large, and a read's limit is from 1 to {@link Limits#MAX_READ_EVENTS}.
     *
     * @param rejected given the answer to each well-formed request that breaks those rules, which is left out
     */
    public static List<Request> decodeRequests(ByteView payload, Consumer<Response.Failure> rejected) {
        WireReader in = payload.reader();
        in.limitItems(FULL_FRAME_BYTES);
        List<Request> requests = new ArrayList<>();
        for (int count = 0; in.hasMore(); count++) {
            if (count == MAX_REQUESTS_PER_FRAME) {
                throw new MalformedException("a frame of more than " + MAX_REQUESTS_PER_FRAME + " messages");
            }
            try {
                requests.add(RequestCodec.read(in));
            } catch (RequestCodec.Rejection rejection) {
                rejected.accept(rejection.answer());
            }
        }
        return requests;
    }

    public static List<Request> decodeRequests(byte[] payload, Consumer<Response.Failure> rejected) {
        return decodeRequests(ByteView.of(payload), rejected);
    }

    /** Decodes a payload, and keeps no reference to it. */
    public static List<Response> decodeResponses(byte[] payload) {
        WireReader in = new WireReader(payload);
        List<Response> responses = new ArrayList<>();
        while (in.hasMore()) {
            responses.add(ResponseCodec.read(in));
        }
        return responses;
    }

    private static <T> void writeFrames(List<T> messages, BiConsumer<T, WireWriter> writer, WireWriter out) {
        for (int next = 0; next < messages.size(); ) {
            next = writeFrame(messages, next, writer, out);
        }
    }

    private static <T> int writeFrame(List<T> messages, int from, BiConsumer<T, WireWriter> writer, WireWriter out) {
        int start = Frames.begin(out);
        int next = from;
        while (next < messages.size() && out.size() - start < FULL_FRAME_BYTES) {
            writer.accept(messages.get(next++), out);
        }
        Frames.end(out, start);
        return next;
    }
}
