package io.streamlift.gateway;

import io.netty.channel.Channel;

/** The handler that knows how long a connection's input lay in its socket, as it does while the process is paused. */
public interface InputWatch {
    /** The connection's first handler. Where that is not one of these, input is as new as the moment it is read. */
    static InputWatch of(Channel connection) {
        if (connection.pipeline().first() instanceof InputWatch watch) {
            return watch;
        }
        return new InputWatch() {
            @Override
            public long arrivedNanos() {
                return System.nanoTime();
            }

            @Override
            public boolean isAlert() {
                return true;
            }
        };
    }

    /** When the input that was last read reached this machine, by {@link System#nanoTime}. Only on its thread. */
    long arrivedNanos();

    /** Whether the socket has been looked at lately, so that a caller that gave up would have been noticed. Any thread. */
    boolean isAlert();
}
