package io.streamlift.client.nio;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.channels.UnsupportedAddressTypeException;
import java.util.concurrent.CompletableFuture;

/** A socket that is connecting to one address of a node. The first to succeed is taken over by a {@link Socket}. */
record PendingSocket(SocketChannel channel, CompletableFuture<SocketChannel> connected) {
    static CompletableFuture<SocketChannel> connect(InetSocketAddress address, Selector selector) {
        CompletableFuture<SocketChannel> connected = new CompletableFuture<>();
        try {
            SocketChannel channel = SocketChannel.open();
            var unused = connected.whenComplete((same, failure) -> {
                if (failure != null) {
                    Sockets.close(channel);
                }
            });
            channel.configureBlocking(false);
            channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
            channel.register(selector, SelectionKey.OP_CONNECT, new PendingSocket(channel, connected));
            if (channel.connect(address)) {
                connected.complete(channel);
            }
        } catch (IOException | UnsupportedAddressTypeException e) {
            connected.completeExceptionally(e);
        }
        return connected;
    }

    void ready() {
        try {
            if (channel.finishConnect()) {
                connected.complete(channel);
            }
        } catch (IOException e) {
            connected.completeExceptionally(e);
        }
    }
}
