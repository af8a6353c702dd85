package io.streamlift.cli;

import io.streamlift.server.loop.Halt;
import io.streamlift.server.net.Addresses;
import java.net.InetAddress;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;

/** What the commands that run a server share. */
final class Listening {

    /** A clean stop. */
    interface Stop {
        void run() throws Exception;
    }

    private Listening() {}

    /** The address to give to others. */
    static String advertised(String listen, @Nullable String chosen) {
        InetAddress host = Addresses.resolve(listen).getAddress();
        if (chosen == null && host.isAnyLocalAddress()) {
            throw new IllegalArgumentException("nobody can connect to " + listen + "; give --advertise too");
        }
        String address = Objects.requireNonNullElse(chosen, listen);
        Addresses.resolve(address);
        return address;
    }

    static String hostOf(String address) {
        return address.substring(0, address.lastIndexOf(':'));
    }

    static int portOf(String address) {
        return Addresses.resolve(address).getPort();
    }

    /** Never returns. SIGTERM or an interrupt from the terminal stops the server cleanly. */
    static void untilSignalled(Stop stop) throws InterruptedException {
        Thread.setDefaultUncaughtExceptionHandler((thread, cause) -> Halt.now(thread.getName() + " died", cause));
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            try {
                stop.run();
            } catch (Exception e) {
                Halt.now("the clean stop failed", e);
            }
        }));
        new CountDownLatch(1).await();
    }
}
