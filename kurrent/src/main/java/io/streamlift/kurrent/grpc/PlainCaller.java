package io.streamlift.kurrent.grpc;

import static io.netty.handler.codec.http2.Http2FrameTypes.DATA;
import static io.netty.handler.codec.http2.Http2FrameTypes.HEADERS;
import static io.netty.handler.codec.http2.Http2FrameTypes.PING;
import static io.netty.handler.codec.http2.Http2FrameTypes.RST_STREAM;
import static io.netty.handler.codec.http2.Http2FrameTypes.SETTINGS;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersEncoder;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;

/** As much of a gRPC client as the warm-up needs: small calls, one at a time, on a blocking socket. It knows no flow control. */
public final class PlainCaller {
    private static final int FRAME_HEADER_BYTES = 9;

    private final Socket socket;
    private final DataInputStream in;
    private final Http2HeadersEncoder encoder = new DefaultHttp2HeadersEncoder();
    private int stream = -1;

    public PlainCaller(Socket socket) throws IOException {
        this.socket = socket;
        in = new DataInputStream(socket.getInputStream());
        socket.getOutputStream().write("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(US_ASCII));
        send(SETTINGS, 0, 0, new byte[0]);
    }

    /** Returns true once so many messages have come, and false if the call ends sooner. */
    public boolean call(String path, List<MessageLite> request, int awaitedMessages) throws IOException {
        stream += 2;
        send(HEADERS, Http2Flags.END_HEADERS, stream, headersFor(path));
        send(DATA, Http2Flags.END_STREAM, stream, Call.frame(request));
        for (int messages = 0; messages < awaitedMessages; ) {
            int lengthAndType = in.readInt();
            byte type = (byte) lengthAndType;
            Http2Flags flags = new Http2Flags(in.readByte());
            boolean isOwn = in.readInt() == stream;
            byte[] payload = in.readNBytes(lengthAndType >>> Byte.SIZE);
            if (type == PING && !flags.ack()) {
                send(PING, Http2Flags.ACK, 0, payload);
            } else if (isOwn && type == DATA) {
                messages += countMessages(ByteBuffer.wrap(payload));
            } else if (isOwn && (type == RST_STREAM || flags.endOfStream())) {
                return false;
            }
        }
        return true;
    }

    private static int countMessages(ByteBuffer data) {
        int count = 0;
        for (int at = 0; at < data.limit(); at += Deframer.PREFIX_BYTES + data.getInt(at + 1)) {
            count++;
        }
        return count;
    }

    private byte[] headersFor(String path) throws IOException {
        Http2Headers headers = new DefaultHttp2Headers()
                .method("POST")
                .scheme("http")
                .path(path)
                .set("content-type", Headers.CONTENT_TYPE)
                .set("grpc-timeout", "30S");
        ByteBuf block = Unpooled.buffer();
        try {
            encoder.encodeHeaders(stream, headers, block);
        } catch (Http2Exception e) {
            throw new IOException(e);
        }
        return ByteBufUtil.getBytes(block);
    }

    private void send(byte type, int flags, int stream, byte[] payload) throws IOException {
        socket.getOutputStream()
                .write(ByteBuffer.allocate(FRAME_HEADER_BYTES + payload.length)
                        .putInt(payload.length << Byte.SIZE | type)
                        .put((byte) flags)
                        .putInt(stream)
                        .put(payload)
                        .array());
    }
}
