package io.streamlift.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.stream.EventBlock;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReadTest {
    private static final EventBlock HISTORY = ScriptedCluster.events(10);

    private final ScriptedCluster cluster = new ScriptedCluster(3);

    @BeforeEach
    void theHomeServesThreeEventsAPage() {
        cluster.node(1).answers(ReadTest::shortPage);
    }

    @Test
    void fillsTheLimitAcrossShortPages() {
        assertIs(read(1, 8, false, 10_000), 1, 9);
        assertIs(read(Request.END, 8, true, 10_000), 2, 10);
    }

    @Test
    void stopsAtEitherEndOfTheStream() {
        assertIs(read(5, 100, false, 10_000), 5, 10);
        assertIs(read(4, 100, true, 10_000), 0, 5);
        assertIs(read(10, 100, false, 10_000), 10, 10);
    }

    @Test
    void readsALongStreamToItsEnd() {
        assertIs(read(0, 100, false, 10_000), 0, 10);
    }

    @Test
    void doesNotChaseAStreamThatKeepsGrowing() {
        cluster.node(1).answers(request -> {
            long newest = cluster.seen.size() - 1L;
            long from = ((Request.Read) request).from();
            return new Response.Page(request.id(), from == Request.END ? newest : from, HISTORY.slice(0, 1));
        });

        assertThat(((Response.Page) read(0, 500, false, 1_000_000)).events().count())
                .isEqualTo(4);
    }

    @Test
    void stopsAtTheBoundOnBytes() {
        assertIs(read(0, 100, false, 400), 0, 6);
    }

    @Test
    void carriesOnFromWhereItWasAfterARedirect() {
        cluster.node(2).answers(ReadTest::shortPage);
        cluster.node(1)
                .answers(request -> ((Request.Read) request).from() == 0
                        ? shortPage(request)
                        : ScriptedCluster.redirect(request.id(), 2, 2, 2));

        assertIs(read(0, 7, false, 10_000), 0, 7);
    }

    @Test
    void pagesWithAGapBetweenThemAreNotJoined() {
        cluster.node(1)
                .answers(request ->
                        new Response.Page(request.id(), 2 * ((Request.Read) request).from(), HISTORY.slice(0, 1)));

        assertIs(read(0, 2, false, 10_000), 0, 1);
    }

    @Test
    void pagesThatOverlapAreAnError() {
        cluster.node(1).answers(request -> new Response.Page(request.id(), 0, HISTORY.slice(0, 1)));

        assertThat(read(0, 2, false, 10_000)).isInstanceOf(Response.Failure.class);
    }

    private Response read(long from, int limit, boolean backward, int maxBytes) {
        List<Response> answers = new ArrayList<>();
        cluster.client.read(
                ScriptedCluster.STREAM, from, limit, backward, maxBytes, ScriptedCluster.TIMEOUT_MILLIS, answers::add);
        return cluster.await(answers);
    }

    private static void assertIs(Response answer, int from, int toExclusive) {
        Response.Page page = (Response.Page) answer;
        assertThat(page.firstPosition()).isEqualTo(from);
        assertThat(page.events().bytes())
                .isEqualTo(HISTORY.slice(from, toExclusive).bytes());
    }

    private static Response shortPage(Request request) {
        Request.Read read = (Request.Read) request;
        int size = Math.min(3, read.limit());
        int from = read.from() == Request.END ? HISTORY.count() - 1 : (int) read.from();
        int first = read.backward() ? Math.max(0, from + 1 - size) : from;
        int end = Math.min(HISTORY.count(), read.backward() ? from + 1 : from + size);
        return new Response.Page(read.id(), first, HISTORY.slice(first, end));
    }
}
