package io.streamlift.gateway.sharing;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.client.StreamliftClient;
import io.streamlift.client.StreamliftException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Which of two subscriptions goes on when they meet. The node never answers, so the test says where each has opened. */
class JoiningTest {
    private final SharedTails all = new SharedTails(new TailMemory(1 << 20));
    private final ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    private final StreamliftClient client = StreamliftClient.connect("127.0.0.1:" + silent.getLocalPort());
    private final TailReader reader = all.newReader(client, Duration.ofMinutes(1), "token", 1 << 20, () -> {});

    JoiningTest() throws IOException {}

    @AfterEach
    void close() throws IOException {
        reader.stop();
        client.close();
        silent.close();
    }

    /** P11: the event at 10 may be an erasure, and the first subscription may have been sent what it erased. */
    @Test
    void inTheHistoryATailNeverJoinsASubscriptionThatOpenedAtAnEarlierEnd() {
        SharedTail first = follow(0);
        requireNonNull(first.shared).onOpen(0, 10);
        SharedTail second = follow(0);
        SharedSubscription later = requireNonNull(second.shared);

        later.onOpen(0, 11);

        assertThat(first.shared).isSameAs(second.shared).isSameAs(later);
    }

    @Test
    void atTheEndItJoinsTheOneThatIsThere() {
        SharedTail first = follow(11);
        SharedSubscription earlier = requireNonNull(first.shared);
        earlier.onOpen(11, 10);
        SharedTail second = follow(11);

        requireNonNull(second.shared).onOpen(11, 11);

        assertThat(second.shared).isSameAs(earlier);
    }

    private SharedTail follow(long from) {
        return reader.follow("s", TailStart.at(from), true, new TailListener() {
            @Override
            public void onOpen(TailStart start) {}

            @Override
            public void onEvents(SharedBatch batch) {}

            @Override
            public void onError(StreamliftException error) {}
        });
    }
}
