package io.streamlift.registry.table;

import io.streamlift.protocol.registry.RegistryCodec;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The tickets of admin changes: how many have been given out, and what became of the latest that were used. */
public final class TicketTable {
    /** A ticket is good for seconds, and this is far more changes than operators make in that time. */
    public static final int MAX_REMEMBERED = 1_024;

    private static final int MAX_OF_ONE_TOKEN = 256;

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

    /** By the token that made them, or 0 for the cluster's admin, and then by number. No caller's changes push out another's. */
    private final Map<Long, NavigableMap<Long, Used>> usedByCaller = new TreeMap<>();

    private long lastIssued;

    TicketTable(Meta meta) {
        this.meta = meta;
        meta.load(Meta.Kind.TICKETS, in -> lastIssued = in.varlong());
        meta.load(Meta.Kind.ADMIN_CHANGE, in -> remember(0, Used.read(in)));
        meta.load(Meta.Kind.TOKENS_CHANGE, in -> remember(in.fixed64(), Used.read(in)));
    }

    public long issue() {
        lastIssued++;
        meta.put(Meta.key(Meta.Kind.TICKETS, 0), out -> out.varint(lastIssued));
        return lastIssued;
    }

    public long lastIssued() {
        return lastIssued;
    }

    /** Whether the caller or the cluster's admin has used that ticket or a later one. */
    public boolean isPassed(long delegate, long number) {
        return usedBy(delegate).ceilingKey(number) != null || usedBy(0).ceilingKey(number) != null;
    }

    /** Whoever used it. A node that has not heard of the third cluster version names no token, so two copies of a change can differ in that. */
    public @Nullable Used get(long number, UUID digest) {
        return usedByCaller.values().stream()
                .map(used -> used.get(number))
                .filter(change -> change != null && change.digest().equals(digest))
                .findFirst()
                .orElse(null);
    }

    /** Whether the ticket may have been used, and been forgotten since. */
    public boolean isForgotten(long delegate, long number) {
        return LongStream.of(delegate, 0)
                .anyMatch(caller -> usedBy(caller).size() == capacityOf(caller)
                        && number < usedBy(caller).firstKey());
    }

    /** Whether anyone's call that began after the one with that first ticket has changed the subject. */
    public boolean isOverruled(String subject, long first) {
        return usedByCaller.values().stream()
                .flatMap(used -> used.tailMap(first, false).values().stream())
                .anyMatch(change -> change.first() > first && change.subject().equals(subject));
    }

    public void add(long delegate, Used change) {
        remember(delegate, change);
        meta.put(keyOf(delegate, change.number()), out -> {
            if (delegate != 0) {
                out.fixed64(delegate);
            }
            change.write(out);
        });
        if (usedBy(delegate).size() > capacityOf(delegate)) {
            meta.delete(keyOf(delegate, usedBy(delegate).pollFirstEntry().getKey()));
        }
    }

    /** Forgets the changes of a token that is gone. */
    public void forgetToken(long delegate) {
        if (delegate != 0 && usedByCaller.remove(delegate) != null) {
            meta.deleteUnder(Meta.key(Meta.Kind.TOKENS_CHANGE, delegate));
        }
    }

    private void remember(long delegate, Used change) {
        usedByCaller.computeIfAbsent(delegate, _ -> new TreeMap<>()).put(change.number(), change);
    }

    private NavigableMap<Long, Used> usedBy(long delegate) {
        return usedByCaller.getOrDefault(delegate, Collections.emptyNavigableMap());
    }

    private static int capacityOf(long delegate) {
        return delegate == 0 ? MAX_REMEMBERED : MAX_OF_ONE_TOKEN;
    }

    private static byte[] keyOf(long delegate, long number) {
        byte[] key = Meta.key(Meta.Kind.ADMIN_CHANGE, number);
        return delegate == 0 ? key : Keys.concat(Meta.key(Meta.Kind.TOKENS_CHANGE, delegate), key);
    }
}
