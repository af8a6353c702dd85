package io.streamlift.client.nio;

import io.streamlift.protocol.tls.Tls;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import org.jspecify.annotations.Nullable;

/** One socket's TLS, as a change of bytes in each direction. Between turns it holds only an unfinished record. */
final class TlsLayer {
    /** Takes all of the bytes, or copies them, before it returns. */
    interface Sink {
        void take(ByteBuffer bytes) throws IOException;
    }

    /** What the sockets of one loop share. */
    static final class Shared {
        private final SSLContext context;
        private final ByteBuffer sealed = ByteBuffer.allocate(Sockets.BUFFER_BYTES);
        private final ByteBuffer opened = ByteBuffer.allocate(Sockets.BUFFER_BYTES);

        Shared(SSLContext context) {
            this.context = context;
        }
    }

    private static final byte[] NONE = {};

    private final Shared shared;
    private final SSLEngine engine;
    private final Sink toNetwork;
    private final Sink toClient;
    private @Nullable ByteBuffer first;
    private byte[] unfinished = NONE;

    TlsLayer(Shared shared, Sink toNetwork, Sink toClient) {
        this.shared = shared;
        this.toNetwork = toNetwork;
        this.toClient = toClient;
        engine = shared.context.createSSLEngine();
        engine.setUseClientMode(true);
        engine.setEnabledProtocols(new String[] {Tls.VERSION});
    }

    /** Starts the handshake, and keeps the first message until the other side has proved itself. */
    void begin(ByteBuffer message) throws IOException {
        first = message;
        engine.beginHandshake();
        shakeHands();
    }

    void send(ByteBuffer plain) throws IOException {
        ByteBuffer sealed = shared.sealed.clear();
        do {
            SSLEngineResult result = engine.wrap(plain, sealed);
            if (result.getStatus() == Status.BUFFER_OVERFLOW) {
                toNetwork.take(sealed.flip());
                sealed.clear();
            } else if (result.getStatus() == Status.CLOSED || (result.bytesProduced() == 0 && plain.hasRemaining())) {
                throw new EOFException("the connection was closed");
            }
        } while (plain.hasRemaining());
        toNetwork.take(sealed.flip());
    }

    /** Puts what was left over from the last read where the next one will continue it. */
    void resume(ByteBuffer input) {
        input.put(unfinished);
    }

    void receive(ByteBuffer input) throws IOException {
        while (input.hasRemaining()) {
            ByteBuffer opened = shared.opened.clear();
            Status status = engine.unwrap(input, opened).getStatus();
            if (status == Status.BUFFER_UNDERFLOW) {
                break;
            }
            if (status != Status.OK) {
                throw new EOFException("the connection was closed");
            }
            shakeHands();
            toClient.take(opened.flip());
        }
        unfinished = input.hasRemaining() ? new byte[input.remaining()] : NONE;
        input.get(unfinished);
    }

    /** Also answers a change of keys, which either side may ask for at any time. */
    private void shakeHands() throws IOException {
        HandshakeStatus status = engine.getHandshakeStatus();
        while (status == HandshakeStatus.NEED_TASK || status == HandshakeStatus.NEED_WRAP) {
            if (status == HandshakeStatus.NEED_TASK) {
                engine.getDelegatedTask().run();
            } else {
                send(ByteBuffer.wrap(NONE));
            }
            status = engine.getHandshakeStatus();
        }
        ByteBuffer waiting = first;
        if (waiting != null && status == HandshakeStatus.NOT_HANDSHAKING) {
            first = null;
            send(waiting);
        }
    }
}
