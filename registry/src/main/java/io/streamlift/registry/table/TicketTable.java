package io.streamlift.registry.table;

import io.streamlift.protocol.registry.RegistryCodec;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The tickets of admin changes: how many have been given out, and what became of the latest that were used. */
public final class TicketTable {
    /** A ticket is good for seconds, and this is far more changes than operators make in that time. */
    public static final int MAX_REMEMBERED = 1_024;

    /**
     * A change that has been answered.
     *
     * @param digest of the change, since anyone could send another under the same number
     * @param subject what it changed, or empty if no other change can undo it
     */
    public record Used(long number, long first, UUID digest, String subject, RegistryReply reply) {
        static Used read(WireReader in) {
            return new Used(in.varlong(), in.varlong(), in.uuid(), in.string(), RegistryCodec.readReply(in));
        }

        void write(WireWriter out) {
            out.varint(number);
            out.varint(first);
            out.uuid(digest);
            out.string(subject);
            RegistryCodec.writeReply(reply, out);
        }
    }

    private final Meta meta;
    private final NavigableMap<Long, Used> used = new TreeMap<>();
    private long lastIssued;

    TicketTable(Meta meta) {
        this.meta = meta;
        meta.load(Meta.Kind.TICKETS, in -> lastIssued = in.varlong());
        meta.load(Meta.Kind.ADMIN_CHANGE, in -> {
            Used change = Used.read(in);
            used.put(change.number(), change);
        });
    }

    public long issue() {
        lastIssued++;
        meta.put(Meta.key(Meta.Kind.TICKETS, 0), out -> out.varint(lastIssued));
        return lastIssued;
    }

    public long lastIssued() {
        return lastIssued;
    }

    public long lastUsed() {
        return used.isEmpty() ? 0 : used.lastKey();
    }

    public @Nullable Used get(long number) {
        return used.get(number);
    }

    /** Whether the ticket may have been used, and been forgotten since. */
    public boolean isForgotten(long number) {
        return used.size() == MAX_REMEMBERED && number < used.firstKey();
    }

    /** Whether a call that began after the one with that first ticket has changed the subject. */
    public boolean isOverruled(String subject, long first) {
        return used.tailMap(first, false).values().stream()
                .anyMatch(change -> change.first() > first && change.subject().equals(subject));
    }

    public void add(Used change) {
        used.put(change.number(), change);
        meta.put(Meta.key(Meta.Kind.ADMIN_CHANGE, change.number()), change::write);
        if (used.size() > MAX_REMEMBERED) {
            meta.delete(Meta.key(Meta.Kind.ADMIN_CHANGE, used.pollFirstEntry().getKey()));
        }
    }
}
