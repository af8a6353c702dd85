package io.streamlift.node.call;

import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Response;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/** Subscriptions that share a bound, by whom they are charged to. They never end by themselves, so one caller could keep them all. */
public final class Subscribers {
    private record Account(Object identity, long user) {
        Account(Subscription subscription) {
            this(subscription.caller.identity, subscription.user());
        }
    }

    private final Map<Account, SequencedSet<Subscription>> byIdentity = new LinkedHashMap<>();

    public void added(Subscription subscription) {
        byIdentity
                .computeIfAbsent(new Account(subscription), _ -> new LinkedHashSet<>())
                .add(subscription);
    }

    public void removed(Subscription subscription) {
        SequencedSet<Subscription> held = byIdentity.get(new Account(subscription));
        if (held != null && held.remove(subscription) && held.isEmpty()) {
            byIdentity.remove(new Account(subscription));
        }
    }

    /** Ends the newest subscription of whoever holds the most, if that is over twice what the newcomer's caller does. */
    public boolean makeRoomFor(Subscription newcomer) {
        SequencedSet<Subscription> own = byIdentity.get(new Account(newcomer));
        int toBeat = 2 * (own == null ? 0 : own.size());
        Subscription victim = null;
        for (SequencedSet<Subscription> held : byIdentity.values()) {
            if (held.size() > toBeat) {
                toBeat = held.size();
                victim = held.getLast();
            }
        }
        if (victim == null) {
            return false;
        }
        // As if its client had cancelled it, since it may be waiting in any queue.
        victim.cancel();
        victim.caller.send(new Response.Failure(
                victim.id(), ErrorCode.REFUSED, "the node is overloaded, and this caller has the most subscriptions"));
        return true;
    }
}
