package io.streamlift.node.shard;

import io.streamlift.node.loop.Countdown;
import io.streamlift.node.replica.ShardContext;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/** A node's shards, as seen from another loop. */
public final class Shards {
    private final List<Shard> all;

    public Shards(List<Shard> all) {
        this.all = all;
    }

    public int count() {
        return all.size();
    }

    public Shard get(int index) {
        return all.get(index);
    }

    public int indexOf(StreamName stream) {
        return stream.slot() % all.size();
    }

    /** Runs a task on every shard's loop. */
    public void tell(Consumer<Shard> task) {
        for (Shard shard : all) {
            shard.context().host.execute(() -> task.accept(shard));
        }
    }

    /** The first shard's parts, which the agent may use directly. */
    public ShardContext home() {
        return all.get(0).context();
    }

    /** Runs a task on every shard's loop, and {@code done} on the first once each task has run its callback. */
    public void ask(BiConsumer<Shard, Runnable> task, Runnable done) {
        Runnable one = Countdown.of(all.size(), done);
        tell(shard -> task.accept(shard, () -> home().host.execute(one)));
    }

    /** What a shard does with its share of some items. */
    public interface Work<T> {
        void run(Shard shard, List<T> share, Runnable done);
    }

    /** As {@link #ask}, giving each shard the items that are about its own streams. */
    public <T> void share(List<T> items, Function<T, StreamName> streamOf, Work<T> work, Runnable done) {
        Map<Shard, List<T>> shares = new LinkedHashMap<>();
        for (T item : items) {
            shares.computeIfAbsent(all.get(indexOf(streamOf.apply(item))), _ -> new ArrayList<>())
                    .add(item);
        }
        Runnable one = Countdown.of(shares.size(), done);
        shares.forEach((shard, share) -> shard.context()
                .host
                .execute(() -> work.run(shard, share, () -> home().host.execute(one))));
    }
}
