package io.streamlift.node.shard;

import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.feed.Notice;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Answers the feed's collector for the whole node. */
public final class FeedCollection {
    private FeedCollection() {}

    /** It is called on the first loop, and answers there. */
    public static void answer(Shards shards, Request.Collect request, Consumer<Response> answer) {
        Map<Integer, List<Notice.Confirmation>> confirmed = request.confirmed().stream()
                .collect(Collectors.groupingBy(each -> shards.indexOf(each.notice().stream())));
        int most = Response.Collected.MAX_OFFERS / shards.count();
        List<Notice.Offer> all = new ArrayList<>();
        shards.ask(
                (shard, done) -> {
                    List<Notice.Offer> share = shard.feedSource()
                            .collect(request.feed(), confirmed.getOrDefault(shard.context().index, List.of()), most);
                    shards.home().host.execute(() -> all.addAll(share));
                    done.run();
                },
                () -> answer.accept(new Response.Collected(request.id(), all)));
    }
}
