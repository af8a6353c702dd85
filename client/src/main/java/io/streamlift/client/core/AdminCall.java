package io.streamlift.client.core;

import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.registry.Ticket;
import java.util.function.Consumer;

/**
 * A request for the registry, through any node. An attempt that was given up may lie in a paused node for any time, so a
 * change first gets a {@link Ticket}, with which the registry tells such copies.
 */
final class AdminCall extends NodeCall {
    /** The node gives the registry a few seconds before it answers for it. */
    private static final long PATIENCE_MILLIS = 10_000;

    private final AdminRequest request;
    private Ticket ticket = Ticket.NONE;

    AdminCall(AdminRequest request, long deadlineMillis, Consumer<Response> caller) {
        super(NodeList.NOBODY, id -> new Request.Administer(id, request), deadlineMillis, caller);
        this.request = request;
    }

    @Override
    Request attempt(Link link, long id) {
        Request plain = super.attempt(link, id);
        return request instanceof AdminRequest.Sequenced change
                ? new Request.Administer(id, new AdminRequest.Ordered(ticket, change))
                : plain;
    }

    @Override
    boolean hasEffect() {
        return true;
    }

    @Override
    long patienceMillis() {
        return PATIENCE_MILLIS;
    }

    /** Had an earlier attempt of a retirement taken effect, its ticket would bring that answer again. It is often told to wait first. */
    private boolean isRemembered() {
        return request instanceof AdminRequest.Retire;
    }

    @Override
    void answered(Response response, Link link, Dispatcher dispatcher) {
        if (!(response instanceof Response.Administered administered)) {
            failOn(response);
            return;
        }
        dispatcher.relayed(link.node, !(administered.reply() instanceof RegistryReply.Unavailable));
        if (administered.reply() instanceof RegistryReply.Unavailable unavailable) {
            inDoubt = true;
            dispatcher.retryAfterPause(this, "the registry did not answer: " + unavailable.reason());
        } else if (administered.reply() instanceof RegistryReply.Ticketed ticketed) {
            if (ticketed.replaces() == ticket.number()) {
                ticket = ticketed.ticket();
                inDoubt = false;
            }
            dispatcher.dispatch(this);
        } else if (inDoubt && !isRemembered() && administered.reply() instanceof RegistryReply.Rejected rejected) {
            fail(ErrorCode.UNKNOWN, rejected.reason() + "; but an earlier attempt may have taken effect");
        } else {
            finish(response);
        }
    }
}
