package io.streamlift.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.stream.StreamName;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RouteCacheTest {
    @Test
    void agreesWithAMapWhileItHasRoom() {
        SplittableRandom random = new SplittableRandom(1);
        RouteCache cache = new RouteCache(1 << 23, random.split());
        Map<StreamName, Route> model = new HashMap<>();
        for (int i = 0; i < 300_000; i++) {
            StreamName stream = name(random.nextInt(100_000));
            assertThat(cache.get(stream)).isEqualTo(model.get(stream));
            if (random.nextInt(4) == 0) {
                cache.remove(stream);
                model.remove(stream);
            } else {
                cache.put(stream, route(i));
                model.put(stream, route(i));
            }
        }
        assertThat(cache.size()).isEqualTo(model.size());
    }

    @Test
    void whenFullItForgetsButNeverMistakes() {
        RouteCache cache = new RouteCache(4_096, new SplittableRandom(1));
        IntStream.range(0, 100_000).forEach(i -> cache.put(name(i), route(i)));

        long kept = IntStream.range(0, 100_000)
                .filter(i -> cache.get(name(i)) != null)
                .count();
        long right = IntStream.range(0, 100_000)
                .filter(i -> route(i).equals(cache.get(name(i))))
                .count();

        assertThat(kept).isEqualTo(4_096).isEqualTo(right);
    }

    private static StreamName name(int number) {
        return StreamName.of("channel/" + number);
    }

    private static Route route(int epoch) {
        return new Route(epoch, 2, NodeList.of(2, 3, 4), NodeList.EMPTY);
    }
}
