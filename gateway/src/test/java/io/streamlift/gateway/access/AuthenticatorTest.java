package io.streamlift.gateway.access;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.access.Grant;
import io.streamlift.protocol.access.Right;
import io.streamlift.protocol.client.ClientCodec;
import io.streamlift.protocol.client.LastEvent;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.mirror.SourceOutages;
import io.streamlift.protocol.stream.Event;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AuthenticatorTest {
    @Test
    void onlyTheClustersAdminMaySubscribeOnBehalfOfOthers() {
        List<Request> asked = ClientCodec.decodeRequests(ClientCodec.encodeRequests(tail(true, 7)), _ -> {});
        Caller reader = new Caller("reader", List.of(new Grant(Right.READ, "")));

        assertThat(Authenticator.open().screen(Caller.UNLIMITED, asked, _ -> {}))
                .isEqualTo(tail(true, 7));
        assertThat(Authenticator.open().screen(reader, asked, _ -> {})).isEqualTo(tail(false, 0));
    }

    @Test
    void notEvenAnAdminsTokenMayCollectOrWriteAPartition() {
        EventBlock events = EventBlock.of(List.of(new Event(new UUID(1, 1), "t", new byte[0], new byte[0], false)));
        Request read = new Request.Read(1, StreamName.of("$feed/7/0"), 0, false, 0, 1, false);
        Request checkpoint = new Request.Append(2, StreamName.of("$feed/7/groups/g/0"), 0, false, 0, events);
        List<Request> asked = List.of(
                read,
                checkpoint,
                new Request.Collect(3, 7, List.of()),
                new Request.Append(4, StreamName.of("$feed/7/0"), 0, false, 0, events),
                new Request.Append(5, StreamName.of("$feed/7/collector"), 0, false, 0, events));

        assertThat(Authenticator.open().screen(Caller.UNLIMITED, asked, _ -> {}))
                .isEqualTo(asked);
        for (String prefix : List.of("", "$feed/")) {
            Caller admin = new Caller("admin", List.of(new Grant(Right.ADMIN, prefix)));
            List<Response> denied = new ArrayList<>();
            assertThat(Authenticator.open().screen(admin, asked, denied::addAll))
                    .containsExactly(read, checkpoint);
            assertThat(denied).map(Response::id).containsExactly(3L, 4L, 5L);
            assertThat(admin.may(Right.APPEND, "$feed/7/0")).isFalse();
        }
    }

    @Test
    void onlyAMirrorIsToldTheIdsOfGoneEventsAndOnlyOfStreamsThatItMayRead() {
        List<Request> asked = Stream.of("a/1", "b/1")
                .<Request>map(name -> Request.Retain.question(
                        1, StreamName.of(name), 0, false, Request.Retain.Intent.ASKS_FOR_GONE_IDS))
                .toList();
        Grant readsFeed = new Grant(Right.READ, "$feed/");
        Caller tenant = new Caller("tenant", List.of(new Grant(Right.ADMIN, "a/")));
        Caller worker = new Caller(
                "worker", List.of(new Grant(Right.READ, ""), readsFeed, new Grant(Right.APPEND, "$feed/7/groups/g/")));
        Caller mirror = new Caller(
                "mirror", List.of(new Grant(Right.READ, "a/"), readsFeed, new Grant(Right.APPEND, "$feed/")));

        assertThat(Authenticator.open().screen(tenant, asked, _ -> {})).isEmpty();
        assertThat(Authenticator.open().screen(worker, asked, _ -> {})).isEmpty();
        assertThat(Authenticator.open().screen(mirror, asked, _ -> {})).containsExactly(asked.getFirst());
    }

    @Test
    void aReaderOfTheFeedMayAskForItsLagButOnlyTheClustersAdminMayAllowExpiry() {
        Request lag = new Request.AskFeedLag(1, new FeedSetting(7, 2), true);
        List<Request> asked = List.of(lag, new Request.AllowExpiry(2, 1, 5, SourceOutages.NONE));
        Caller tenant = new Caller("tenant", List.of(new Grant(Right.ADMIN, "a/")));
        Caller reader = new Caller("reader", List.of(new Grant(Right.READ, "$feed/")));

        assertThat(Authenticator.open().screen(tenant, asked, _ -> {})).isEmpty();
        assertThat(Authenticator.open().screen(reader, asked, _ -> {})).containsExactly(lag);
    }

    private static List<Request> tail(boolean create, long user) {
        return List.of(new Request.Subscribe(
                1, StreamName.of("s"), 0, false, 5, 0, create, false, new LastEvent(1, 2, 3), user));
    }
}
