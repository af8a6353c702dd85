package io.streamlift.node.peer;

import io.streamlift.protocol.registry.DiskWatermark;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.storage.Heard;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Notices that this machine has been put back together with its memory, which nothing on the machine itself can show (P5).
 * Whoever answers the node says how far it has heard it come. If that is further than the node has come, it has lost part of its past.
 *
 * <p>Heartbeats and the journal go on while a node is cut off, and would overtake what its peers have heard. So it also counts
 * <i>rounds</i> with each peer: the next begins only when the peer has echoed the last. That is the rule of
 * testing/spec/model/putback.pml. Any thread may use it.
 */
public final class RollbackDetector {
    /** Ten seconds of heartbeats. Nobody waits for a frame that others have overtaken by so much. */
    private static final long STALE_BEATS = 20;

    private final int boot;
    private final int vouchedBoot;
    private final long startPosition;
    private final Consumer<String> exposed;
    private final Map<Integer, Heard> peers = new ConcurrentHashMap<>();
    private final Map<Integer, Long> echoedRounds = new ConcurrentHashMap<>();
    private final AtomicBoolean broken = new AtomicBoolean();
    private volatile long beat;
    private final AtomicLong position;

    /**
     * @param vouchedBoot the boot of which the machine's memory says that the disk has everything, or 0 if there is none
     * @param exposed is told once, on any thread, what shows that the machine has been put back
     */
    public RollbackDetector(int boot, int vouchedBoot, long startPosition, Consumer<String> exposed) {
        this.boot = boot;
        this.vouchedBoot = vouchedBoot;
        this.startPosition = startPosition;
        position = new AtomicLong(startPosition);
        this.exposed = exposed;
    }

    /** Takes what earlier processes on this disk have heard and witnessed, so that a restart does not make this node forget a peer's past. */
    public void recall(Map<Integer, Heard> heard, List<DiskWatermark> witnessed) {
        peers.putAll(heard);
        witnessed.forEach(
                disk -> peers.merge(disk.node(), new Heard(disk.boot(), 0, disk.position(), 0, 0), Heard::and));
    }

    /** Numbers a heartbeat. Only one thread may. */
    public long nextBeat() {
        long next = beat + 1;
        beat = next;
        return next;
    }

    public long beat() {
        return beat;
    }

    /** Notes a position of this node's journal that is about to be told to others, and returns it. */
    public long telling(long journalPosition) {
        if (journalPosition > position.get()) {
            position.accumulateAndGet(journalPosition, Math::max);
        }
        return journalPosition;
    }

    public Heard heardOf(int peer) {
        return peers.getOrDefault(peer, Heard.NOTHING);
    }

    public Map<Integer, Heard> heardOfAll() {
        return new TreeMap<>(peers);
    }

    public long roundWith(int peer) {
        return echoedRounds.getOrDefault(peer, 0L) + 1;
    }

    /** Notes a frame's sender, and says whether this node may go on. */
    public boolean holdsBefore(Sender sender) {
        peers.merge(
                sender.node(),
                new Heard(sender.boot(), sender.beat(), sender.journalPosition(), 0, sender.round()),
                Heard::and);
        Heard ofUs = sender.heardOfReceiver();
        long formerPosition = vouchedBoot == 0 ? 0 : ofUs.positionIn(vouchedBoot);
        if (formerPosition > startPosition) {
            expose("node " + sender.node() + " has seen its journal reach position " + formerPosition
                    + ", and it started at " + startPosition);
        }
        if (ofUs.boot() != boot) {
            return holds();
        }
        long round = roundWith(sender.node());
        if (ofUs.round() > round) {
            expose("node " + sender.node() + " has had " + ofUs.round() + " exchanges with it, and it remembers "
                    + round);
        } else if (ofUs.round() == round) {
            echoedRounds.merge(sender.node(), round, Math::max);
        }
        return holdsBefore("node " + sender.node(), ofUs.beat(), ofUs.position());
    }

    /** Says whether this node may go on, now that somebody has heard that heartbeat and position of its present boot.
     * Both count, since heartbeats go on while a node is cut off, and the journal may grow quickly.
     */
    public boolean holdsBefore(String who, long heardBeat, long heardPosition) {
        long told = position.get();
        if (heardPosition > told) {
            expose(who + " has seen its journal reach position " + heardPosition + ", and it is only at " + told);
        }
        long sent = beat;
        if (heardBeat == RegistryReply.Pulse.PUT_BACK) {
            expose(who + " has given it answers that it does not remember");
        } else if (heardBeat > sent) {
            expose(who + " has heard its heartbeat " + heardBeat + ", and it has sent only " + sent);
        }
        return holds();
    }

    /**
     * Whether the node may act on the answer to its heartbeat of that number. It may not if the registry had heard a later one. A sound
     * node then gets a newer answer anyway. One that was put back would take up the registry's position, and so hide from its next
     * heartbeat that it had forgotten answers. That is the rule of testing/spec/model/heartbeats.pml.
     */
    public boolean mayTake(RegistryReply.Pulse answer, long heartbeat) {
        return holdsBefore("the registry", answer.heardBeat(), answer.heardPosition())
                && answer.heardBeat() <= heartbeat;
    }

    /** As {@link #holdsBefore(String, long, long)}, for the serial of a loop's statements to a witness, which is ahead of the position while the loop flushes. */
    public boolean holdsBeforeWitness(int witness, long heardSerial, long serial) {
        if (heardSerial > serial) {
            expose("node " + witness + " has witnessed append " + heardSerial + " of a loop that has made only "
                    + serial);
        }
        return holds();
    }

    public boolean holds() {
        return !broken.get();
    }

    /**
     * Whether the frame is from long before others that have arrived, or from well after them and yet from an earlier round. Its sender
     * may have been put back, and not know yet.
     */
    public boolean isStale(Sender sender) {
        Heard heard = heardOf(sender.node());
        return sender.boot() == heard.boot()
                && (sender.beat() < heard.beat() - STALE_BEATS
                        || (heard.isPast(sender.round()) && sender.beat() > heard.beat() + 1));
    }

    private void expose(String evidence) {
        if (!broken.getAndSet(true)) {
            exposed.accept(evidence);
        }
    }
}
