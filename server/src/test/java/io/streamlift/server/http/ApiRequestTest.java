package io.streamlift.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.streamlift.gateway.Requester;
import io.streamlift.gateway.sharing.TailMemory;
import io.streamlift.protocol.budget.Budget;
import io.streamlift.protocol.budget.HeapPlan;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ApiRequestTest {
    @ParameterizedTest
    @CsvSource({"café/,café/", "caf%C3%A9/,café/", "日本/1,日本/1", "a;,a;", "a;b=c,a;b=c", "a+b%2B&&limit=1,a b+"})
    void aQueryMeansWhatWasTyped(String sent, String meant) {
        // Netty gives each byte of the request line as one character.
        String uri = new String(("/v1/streams?prefix=" + sent).getBytes(UTF_8), ISO_8859_1);
        var request = new ApiRequest(
                new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, uri),
                new byte[0],
                Runnable::run,
                new Traffic(new TailMemory(32 << 20), HeapPlan.ofThisProcess()),
                new Budget(1).open(() -> {}),
                new Requester(0, 0, () -> true, () -> false, consent -> consent));

        assertThat(request.parameter("prefix")).isEqualTo(meant);
    }
}
