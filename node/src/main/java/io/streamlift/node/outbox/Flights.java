package io.streamlift.node.outbox;

import io.streamlift.node.loop.Turn;
import io.streamlift.node.memory.Claim;
import io.streamlift.node.memory.ShardMemory;
import io.streamlift.node.peer.PeerMessage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The flights that a shard has sent, until each of their entries has landed. An entry that was lost, or answered in the long
 * form, never does. So flights are forgotten when they are old or too many, and a late answer then counts as lost.
 */
public final class Flights {
    private static final long KEEP_MILLIS = 30_000;
    private static final int MEMORY_BYTES_PER_ENTRY = 2 << 10;
    private static final int ENTRY_BYTES = 64;
    private static final int MIN_ENTRIES = 16 << 10;
    private static final int PREFETCHED_ENTRIES = 32;

    /** One flight, whose receipts are added while its frame is gathered. */
    static final class Sent {
        final PeerMessage.Flight flight;
        private final int peer;
        private final long sentMillis;
        private final List<@Nullable Receipt> receipts = new ArrayList<>();
        private int unanswered;

        private Sent(PeerMessage.Flight flight, int peer, long sentMillis) {
            this.flight = flight;
            this.peer = peer;
            this.sentMillis = sentMillis;
        }
    }

    private final int boot;
    private final Turn turn;
    private final int shard;
    private final ShardMemory.Meter meter;
    private final long maxEntries;
    private final LinkedHashMap<Long, Sent> open = new LinkedHashMap<>();
    private long lastNumber;
    private long entries;

    /** Kept only so that the compiler cannot leave the reading out. */
    int touched;

    public Flights(int boot, Turn turn, int shard, ShardMemory memory, long memoryBytes) {
        this.meter = memory.meterTransient(() -> entries * ENTRY_BYTES);
        this.boot = boot;
        this.turn = turn;
        this.shard = shard;
        this.maxEntries = Math.max(MIN_ENTRIES, memoryBytes / MEMORY_BYTES_PER_ENTRY);
    }

    Sent begin(int peer) {
        Sent sent = new Sent(new PeerMessage.Flight(shard, ++lastNumber), peer, turn.nowMillis());
        open.put(lastNumber, sent);
        return sent;
    }

    void add(Sent sent, Receipt receipt) {
        sent.receipts.add(receipt);
        sent.unanswered++;
        entries++;
    }

    /** Hands over the receipt of each entry that has landed, once. P1: a bit counts only for its own flight, boot and peer. */
    public void landed(int peer, PeerMessage.Landed landed, Consumer<Receipt> each) {
        Sent sent = open.get(landed.flight().number());
        if (sent == null || sent.peer != peer || landed.boot() != boot) {
            return;
        }
        BitSet bits = landed.entries();
        int fetchedBelow = 0;
        for (int bit = bits.nextSetBit(0);
                bit >= 0 && bit < sent.receipts.size() - landed.first();
                bit = bits.nextSetBit(bit + 1)) {
            if (bit >= fetchedBelow) {
                fetchedBelow = Math.min(bit + PREFETCHED_ENTRIES, bits.length());
                prefetch(sent, landed.first() + bit, landed.first() + fetchedBelow);
            }
            Receipt receipt = sent.receipts.set(landed.first() + bit, null);
            if (receipt != null) {
                sent.unanswered--;
                each.accept(receipt);
            }
        }
        if (sent.unanswered == 0) {
            forget(sent);
        }
    }

    /** Must be called when no frame is being gathered. */
    void forgetOld() {
        while (!open.isEmpty()) {
            Sent oldest = open.firstEntry().getValue();
            boolean fit = entries <= MIN_ENTRIES || (entries <= maxEntries && meter.hasRoomFor(Claim.READS));
            if (fit && turn.nowMillis() - oldest.sentMillis < KEEP_MILLIS) {
                return;
            }
            forget(oldest);
        }
    }

    private void prefetch(Sent sent, int from, int toExclusive) {
        for (int i = from; i < Math.min(toExclusive, sent.receipts.size()); i++) {
            Receipt receipt = sent.receipts.get(i);
            touched += receipt == null ? 0 : receipt.touch();
        }
    }

    private void forget(Sent sent) {
        open.remove(sent.flight.number());
        entries -= sent.receipts.size();
    }
}
