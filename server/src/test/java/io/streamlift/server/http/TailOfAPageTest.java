package io.streamlift.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.streamlift.client.StreamliftClient;
import io.streamlift.gateway.Requester;
import io.streamlift.gateway.access.Caller;
import io.streamlift.gateway.sharing.TailMemory;
import io.streamlift.protocol.budget.Budget;
import io.streamlift.protocol.budget.HeapPlan;
import org.junit.jupiter.api.Test;

class TailOfAPageTest {
    @Test
    void createsNoStreamUnlessTheBrowserSaysThatItIsOurOwn() {
        assertThat(creates("Mozilla/5.0", "")).isFalse();
        assertThat(creates("Mozilla/5.0", "same-origin")).isTrue();
        assertThat(creates("curl/8", "")).isTrue();
    }

    private static boolean creates(String agent, String site) {
        HttpRequest head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/v1/streams/a/events");
        head.headers()
                .set("accept", SseText.CONTENT_TYPE)
                .set("user-agent", agent)
                .set("sec-fetch-site", site);
        var request = new ApiRequest(
                head,
                new byte[0],
                Runnable::run,
                new Traffic(new TailMemory(32 << 20), HeapPlan.ofThisProcess()),
                new Budget(1).open(() -> {}),
                new Requester(0, 0, () -> true, () -> false, consent -> consent));
        try (StreamliftClient unused = StreamliftClient.connect("127.0.0.1:1")) {
            return ((Reply.Tail) new StreamRoutes(unused, request, Caller.UNLIMITED)
                            .read("a")
                            .join())
                    .create();
        }
    }
}
