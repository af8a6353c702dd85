package io.streamlift.kurrent.grpc;

import io.netty.channel.Channel;
import io.netty.handler.codec.http2.Http2FrameCodec;
import io.netty.handler.codec.http2.Http2Headers;

/**
 * KurrentDB's Rust client, through which the Node.js client reads. It takes an answer that breaks off without trailers for a whole one if
 * its status is 200, and for an error under any other. If trailers come, it goes by them alone. Other clients accept only 200. See
 * journal/bugs/broken-read-looks-empty.md.
 */
final class RustClient {
    /** That of its HTTP library, hyper. */
    private static final int WINDOW_BYTES = 2 << 20;

    private RustClient() {}

    /**
     * Unlike the other clients it names neither itself nor its encodings. It asks for a leader unless it is told to prefer another role,
     * and its window shows it where no proxy has replaced that.
     */
    static boolean sent(Http2Headers request, Channel connection) {
        return !request.contains("user-agent")
                && !request.contains("grpc-accept-encoding")
                && (request.contains("requires-leader") || hasItsWindow(connection));
    }

    static Http2Headers openingThatNeedsTrailers() {
        return Headers.opening().status("202");
    }

    private static boolean hasItsWindow(Channel connection) {
        Http2FrameCodec codec = connection.pipeline().get(Http2FrameCodec.class);
        return codec != null && codec.encoder().flowController().initialWindowSize() == WINDOW_BYTES;
    }
}
