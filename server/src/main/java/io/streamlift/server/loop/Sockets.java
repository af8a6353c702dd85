package io.streamlift.server.loop;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;

/** The kind of socket that loops use: epoll where there is one, and the JDK's elsewhere. */
public final class Sockets {
    private static final boolean EPOLL = Epoll.isAvailable();

    /** After a long partition TCP retries so seldom that a new connection is quicker than the old one. */
    private static final int UNACKNOWLEDGED_LIMIT_MILLIS = 10_000;

    /** Linux's number for the state of a connection that neither side has closed. */
    private static final int TCP_ESTABLISHED = 1;

    private Sockets() {}

    public static Class<? extends Channel> connection() {
        return EPOLL ? EpollSocketChannel.class : NioSocketChannel.class;
    }

    public static Class<? extends ServerChannel> listener() {
        return EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
    }

    /** Makes a link to a peer close, instead of hanging, when what it sends is not taken. Only on the channel's loop. */
    public static void failWhenStuck(Channel channel) {
        // A TLS greeting to a process that is dying closes the channel at once, and Netty then refuses options.
        if (!channel.isOpen()) {
            return;
        }
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        if (EPOLL) {
            channel.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_LIMIT_MILLIS);
        }
    }

    /**
     * On a connection that carries data only one way, Linux answers every read with a packet of its own. This makes it every
     * second one. It forgets that after a pause, so it is to be told again and again.
     */
    public static void delayAcknowledgements(Channel channel) {
        if (channel instanceof EpollSocketChannel socket && socket.isActive()) {
            socket.config().setTcpQuickAck(false);
        }
    }

    /** Whether the other side is known to have closed, even if input is still unread. Only epoll can tell. */
    public static boolean isAbandoned(Channel channel) {
        try {
            return channel instanceof EpollSocketChannel socket
                    && socket.tcpInfo().state() != TCP_ESTABLISHED;
        } catch (ChannelException closedHere) {
            return !channel.isActive();
        }
    }

    static IoHandlerFactory ioHandlers() {
        return EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }
}
