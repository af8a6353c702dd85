package io.streamlift.client.core;

import io.streamlift.protocol.client.Request;
import io.streamlift.protocol.client.Response;
import io.streamlift.protocol.cluster.NodeList;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** A question for one particular node, or for whichever is alive. */
class NodeCall extends Call {
    /** The node to ask, or {@link NodeList#NOBODY} for any. */
    final int node;

    int lastAsked = NodeList.NOBODY;

    private final LongFunction<Request> question;

    NodeCall(int node, LongFunction<Request> question, long deadlineMillis, Consumer<Response> caller) {
        super(deadlineMillis, caller);
        this.node = node;
        this.question = question;
    }

    @Override
    Request attempt(Link link, long id) {
        lastAsked = link.node;
        return question.apply(id);
    }

    @Override
    void answered(Response response, Link link, Dispatcher dispatcher) {
        if (response instanceof Response.View view) {
            dispatcher.adopt(view.view());
        } else if (response instanceof Response.ViewChanged changed) {
            dispatcher.adopt(changed.change());
        }
        finish(response);
    }
}
