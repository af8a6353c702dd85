package io.streamlift.client.core;

import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.AdminQueries;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.Ticket;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A request for the registry, through any node. An attempt that was given up may lie in a paused node for any time, so a
 * change first gets a {@link Ticket}, with which the registry tells such copies.
 */
final class AdminCall extends NodeCall {
    /** The node gives the registry a few seconds before it answers for it. */
    private static final long PATIENCE_MILLIS = 10_000;

    /** The registry's clock may seem to gain this much on this machine's between two tickets without a standstill here. */
    private static final long CLOSE_MILLIS = 1_000;

    private final AdminRequest request;
    private Ticket ticket = Ticket.NONE;

    /** When the attempt that got the ticket was sent. */
    private long ticketAskedMillis;

    /** Why it was last put off. */
    private @Nullable String reason;

    AdminCall(AdminRequest request, long deadlineMillis, Consumer<Response> caller) {
        super(NodeList.NOBODY, id -> new Request.Administer(id, request), deadlineMillis, caller);
        this.request = request;
    }

    @Override
    Request attempt(Link link, long id) {
        Request plain = super.attempt(link, id);
        if (request.unwrapped() instanceof AdminRequest.Sequenced change) {
            long delegate = request.anonymous() instanceof AdminRequest.Ordered given ? given.delegate() : 0;
            return new Request.Administer(id, request.replacedBy(new AdminRequest.Ordered(ticket, change, delegate)));
        }
        return plain;
    }

    @Override
    boolean hasEffect() {
        return !AdminQueries.onlyAsks(request);
    }

    @Override
    long patienceMillis() {
        return PATIENCE_MILLIS;
    }

    /** The reason that it was last given, if the deadline left its present attempt too little time for silence to mean anything. */
    @Nullable
    String reasonThatStands() {
        return deadlineMillis - sentMillis < PATIENCE_MILLIS ? reason : null;
    }

    /** Had an earlier attempt of a retirement taken effect, its ticket would bring that answer again. It is often told to wait first. */
    private boolean isRemembered() {
        return request.unwrapped() instanceof AdminRequest.Retire;
    }

    @Override
    void answered(Response response, Link link, Dispatcher dispatcher) {
        if (!(response instanceof Response.Administered administered)) {
            failOn(response);
            return;
        }
        dispatcher.noteRegistryAnswer(link.node, !(administered.reply() instanceof RegistryReply.Unavailable));
        if (administered.reply() instanceof RegistryReply.Unavailable unavailable) {
            inDoubt = true;
            reason = unavailable.reason();
            dispatcher.retryAfterPause(this, unavailable.reason());
        } else if (administered.reply() instanceof RegistryReply.Ticketed ticketed) {
            if (ticketed.replaces() == ticket.number()) {
                take(ticketed.ticket());
            }
            dispatcher.dispatch(this);
        } else if (inDoubt
                && hasEffect()
                && !isRemembered()
                && administered.reply() instanceof RegistryReply.Rejected rejected) {
            fail(ErrorCode.UNKNOWN, rejected.reason() + "; but an earlier attempt may have taken effect");
        } else {
            finish(response);
        }
    }

    /**
     * The first ticket fixes the change's place, so consent must be from after it. A later one needs that only if time has passed unseen:
     * to renew can take longer than a ticket lasts, so doing it for each might never end.
     */
    private void take(Ticket next) {
        long unseenMillis = next.issuedMillis() - ticket.issuedMillis() - (sentMillis - ticketAskedMillis);
        if (ticket.number() == 0 || unseenMillis > CLOSE_MILLIS) {
            consent.renew();
        }
        ticket = next;
        ticketAskedMillis = sentMillis;
        inDoubt = false;
    }
}
