package io.streamlift.backup;

import io.streamlift.client.Events;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.ForcedRecovery;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.stream.Erasure;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.GoneIds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A stream in memory, with pages of four events, that changes just before chosen reads. */
final class ChangingStream implements StreamSource {
    final List<EventBlock> events = new ArrayList<>();
    final Map<Integer, Runnable> beforeRead = new HashMap<>();
    StreamRecord record = new StreamRecord(1, NodeList.of(1), NodeList.EMPTY);
    Supplier<Described> metadata = () -> new Described(null, 0);
    int first;
    int reads;

    void append(int... counts) {
        for (int count : counts) {
            EventBlock append = EventBlock.of(
                    Stream.generate(() -> Events.json("a", "1")).limit(count).toList());
            append.stamp(1_000, 0);
            IntStream.range(0, count).forEach(index -> events.add(append.slice(index, index + 1)));
        }
    }

    void erase(long... positions) {
        EventBlock erasure = EventBlock.erasing(Erasure.of(UUID.randomUUID(), positions));
        erasure.stamp(1_000, 0);
        events.add(erasure);
        LongStream.of(positions)
                .forEach(at -> events.set((int) at, events.get((int) at).erase(at, _ -> true)));
    }

    void recoverWith(int count) {
        events.subList(count, events.size()).clear();
        int epoch = record.epoch() + 1;
        record = new StreamRecord(
                epoch, record.quorum(), NodeList.EMPTY, record.retention(), new ForcedRecovery(epoch, 1));
    }

    List<UUID> keptIds() {
        return idsOf(EventBlock.concat(events.subList(first, events.size())));
    }

    static List<UUID> idsOf(EventBlock block) {
        return block.toEvents(0).stream().map(stored -> stored.event().id()).toList();
    }

    @Override
    public Response.Surveyed survey() {
        GoneIds gone = GoneIds.NONE;
        for (EventBlock event : events.subList(0, first)) {
            gone = gone.with(event, 0);
        }
        return new Response.Surveyed(0, record, first, events.size(), 1_000, List.of(), gone);
    }

    @Override
    public Described metadata() {
        return metadata.get();
    }

    @Override
    public Response.Page read(long from, int limit, int estimatedBytes) {
        beforeRead.getOrDefault(++reads, () -> {}).run();
        int start = Math.clamp(from, first, events.size());
        return new Response.Page(
                0,
                start,
                EventBlock.concat(events.subList(start, Math.min(events.size(), start + Math.min(4, limit)))));
    }
}
