package io.streamlift.node.call;

import io.streamlift.node.outbox.Replies;
import io.streamlift.protocol.client.Response;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One client connection on one shard, and the subscriptions it has there. */
public final class Caller {
    final Replies.Client client;
    private final Map<Long, Subscription> subscriptions = new LinkedHashMap<>();
    final AdmissionControl intake;
    final Object identity;
    final AdmissionControl.Account account;
    private boolean counted;

    /** The room in the window that its unanswered appends take. */
    int appendWeight;

    Caller(Replies.Client client, Object identity, AdmissionControl.Account account, AdmissionControl intake) {
        this.account = account;
        this.client = client;
        this.identity = identity;
        this.intake = intake;
    }

    public void send(Response response) {
        client.send(response);
    }

    /** Notes how long one of its requests has waited to reach the shard. */
    public void noteUnread(long nanos) {
        intake.countConnections(counted ? 0 : 1);
        counted = true;
        intake.noteUnread(nanos);
    }

    public void credit(long id, int bytes) {
        Subscription subscription = subscriptions.get(id);
        if (subscription != null) {
            subscription.credit(bytes);
        }
    }

    public void unsubscribe(long id) {
        Subscription subscription = subscriptions.get(id);
        if (subscription != null) {
            subscription.cancel();
        }
    }

    void add(Subscription subscription) {
        if (subscriptions.isEmpty()) {
            intake.load.countSubscribers(1);
        }
        subscriptions.put(subscription.id(), subscription);
        intake.subscribers.added(subscription);
    }

    void remove(Subscription subscription) {
        intake.subscribers.removed(subscription);
        if (subscriptions.remove(subscription.id()) != null && subscriptions.isEmpty()) {
            intake.load.countSubscribers(-1);
        }
    }

    public void close() {
        intake.closed(this);
        intake.countConnections(counted ? -1 : 0);
        counted = false;
        List.copyOf(subscriptions.values()).forEach(Subscription::cancel);
    }
}
