package io.streamlift.node.background;

import io.streamlift.node.host.SavedCopies;
import io.streamlift.node.log.Point;
import io.streamlift.node.recovery.CopyReader;
import io.streamlift.node.replica.Replica;
import io.streamlift.node.stats.Stat;
import io.streamlift.protocol.registry.Exclusion;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.EventBlock;
import io.streamlift.protocol.stream.StreamName;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes to a file what a copy that has left holds beyond the log with which its stream went on. It takes one copy at a time. */
final class CopySaver {
    private static final Logger LOG = LoggerFactory.getLogger(CopySaver.class);

    /** The registry orders the others again. */
    private static final int MAX_WAITING = 4_096;

    private final BackgroundContext shard;
    private final CopyReader reader;

    /** The first is being saved. */
    private final LinkedHashMap<StreamName, Consumer<Exclusion>> waiting = new LinkedHashMap<>();

    CopySaver(BackgroundContext shard, CopyReader reader) {
        this.shard = shard;
        this.reader = reader;
    }

    /** {@code saved} runs once the copy has nothing more to lose beyond that exclusion, or never if there is none or the saving fails. */
    void save(StreamName stream, Consumer<Exclusion> saved) {
        if (waiting.size() < MAX_WAITING && waiting.putIfAbsent(stream, saved) == null && waiting.size() == 1) {
            beginFirst();
        }
    }

    private void beginFirst() {
        Map.Entry<StreamName, Consumer<Exclusion>> first = waiting.firstEntry();
        shard.host.ask(new NodeRequest.GetExclusion(shard.self(), first.getKey()), reply -> {
            if (reply instanceof RegistryReply.Excluded(var exclusion)) {
                shard.cache.with(
                        first.getKey(), replica -> new Saving(replica, exclusion, first.getValue()).begin(replica));
            } else {
                endFirst();
            }
        });
    }

    private void endFirst() {
        waiting.pollFirstEntry();
        if (!waiting.isEmpty()) {
            beginFirst();
        }
    }

    private final class Saving {
        private final Point last;
        private final Point committed;
        private final Exclusion exclusion;
        private final Consumer<Exclusion> saved;
        private final SavedCopies.Name name;
        private final Point adopted;
        private final long from;

        /** Whether the stream has given up the log that it had kept at the exclusion, so that the vouch may well have been true. */
        private final boolean hasLostAdopted;

        private long events;

        Saving(Replica replica, Exclusion exclusion, Consumer<Exclusion> saved) {
            this.exclusion = exclusion;
            this.saved = saved;
            last = replica.log().last();
            committed = replica.log().committed();
            name = new SavedCopies.Name(replica.stream(), exclusion.epoch());
            adopted = Point.ofRank(exclusion.last().bytes());
            hasLostAdopted =
                    adopted.equals(Point.START) || replica.record().recovery().epoch() > exclusion.epoch();
            // Under two ballots, the logs may differ wherever the adopted one was not known to be committed.
            Point shared = adopted.ballot().equals(last.ballot())
                    ? adopted
                    : Point.ofRank(exclusion.committed().bytes());
            from = Math.max(shared.position(), replica.log().floor());
        }

        void begin(Replica replica) {
            if (from >= last.position() || replica.record().retention().deleted()) {
                end(true);
            } else {
                writeFrom(from);
            }
        }

        /** Damaged events are passed over, since nobody else has them either. */
        private void writeFrom(long position) {
            shard.cache.with(
                    name.stream(),
                    replica -> reader.read(replica, position, run -> {
                        if (!replica.log().last().equals(last)) {
                            end(false);
                            return;
                        }
                        boolean isLast = run.endPosition() >= last.position();
                        events += run.events().count();
                        // P11: an erasure that this copy does not know to be committed may have been answered too.
                        EventBlock masked = replica.log().erasures().mask(run).events();
                        var part = new SavedCopies.Part(name, run.firstPosition(), masked, position == from, isLast);
                        shard.host
                                .savedCopies()
                                .write(
                                        part,
                                        written -> shard.host.execute(() -> wrote(written, isLast, run.endPosition())));
                    }));
        }

        private void wrote(boolean written, boolean isLast, long end) {
            if (written && !isLast) {
                writeFrom(end);
                return;
            }
            if (written) {
                shard.stats.count(Stat.COPIES_SAVED);
                tellOperator();
            }
            end(written);
        }

        private void tellOperator() {
            String file = shard.host.savedCopies().describe(name);
            long damaged = last.position() - from - events;
            String rest = damaged == 0 ? "" : ", but for " + damaged + " that are damaged";
            if (hasLostAdopted) {
                LOG.warn(
                        "Since it excluded this node, stream '{}' may have gone on without acknowledged events. This node's copy is saved from position {} on in {}{}",
                        name.stream(),
                        from,
                        file,
                        rest);
            } else if (committed.isAfter(adopted) && committed.position() > from) {
                LOG.warn(
                        "A vouch was false: stream '{}' has gone on without acknowledged events. This node's copy is saved from position {} on in {}{}",
                        name.stream(),
                        from,
                        file,
                        rest);
            } else {
                LOG.info(
                        "After a vouch, stream '{}' has gone on without the end of this node's copy, which was never acknowledged if the vouch was true. It is saved from position {} on in {}{}",
                        name.stream(),
                        from,
                        file,
                        rest);
            }
        }

        private void end(boolean isSaved) {
            if (isSaved) {
                saved.accept(exclusion);
            }
            endFirst();
        }
    }
}
