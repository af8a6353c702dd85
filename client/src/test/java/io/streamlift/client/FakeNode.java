package io.streamlift.client;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.client.ClientCodec;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.ClusterView;
import io.streamlift.protocol.cluster.NodeInfo;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.Frames;
import io.streamlift.protocol.wire.Hello;
import io.streamlift.protocol.wire.WireWriter;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;

/** A cluster of one node on a real socket, with a thread for each connection, that answers as it is told to. */
final class FakeNode implements AutoCloseable {
    private static final UUID CLUSTER = new UUID(7, 7);

    final CountDownLatch keptAlive = new CountDownLatch(1);

    /** From this time on, its view has a second node. */
    volatile long hearsOfAnotherNanos = System.nanoTime() + Long.MAX_VALUE;

    volatile String advertised = "";

    /** The cluster that it greets new connections as. */
    volatile UUID greetsAs = CLUSTER;

    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final List<Socket> sockets = new CopyOnWriteArrayList<>();
    private final Supplier<Function<Request, List<Response>>> scripts;
    private final AtomicBoolean corruptNextAnswer = new AtomicBoolean();

    /** Each connection gets a script of its own. */
    FakeNode(Supplier<Function<Request, List<Response>>> scripts) throws IOException {
        this.scripts = scripts;
        spawn(() -> {
            while (!listener.isClosed()) {
                Socket socket = listener.accept();
                sockets.add(socket);
                spawn(() -> serve(socket));
            }
        });
    }

    String address() {
        return "127.0.0.1:" + listener.getLocalPort();
    }

    void corruptNextAnswer() {
        corruptNextAnswer.set(true);
    }

    void cutConnections() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
        cutConnections();
    }

    private void serve(Socket socket) throws IOException {
        socket.setTcpNoDelay(true);
        DataInputStream in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
        OutputStream out = socket.getOutputStream();
        out.write(Frames.wrap(Hello.decode(readFrame(in)).answer(greetsAs, 1).encode()));
        Function<Request, List<Response>> script = scripts.get();
        while (!socket.isClosed()) {
            List<Response> responses = new ArrayList<>();
            byte[] payload = readFrame(in);
            if (payload.length == 0) {
                keptAlive.countDown();
            }
            for (Request request : ClientCodec.decodeRequests(payload, responses::add)) {
                responses.addAll(answer(request, script));
            }
            WireWriter frames = new WireWriter();
            ClientCodec.writeResponseFrames(responses, frames);
            if (frames.size() > 0 && corruptNextAnswer.getAndSet(false)) {
                frames.array()[frames.size() - 1] ^= 1;
            }
            out.write(frames.array(), 0, frames.size());
        }
    }

    private List<Response> answer(Request request, Function<Request, List<Response>> script) {
        if (request instanceof Request.Deadline) {
            return List.of();
        }
        if (request instanceof Request.Ping) {
            return List.of(new Response.Pong(request.id(), 1));
        }
        if (request instanceof Request.FetchView) {
            NodeInfo self =
                    new NodeInfo(1, "only", "z", advertised.isEmpty() ? address() : advertised, "", NodeInfo.State.UP);
            List<NodeList> slots = Collections.nCopies(StreamName.SLOTS, NodeList.of(1));
            List<NodeInfo> nodes = System.nanoTime() - hearsOfAnotherNanos < 0
                    ? List.of(self)
                    : List.of(self, new NodeInfo(2, "new", "z", "127.0.0.1:1", "", NodeInfo.State.DOWN));
            return List.of(new Response.View(request.id(), new ClusterView(CLUSTER, nodes.size(), nodes, slots)));
        }
        return script.apply(request);
    }

    private static byte[] readFrame(DataInputStream in) throws IOException {
        byte[] payload = new byte[Frames.checkLength(in.readInt(), Limits.MAX_FRAME_BYTES)];
        int checksum = in.readInt();
        in.readFully(payload);
        Frames.verify(checksum, payload, 0, payload.length);
        return payload;
    }

    private interface UntilClosed {
        void run() throws IOException;
    }

    private static void spawn(UntilClosed work) {
        Thread thread = new Thread(() -> {
            try {
                work.run();
            } catch (IOException closed) {
                System.getLogger("fake-node").log(System.Logger.Level.DEBUG, closed);
            }
        });
        thread.setDaemon(true);
        thread.start();
    }
}
