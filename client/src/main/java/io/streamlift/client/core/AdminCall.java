package io.streamlift.client.core;

import io.streamlift.protocol.client.ErrorCode;
import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import java.util.function.Consumer;

/** A request for the registry, through any node. */
final class AdminCall extends NodeCall {
    /** The node gives the registry a few seconds before it answers for it. */
    private static final long PATIENCE_MILLIS = 10_000;

    AdminCall(AdminRequest request, long deadlineMillis, Consumer<Response> caller) {
        super(NodeList.NOBODY, id -> new Request.Administer(id, request), deadlineMillis, caller);
    }

    @Override
    boolean hasEffect() {
        return true;
    }

    @Override
    long patienceMillis() {
        return PATIENCE_MILLIS;
    }

    @Override
    void answered(Response response, Link link, Dispatcher dispatcher) {
        if (!(response instanceof Response.Administered administered)) {
            failOn(response);
        } else if (administered.reply() instanceof RegistryReply.Unavailable unavailable) {
            inDoubt = true;
            dispatcher.retryAfterPause(this, "the registry did not answer: " + unavailable.reason());
        } else if (inDoubt && administered.reply() instanceof RegistryReply.Rejected rejected) {
            fail(ErrorCode.UNKNOWN, rejected.reason() + "; but an earlier attempt may have taken effect");
        } else {
            finish(response);
        }
    }
}
